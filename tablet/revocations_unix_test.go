//go:build unix

package tablet

import (
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestATabletWhoseDiskHangsLeavesARevokedAccessPoint(t *testing.T) {
	t.Run("the list's file hangs", func(t *testing.T) { leavesDespiteAHang(t, false) })
	t.Run("every write hangs", func(t *testing.T) { leavesDespiteAHang(t, true) })
}

func leavesDespiteAHang(t *testing.T, allHangs bool) {
	w, spool := newWorld(t), t.TempDir()
	before, after := trust.ListVersion{Era: 1, Revision: 5}, trust.ListVersion{Era: 1, Revision: 9}
	var changes []byte
	site := w.ap(&fakeAP{listed: before, routes: map[string]http.Handler{
		apapi.PathRevocations: http.HandlerFunc(func(rw http.ResponseWriter, _ *http.Request) { _, _ = rw.Write(changes) }),
	}})
	r := w.rider(withSpool(spool))
	var whole trust.Signed
	require.NoError(t, wire.CBOR.Unmarshal(w.notice(before), &whole))
	require.NoError(t, r.revoked.ledger.Take(&trust.RevocationList{Notice: whole}))
	r.goTo(site).until(func() bool { return r.placement.record != nil })

	// Changes are added to the list's file, and that write waits until the pipe has a reader.
	pipe, woken := filepath.Join(spool, revocationsFile), make(chan struct{})
	require.NoError(t, os.Remove(pipe))
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	var visit *radio
	r.locked(func() {
		visit = r.radio
		only := map[string]string{visit.client.Identity().Subject(): ""}
		var err error
		changes, err = wire.CBOR.Marshal(w.authority.Notice(trust.RevocationList{From: before, Version: after, Only: only}))
		require.NoError(t, err)
		if allHangs {
			r.replaceWrite(func(string, []byte, fs.FileMode) error { <-woken; return nil })
		}
		r.revoked.refresh(after)
	})
	select {
	case <-visit.ctx.Done():
	case <-time.After(8 * time.Second):
		t.Error("it stays with a revoked access point")
	}

	close(woken)
	reader, err := os.Open(pipe)
	require.NoError(t, err)
	_, _ = io.Copy(io.Discard, reader)
	require.NoError(t, reader.Close())
}
