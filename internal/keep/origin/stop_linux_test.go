package origin_test

import (
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestANodeThatStopsJustAfterADiskHangsCanStartAgain(t *testing.T) {
	t.Parallel()
	stopJustAfterADiskHangs(t, origintest.New(t, 3), func() {})
}

// The stopping node's first survey then hears only the node whose disk hangs.
func TestAStoppingNodePairsWithTheSoundNodeThoughItsReportIsLate(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 3)
	var lateUntil atomic.Pointer[time.Time]
	lateUntil.Store(new(time.Time))
	c.Configs[0].WrapHandler = func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/peer/v1/report" {
				time.Sleep(time.Until(*lateUntil.Load()))
			}
			next.ServeHTTP(w, r)
		})
	}
	stopJustAfterADiskHangs(t, c, func() { lateUntil.Store(new(time.Now().Add(1500 * time.Millisecond))) })
}

// The third node's read of its state hangs in a pipe, and it answers from memory for some seconds yet.
func stopJustAfterADiskHangs(t *testing.T, c *origintest.Cluster, beforeStop func()) {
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

	beforeStop()
	c.Stop(1)
	paired.await(t, 1)
	c.Start(1)
	c.AwaitReady(0, 1)
}
