package blob

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func objectsNamed(names ...string) (objects []title.Object) {
	for _, name := range names {
		objects = append(objects, title.NewObject([]byte(name)))
	}
	return objects
}

// failReads has every read of a pack fail, until the function that it gives is called.
func failReads(d *Disk, pack uint64) (end func()) {
	d.openPack = func(path string) (packFile, error) {
		file, err := openFile(path)
		if path == d.path(pack) {
			file = failing{file, 0, math.MaxInt64}
		}
		return file, err
	}
	return func() { d.openPack = openFile }
}

func sweepAll(ctx context.Context, d *Disk) error {
	for step, err := range d.Garbage(ctx, func(time.Time) bool { return false }) {
		if err == nil {
			_, err = step.Erase()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func TestAPutErasesNoSlotOnTheWordOfAStaleHint(t *testing.T) {
	dir, kept, old := t.TempDir(), objectsNamed("kept", "kept too"), objectsNamed("old", "old too")
	d := restart(t, dir)
	require.NoError(t, d.Put(t.Context(), kept))
	require.NoError(t, d.addHints([]entry{hinted(old[0].Hash, location{Pack: 1}), hinted(old[1].Hash, location{Pack: 1, Slot: 1})}))
	end := failReads(d, 1)
	require.NoError(t, d.Put(t.Context(), old))
	end()
	for _, object := range append(kept, old...) {
		requireGives(t, d, object)
		requireGives(t, restart(t, dir), object)
	}
}

func TestANewPackReplacesNoneThatWasPutBack(t *testing.T) {
	dir, away, objects := t.TempDir(), filepath.Join(t.TempDir(), "away"), objectsNamed("put back", "new")
	d := restart(t, dir)
	require.NoError(t, d.Put(t.Context(), objects[:1]))
	require.NoError(t, os.Rename(d.path(1), away))
	d = restart(t, dir)
	require.NoError(t, os.Rename(away, d.path(1)))
	require.NoError(t, d.Put(t.Context(), objects[1:]))
	requireGives(t, d, objects[1])
	requireGives(t, restart(t, dir), objects[0])
}

func TestASweepRemovesNoFileThatHasMoreThanItKnowsOf(t *testing.T) {
	dir, objects := t.TempDir(), objectsNamed("garbage", "put back")
	d, other := restart(t, dir), restart(t, t.TempDir())
	require.NoError(t, d.Put(t.Context(), objects[:1]))
	require.NoError(t, other.Put(t.Context(), objects))
	require.NoError(t, os.Rename(other.path(1), d.path(1)))
	require.NoError(t, sweepAll(t.Context(), d))
	requireGives(t, restart(t, dir), objects[1])
}

func TestASweepWaitsForASlotThatItCannotRead(t *testing.T) {
	d := restart(t, t.TempDir())
	require.NoError(t, d.Put(t.Context(), objectsNamed("unread")))
	end := failReads(d, 1)
	require.ErrorIs(t, sweepAll(t.Context(), d), syscall.EIO)
	require.FileExists(t, d.path(1))
	end()
	require.NoError(t, sweepAll(t.Context(), d))
	require.NoFileExists(t, d.path(1))
}

func TestASweepReadsTheCopyThatStays(t *testing.T) {
	ctx, d, objects := t.Context(), restart(t, t.TempDir()), objectsNamed("twice")
	require.NoError(t, d.Put(ctx, objects))
	var hold *Hold
	for _, err := range d.Garbage(ctx, func(time.Time) bool { return false }) { // A put beside a step makes a second copy.
		require.NoError(t, err)
		hold, err = d.Hold(ctx, []title.Hash{objects[0].Hash})
		require.NoError(t, err)
		require.NoError(t, d.Put(ctx, objects))
	}
	held, err := os.ReadFile(d.path(1))
	require.NoError(t, err)
	held[len(held)-1] ^= 1
	require.NoError(t, os.WriteFile(d.path(1), held, 0o600))

	err = sweepAll(ctx, d)
	requireGives(t, d, objects[0])
	require.ErrorIs(t, err, ErrStale)
	require.True(t, hold.Stale())
}

func TestATableThatHangsHoldsUpNoOtherPackAndIsReadLater(t *testing.T) {
	dir, objects := t.TempDir(), objectsNamed("hung", "sound")
	writer := restart(t, dir)
	for _, object := range objects {
		require.NoError(t, writer.Put(t.Context(), []title.Object{object}))
	}
	synctest.Test(t, func(t *testing.T) {
		d, back := &Disk{dir: dir}, make(chan struct{})
		d.openPack = func(path string) (packFile, error) {
			if path == d.path(1) {
				<-back
			}
			return openFile(path)
		}
		wake := sync.OnceFunc(func() { close(back) })
		require.NoError(t, d.start("", writeWait))
		defer d.Close()
		defer wake()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, d.Surveyed(ctx))
		requireGives(t, d, objects[1])
		_, err := d.Open(ctx, objects[0].Hash)
		require.False(t, Lost(err), "%v", err)

		wake()
		synctest.Wait()
		_, err = d.CheckPresent()
		require.NoError(t, err)
		requireGives(t, d, objects[0])
		require.False(t, d.SkippedPacks())
	})
}
