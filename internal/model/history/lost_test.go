package history

import (
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// fillingFile is on a disk that has room for so many more bytes.
type fillingFile struct {
	*os.File
	room int
}

func (f *fillingFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p[:min(len(p), f.room)])
	f.room -= n
	if err == nil && n < len(p) {
		err = syscall.ENOSPC
	}
	return n, err
}

func firstError(t *testing.T, path string) error {
	t.Helper()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	for r := NewReader(file); err == nil; {
		_, err = r.Next()
	}
	return err
}

func TestAHistoryThatAFullDiskCutShortIsRefused(t *testing.T) {
	const lineBytes = len(`{"at":1,"kind":"stored"}` + "\n")
	for room := range 2 * lineBytes {
		path := filepath.Join(t.TempDir(), "history")
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		require.NoError(t, err)
		disk := &fillingFile{file, math.MaxInt}
		w, err := begin(disk)
		require.NoError(t, err)
		disk.room = room
		for range 3 {
			w.Record(Event{At: 1, Kind: Stored})
		}
		require.ErrorContains(t, firstError(t, path), "lost records", "after a kill, with room for %d bytes", room)
		require.ErrorIs(t, w.Close(), syscall.ENOSPC)

		w, err = Append(path)
		require.NoError(t, err)
		w.Record(Event{Kind: Booted})
		require.NoError(t, w.Close())
		require.ErrorContains(t, firstError(t, path), "lost records", "after a restart, with room for %d bytes", room)
	}
}
