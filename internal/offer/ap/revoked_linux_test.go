package ap

import (
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
)

// Virtual time stands still while a write hangs, so even a short wait for it would last until the test ends the hang.
func TestAJoinDoesNotWaitForRevocationsToBeWritten(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "revocations")
	endHang := sync.OnceFunc(func() { _, _ = os.ReadFile(pipe) }) // A write to a pipe waits for its reader.
	rescue := time.AfterFunc(2*patience, endHang)
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0, func(c *Config) { c.Dir = dir })
		eventually(t, func() bool { return s.revoked.Version().Era == 1 })
		require.NoError(t, s.revoked.Settle())
		require.NoError(t, os.Remove(pipe))
		require.NoError(t, syscall.Mkfifo(pipe, 0o600))
		change := trust.RevocationList{From: s.revoked.Version(), Version: trust.ListVersion{Era: 1, Revision: 1}, Only: map[string]string{"tablet/stolen": ""}}
		var hearing sync.WaitGroup
		defer hearing.Wait()
		defer endHang()
		hearing.Go(func() { _ = s.revoked.Hear(o.authority.Seal(change)) })
		for s.revoked.Version() != change.Version {
			runtime.Gosched()
		}
		_, err := s.visit(1, nil).Hello(t.Context(), apapi.Hello{Tablet: 1})
		require.NoError(t, err)
	})
	require.True(t, rescue.Stop(), "the join waited for the disk")
}
