package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// enrolled gives a desk whose commands have a new credential in a role.
func (d desk) enrolled(role, name string) desk {
	token := strings.TrimSpace(d.do("credentials", "token", role, name))
	credential, err := d.Operator.Enrol(d.t.Context(), d.Authority.Bundle.Public(), trust.Token(token))
	require.NoError(d.t, err)
	d.dir = d.t.TempDir()
	require.NoError(d.t, credential.Save(d.path("operator.pem")))
	return d
}

func TestAPublisherOnlyPublishesAndAMonitorOnlyReads(t *testing.T) {
	operator := newDesk(t, fleet.Config{}.Mount)
	publisher, monitor := operator.enrolled("publisher", "encoder"), operator.enrolled("monitor", "board")
	publisher.film("film", "red")
	publisher.do("publish", publisher.write("list.csv", "title,path,synopsis,from", "film,film,Soon,2999-01-01"))
	publisher.do("publish", publisher.film("film", "blue"))
	manifest, err := operator.Operator.Manifest(t.Context(), operator.entry("film").Manifest)
	require.NoError(t, err)
	_, hasCard := manifest.Card()
	require.Equal(t, []any{uint64(2), true}, []any{manifest.Version, hasCard})
	require.Regexp(t, `publisher/encoder .* publish`, operator.do("audit"))

	for _, command := range []string{"status", "aps", "passengers", "viewing", "events", "titles", "nodes"} {
		monitor.do(command)
	}
	_, err = monitor.try("publish", publisher.path("film"), "--name", "another")
	require.ErrorContains(t, err, "monitor/board may not do this")
	for _, line := range []string{"withdraw film", "release hold", "credentials token operator me", "audit"} {
		for _, d := range []desk{publisher, monitor} {
			_, err := d.try(strings.Fields(line)...)
			require.ErrorContains(t, err, "may not do this", line)
		}
	}
	operator.do("credentials", "revoke", "publisher", "encoder")
	_, err = publisher.try("titles")
	require.ErrorContains(t, err, "revoked")
}

func TestAMonitorReadsNoEmbargoedTitlesName(t *testing.T) {
	operator := newDesk(t, fleet.Config{}.Mount)
	operator.do("publish", operator.film("secret", "red"), "--from", "2999-01-01")
	operator.do("publish", operator.film("public", "blue"))
	listed := operator.enrolled("monitor", "board").do("titles")
	require.Contains(t, listed, "public")
	require.NotContains(t, listed, "secret")
	require.Contains(t, operator.do("titles"), "secret")

	entry, err := operator.Client(operator.Credential(trust.RoleMonitor, "wall")).Title(t.Context(), "secret")
	require.NoError(t, err)
	require.Zero(t, entry.Version)
}
