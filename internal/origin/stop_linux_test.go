package origin_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/origin/origintest"
)

// The third node's read of its state hangs in a pipe, and it answers from memory for some seconds yet.
func TestANodeThatStopsJustAfterADiskHangsCanStartAgain(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 3)
	var paired pairings
	c.Configs[0].Log = slog.New(slog.NewTextHandler(&paired, nil))
	c.StartAll()
	state, pipe := filepath.Join(c.Configs[2].Dir, "member.json"), filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	var writer *os.File
	c.Await(func() (err error) {
		// The node may write its state anew just after one attempt. The pipe opens only once it has a reader.
		require.NoError(t, errors.Join(os.Symlink(pipe, state+".link"), os.Rename(state+".link", state)))
		writer, err = os.OpenFile(pipe, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err
	})
	defer func() { require.NoError(t, errors.Join(os.Remove(state), writer.Close())) }()

	c.Stop(1)
	paired.await(t, 1)
	c.Start(1)
	c.AwaitReady(0, 1)
}
