package cli_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/nodefile"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// A practice that is taken for a replacement stops the origin in service, and the reverse leaves the fleet without one.
func TestRestoreMustBeToldWhetherItIsForPractice(t *testing.T) {
	d, saved := newDesk(t, fleet.Config{}.Mount), t.TempDir()
	d.do("backup", saved)
	keys, data := filepath.Join(t.TempDir(), "origin.pem"), filepath.Join(t.TempDir(), "data")
	require.NoError(t, d.Authority.Save(keys))
	restore := []string{"restore", saved, "--keys", keys, "--data", data}
	for _, flags := range [][]string{nil, {"--trial", "--replace"}, {"--trial=false"}, {"--replace=false"}} {
		_, err := run(t, append(restore, flags...)...)
		require.ErrorContains(t, err, "give either --trial", flags)
		require.NoDirExists(t, data, flags)
	}
	_, err := run(t, append(restore, "--replace")...)
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(data, nodefile.Staged))
}

func TestATrialNamesItsKeysAndSaysWhatItIs(t *testing.T) {
	d := newDesk(t, fleet.Config{}.Mount)
	d.do("backup", d.path("saved"))
	require.NotContains(t, d.do("status"), "trial")
	require.NoError(t, d.Authority.Save(d.path("origin.pem")))
	said, err := run(t, "restore", d.path("saved"), "--trial", "--keys", d.path("origin.pem"), "--data", d.path("practice"))
	require.NoError(t, err)
	keys, admin := d.path("practice/trial-keys/origin.pem"), d.path("practice/trial-keys/operator.pem")
	require.Contains(t, said, "--keys "+keys)
	require.Contains(t, said, "--credential "+admin)

	d.Stop(0)
	d.Configs[0].Dir = d.path("practice")
	d.Configs[0].Authority, err = trust.LoadAuthority(keys)
	require.NoError(t, err)
	d.StartAll()
	said, err = run(t, "status", "--origin", d.Addresses[0], "--credential", admin)
	require.NoError(t, err)
	require.Regexp(t, `state +a trial: `, said)
}
