package history

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// lockableFile is on a disk that may be read-only.
type lockableFile struct {
	*os.File
	isReadOnly bool
}

func (f *lockableFile) Write(p []byte) (int, error) {
	if f.isReadOnly {
		return 0, syscall.EROFS
	}
	return f.File.Write(p)
}

func (f *lockableFile) Truncate(size int64) error {
	if f.isReadOnly {
		return syscall.EROFS
	}
	return f.File.Truncate(size)
}

// loseARecord leaves the disk read-only.
func loseARecord(t *testing.T) (*Writer, *lockableFile) {
	created, err := os.Create(filepath.Join(t.TempDir(), "history"))
	require.NoError(t, err)
	file := &lockableFile{File: created}
	w, err := begin(file)
	require.NoError(t, err)
	t.Cleanup(func() { require.ErrorIs(t, w.Close(), syscall.EROFS) })
	file.isReadOnly = true
	w.Record(Event{Kind: Stored})
	return w, file
}

func TestALossIsMarkedOnceTheDiskTakesWritesAgain(t *testing.T) {
	w, file := loseARecord(t)
	file.isReadOnly = false
	w.Record(Event{Kind: Verified})
	require.ErrorContains(t, firstError(t, file.Name()), "lost records")
}
