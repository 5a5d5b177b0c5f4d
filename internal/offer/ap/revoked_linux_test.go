package ap

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
)

// isWriting reports whether some goroutine is appending to a file.
func isWriting() bool {
	stacks := make([]byte, 16<<20)
	return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("durable.Append("))
}

// Virtual time stands still while a write hangs, so even a short wait for it would last until the test ends the hang.
func TestAJoinDoesNotWaitForRevocationsToBeWritten(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "withheld")
	endHang := sync.OnceFunc(func() { _, _ = os.ReadFile(pipe) }) // A write to a pipe waits for its reader.
	rescue := time.AfterFunc(2*patience, endHang)
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0, func(c *Config) { c.Dir = dir })
		eventually(t, func() bool { return s.list.Version().Era == 1 })
		synctest.Wait()
		require.NoError(t, os.Remove(pipe))
		require.NoError(t, syscall.Mkfifo(pipe, 0o600))
		o.isBehind.Store(true)
		change := o.withholds().Revoke("tablet/stolen", "")
		var hearing sync.WaitGroup
		defer hearing.Wait()
		defer endHang()
		hearing.Go(func() { _ = s.list.Take(change) })
		for !isWriting() {
			runtime.Gosched()
		}
		_, err := s.visit(1, nil).Hello(t.Context(), apapi.Hello{Tablet: 1})
		require.NoError(t, err)
	})
	require.True(t, rescue.Stop(), "the join waited for the disk")
}
