//go:build unix

package origin_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestAPurgeInTheMiddleOfAKeepersTurnFreesItsRoom(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	film := publish(c, "film", 1)
	c.AwaitHealed()
	// The maintainer reads its notes after it has followed the catalogue, and before it looks for a purge.
	pipe := filepath.Join(c.Configs[0].Dir, "committed.new", "slow")
	require.NoError(t, os.MkdirAll(filepath.Dir(pipe), 0o700))
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	beingRead, err := os.OpenFile(pipe, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer beingRead.Close()
	require.NoError(t, os.Remove(pipe))
	purge(t, c, "film")
	require.NoError(t, beingRead.Close())
	require.Eventually(t, func() bool { return len(copiesOnDisks(c, film[0])) == 0 }, origintest.Patience, packPause)
}
