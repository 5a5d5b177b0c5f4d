package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestWaitingForNodesSucceedsOnlyWhenAllAreHealed(t *testing.T) {
	t.Parallel()
	d := desk{Cluster: origintest.Start(t, 3, nil), t: t, dir: t.TempDir()}
	require.NoError(t, d.Credential(trust.RoleOperator, "desk").Save(d.path("operator.pem")))
	allHealed := `(?s)(true +0 +serving.*){3}`
	require.Regexp(t, allHealed, d.do("nodes", "--wait"))

	d.Stop(2)
	require.Contains(t, d.do("nodes"), "no answer", "a plain listing succeeds")
	_, err := d.try("nodes", "--wait", "--timeout", "1s")
	require.ErrorContains(t, err, "gave up after --timeout 1s")
	_, err = d.try("nodes", "--timeout", "1s")
	require.ErrorContains(t, err, "--timeout goes with --wait")

	d.Start(2)
	require.Regexp(t, allHealed, d.do("nodes", "--wait"))
}

func TestWaitingForTheStatusEndsAtItsTimeout(t *testing.T) {
	d := newDesk(t, fleet.Config{}.Mount)
	d.do("status", "--wait", "--timeout", "5m")
	d.Stop(0)
	_, err := d.try("status", "--wait", "--timeout", "1s")
	require.ErrorContains(t, err, "gave up after --timeout 1s")
}

func TestRevokingAMistypedNameFails(t *testing.T) {
	d := newDesk(t, nil)
	bus := d.enrolled("monitor", "board")
	for range 2 {
		_, err := d.try("credentials", "revoke", "monitor", "Board")
		require.ErrorContains(t, err, "knows of no credential or token of monitor/Board")
	}
	bus.do("titles")
	for range 2 {
		require.Contains(t, d.do("credentials", "revoke", "monitor", "board"), "revoked monitor/board")
	}
	require.Contains(t, d.do("credentials", "revoke", "tablet", "lost-in-a-restore", "--unrecorded"), "revoked")
}

func TestAForecastForNoTitleSaysSo(t *testing.T) {
	d := newDesk(t, fleet.Config{}.Mount)
	d.do("publish", d.film("film", "red"))
	require.Empty(t, d.do("forecast", "film", "5"))
	require.Contains(t, d.do("forecast", "flim", "5"), `no title "flim"`)
}

func TestAHistoryThatMayBeCutShortIsJudgedOnlyOnTheOperatorsWord(t *testing.T) {
	path := desk{t: t, dir: t.TempDir()}.write("ap.history", `{"roadside_history":1,"boot":"another","run":"A"}`, `{"at":1,"kind":"booted"}`)
	_, err := run(t, "check", path)
	require.ErrorContains(t, err, "give --killed")
	_, err = run(t, "check", path, "--killed")
	require.NoError(t, err)
}
