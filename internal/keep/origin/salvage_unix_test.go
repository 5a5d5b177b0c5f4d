//go:build unix

package origin_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/nodefile"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestASalvageByRootLeavesTheFolderToItsOwnerAndNamesTheTokens(t *testing.T) {
	t.Parallel()
	c, owner := origintest.Start(t, 1, nil), os.Geteuid()
	c.Stop(0)
	if owner == 0 {
		owner = 65534
		require.NoError(t, os.Chown(c.Configs[0].Dir, owner, owner))
	}
	var told string
	r := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle, Tell: func(line string) { told += line }}
	_, err := r.Salvage(t.Context())
	require.NoError(t, err)
	require.Contains(t, told, "tokens are void")
	staged, err := os.Stat(filepath.Join(r.Dir, nodefile.Staged))
	require.NoError(t, err)
	require.EqualValues(t, owner, staged.Sys().(*syscall.Stat_t).Uid)
}
