package index

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/title"
)

var savedHint = Hint{Hash: title.Sum([]byte("chunk")), Place: Place{Pack: 1, Slot: 2}}

// reopened gives an index whose one hint is in a file. Each call to its disk first goes through fault.
func reopened(t *testing.T, fault errorfs.InjectorFunc) *Index {
	fs := errorfs.Wrap(vfs.NewMem(), fault)
	x, err := openOn(fs, "index")
	require.NoError(t, err)
	require.NoError(t, x.Add(1, 1, func() []Hint { return []Hint{savedHint} }))
	x.Close()
	x, err = openOn(fs, "index")
	require.NoError(t, err)
	return x
}

func TestAFolderThatCannotBeSyncedStillHoldsTheIndex(t *testing.T) {
	x := reopened(t, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && op.Path == "index" {
			return syscall.EIO
		}
		return nil
	})
	defer x.Close()
	places, err := x.Find(savedHint.Hash)
	require.NoError(t, err)
	require.Equal(t, []Place{savedHint.Place}, places)
}

func TestASearchThatHangsIsGivenUpAndTheIndexKept(t *testing.T) {
	t.Parallel()
	var hangs atomic.Bool
	answer := make(chan struct{})
	x := reopened(t, func(op errorfs.Op) error {
		if hangs.Load() && strings.HasSuffix(op.Path, ".sst") {
			<-answer
		}
		return nil
	})
	defer x.Close()
	hangs.Store(true)
	_, err := x.Find(savedHint.Hash)
	require.ErrorIs(t, err, diskcall.ErrHung)
	require.NoError(t, x.Err())
	close(answer)
	require.Eventually(t, func() bool {
		places, _ := x.Find(savedHint.Hash)
		return len(places) == 1
	}, time.Minute, time.Millisecond)
}

func TestAFailedSyncOfTheManifestLeavesNoTableTwice(t *testing.T) {
	t.Parallel()
	var armed atomic.Bool
	var tables atomic.Int32
	x := reopened(t, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			tables.Add(1)
		}
		return failManifestOnce(op, &armed)
	})
	require.NoError(t, x.Add(2, 1, func() []Hint { return nil }))
	tables.Store(0)
	armed.Store(true)
	require.NoError(t, x.flush())
	require.Error(t, x.Err())
	time.Sleep(500 * time.Millisecond) // Pebble tries again after a tenth of a second.
	x.Close()
	require.EqualValues(t, 1, tables.Load())
}

func failManifestOnce(op errorfs.Op, armed *atomic.Bool) error {
	if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST") && armed.Swap(false) {
		return syscall.EIO
	}
	return nil
}

func TestAnIndexThatAnEarlierReleaseLeftWithATableTwiceIsRefused(t *testing.T) {
	var armed atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error { return failManifestOnce(op, &armed) }))
	db, err := pebble.Open("index", &pebble.Options{
		FS: fs, Comparer: byStem(), DisableWAL: true, DisableAutomaticCompactions: true, Logger: failures(func(error) {}),
	})
	require.NoError(t, err)
	require.NoError(t, db.Set(savedHint.key(), nil, pebble.NoSync))
	armed.Store(true)
	require.NoError(t, db.Flush())
	require.NoError(t, db.Close())

	_, err = openOn(fs, "index")
	require.ErrorIs(t, err, errTableTwice)
}

func TestPebbleIsNotHeldBackOnceTheIndexIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, err := Open("")
		require.NoError(t, err)
		began := time.Now()
		x.failInBackground(errors.New("a merge has failed"))
		require.Positive(t, time.Since(began))
		x.Close()
		closed := time.Now()
		x.failInBackground(errClosed)
		require.Zero(t, time.Since(closed))
	})
}
