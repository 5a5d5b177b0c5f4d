package outside

import (
	"context"
	"encoding/hex"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// frozenFile holds every write until it is thawed.
type frozenFile struct {
	diskFile
	thawed chan struct{}
}

func (f frozenFile) WriteAt(data []byte, offset int64) (int, error) {
	<-f.thawed
	return f.diskFile.WriteAt(data, offset)
}

func openMarks(t *testing.T, path string) *markFile {
	marks, err := openMarkFile(path, "origin1", 0, slog.Default())
	require.NoError(t, err)
	return marks
}

func TestAMarkRisesWhileItsDiskHangsAndCountsOnlyOnceWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		marks := openMarks(t, filepath.Join(t.TempDir(), "witness"))
		defer marks.close()
		disk := frozenFile{marks.file, make(chan struct{})}
		marks.file = disk
		go marks.keepWritten(t.Context())
		marks.raise(progress{Era: 1, Revision: 5})
		synctest.Wait()
		marks.raise(progress{Era: 1, Revision: 6})
		require.EqualValues(t, 6, marks.get().Revision)
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, marks.awaitWritten(brief), errDiskHangs)
		require.False(t, marks.hangs())
		time.Sleep(hangWait)
		require.True(t, marks.hangs())

		close(disk.thawed)
		synctest.Wait()
		require.NoError(t, marks.awaitWritten(t.Context()))
		require.Equal(t, marks.get(), readMark(disk))
	})
}

func TestAMarkOutlastsAnUpgradeAndADowngrade(t *testing.T) {
	released, err := hex.DecodeString("0000000100000003000000000000004d790d23820000000000000028000000000000005acece0a37")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "witness")
	require.NoError(t, os.WriteFile(path, released, 0o600))
	marks := openMarks(t, path)
	require.Equal(t, progress{Era: 3, Revision: 90, Beats: 40}, marks.get().progress)
	marks.raise(progress{Era: 3, Changes: 7})
	require.NoError(t, marks.close())

	written, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, released, written[:len(released)])
	marks = openMarks(t, path)
	defer marks.close()
	require.EqualValues(t, 7, marks.get().Changes)
}

// failingFile fails its writes or its syncs. As Linux does, a sync that fails drops what was written since the last.
type failingFile struct {
	diskFile
	mu      sync.Mutex
	failing string
	dirty   []byte
}

func (f *failingFile) fail(call string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failing = call
}

func (f *failingFile) WriteAt(data []byte, _ int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.failing == "write" {
		return 0, syscall.EIO
	}
	f.dirty = data
	return len(data), nil
}

func (f *failingFile) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer func() { f.dirty = nil }()
	if f.failing == "sync" {
		return syscall.EIO
	}
	_, err := f.diskFile.WriteAt(f.dirty, 0)
	return err
}

func TestAMarkThatTheDiskRefusedCountsOnlyOnceItIsThere(t *testing.T) {
	for _, call := range []string{"write", "sync"} {
		t.Run(call, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				marks := openMarks(t, filepath.Join(t.TempDir(), "witness"))
				defer marks.close()
				disk := &failingFile{diskFile: marks.file, failing: call}
				marks.file = disk
				go marks.keepWritten(t.Context())
				go marks.keepSynced(t.Context())
				reached := progress{Era: 1, Revision: 5}
				marks.raise(reached)
				require.NotZero(t, marks.unsynced(reached))
				require.NoError(t, marks.awaitWritten(t.Context()), "reads go on")

				disk.fail("")
				time.Sleep(3 * beatEvery)
				require.Zero(t, marks.unsynced(reached))
				require.Equal(t, marks.get(), readMark(disk))
			})
		})
	}
}
