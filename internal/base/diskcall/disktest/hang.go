// Package disktest makes a file hang, for tests.
package disktest

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Hang puts a named pipe in a file's place, so that opening it waits in the kernel. After answer, or at the test's
// end, those calls go on and fail, and the file is gone.
func Hang(t testing.TB, path string) (answer func()) {
	t.Helper()
	pipe := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, exec.Command("mkfifo", pipe).Run())
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Symlink(pipe, path))
	answer = sync.OnceFunc(func() {
		otherEnd, err := os.OpenFile(pipe, os.O_RDWR, 0)
		require.NoError(t, err)
		target, _ := os.Readlink(path) // A sound file may have replaced it.
		if target == pipe {
			require.NoError(t, os.RemoveAll(path))
		}
		require.NoError(t, otherEnd.Close())
	})
	t.Cleanup(answer)
	return answer
}
