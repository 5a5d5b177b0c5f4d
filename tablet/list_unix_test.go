//go:build unix

package tablet

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/withhold"
)

func TestATabletWhoseDiskHangsLeavesARevokedAccessPoint(t *testing.T) {
	t.Run("the list's file hangs", func(t *testing.T) { leavesDespiteAHang(t, false) })
	t.Run("every write hangs", func(t *testing.T) { leavesDespiteAHang(t, true) })
}

func leavesDespiteAHang(t *testing.T, allHangs bool) {
	w, spool := newWorld(t), t.TempDir()
	site := w.ap(&fakeAP{})
	r := w.rider(withSpool(spool)).goTo(site)
	r.until(func() bool { return r.placement.record != nil })
	w.withheld.Load().Purge(1)
	r.locked(func() { r.radio.hello(nil, nil) })
	r.until(r.isLevel)
	require.NoError(t, r.withheld.List.AwaitNoted(t.Context()))

	// Changes are added to the list's file, and that write waits until the pipe has a reader.
	pipe, woken := filepath.Join(spool, withhold.FileName), make(chan struct{})
	require.NoError(t, syscall.Mkfifo(pipe+".pipe", 0o600))
	require.NoError(t, os.Rename(pipe+".pipe", pipe))
	var visit *radio
	r.locked(func() {
		visit = r.radio
		w.withheld.Load().Revoke(visit.Client.Identity().Subject(), "")
		if allHangs {
			r.replaceWrite(func(string, []byte, fs.FileMode) error { <-woken; return nil })
		}
		visit.hello(nil, nil)
	})
	select {
	case <-visit.Ctx.Done():
	case <-time.After(8 * time.Second):
		t.Error("it stays with a revoked access point")
	}

	close(woken)
	reader, err := os.Open(pipe)
	require.NoError(t, err)
	_, _ = io.Copy(io.Discard, reader)
	require.NoError(t, reader.Close())
}
