package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestRotateRefusesAFolderThatTheClusterHasPassed(t *testing.T) {
	t.Parallel()
	keys, copied := t.TempDir(), t.TempDir()
	first, err := trust.Init(keys)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(copied, os.DirFS(keys)))
	_, err = run(t, "keys", "rotate", keys, "--force")
	require.NoError(t, err)
	announced, err := trust.LoadAuthority(filepath.Join(keys, trust.AuthorityFile))
	require.NoError(t, err)
	d := desk{Cluster: origintest.New(t, 1), t: t, dir: copied}
	d.Configs[0].Mount = fleet.Config{}.Mount
	startWith := func(authority *trust.Authority) {
		d.Authority, d.Configs[0].Authority = authority, authority
		d.Operator = d.Client(d.Credential(trust.RoleOperator, "desk"))
		d.StartAll()
	}
	startWith(announced)
	tokens, err := d.Operator.Tokens(t.Context(), trust.RoleTablet, []string{"bus"})
	require.NoError(t, err)
	_, err = d.Operator.Enrol(t.Context(), announced.Bundle.Public(), tokens[0])
	require.NoError(t, err)
	d.Stop(0)

	startWith(first)
	_, err = d.try("keys", "rotate", copied)
	require.ErrorContains(t, err, "has taken a later step")
}

func TestOnlyOneRotateWorksInAFolder(t *testing.T) {
	keys := t.TempDir()
	_, err := trust.Init(keys)
	require.NoError(t, err)
	other := flock.New(keys, flock.SetFlag(os.O_RDONLY))
	require.NoError(t, other.Lock())
	defer other.Close()
	_, err = run(t, "keys", "rotate", keys, "--force")
	require.ErrorContains(t, err, "another rotate")
}
