package cli_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
