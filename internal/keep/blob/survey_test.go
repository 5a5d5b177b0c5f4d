package blob

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func TestAStartServesAtOnceAndCallsNothingLostBeforeItHasLooked(t *testing.T) {
	dir, indexDir := t.TempDir(), t.TempDir()
	indexed, later := title.NewObject([]byte("indexed")), title.NewObject([]byte("written just before a crash"))
	d, err := OpenIndexed(dir, indexDir, 0)
	require.NoError(t, err)
	require.NoError(t, d.Put(t.Context(), []title.Object{indexed}))
	require.NoError(t, d.Close())
	require.NoError(t, restart(t, dir).Put(t.Context(), []title.Object{later}))

	slow := make(chan struct{})
	d = &Disk{dir: dir}
	d.openPack = func(path string) (packFile, error) {
		if path == d.path(2) {
			<-slow
		}
		return openFile(path)
	}
	require.NoError(t, d.start(indexDir, writeWait))
	requireGives(t, d, indexed)
	_, err = d.Open(t.Context(), later.Hash)
	require.Error(t, err)
	require.False(t, Lost(err))

	close(slow)
	require.NoError(t, d.Surveyed(t.Context()))
	requireGives(t, d, later)
	require.NoError(t, d.Close())
}

// replaceIndex has the packs read again, as they are when a slow index takes its stand-in's place.
func replaceIndex(t *testing.T, d *Disk) {
	d.survey.Load().index.Close()
	require.NoError(t, d.Surveyed(t.Context()))
}

func TestAPackThatHangsForANewIndexIsNotLostAndIsReadLater(t *testing.T) {
	dir, objects := t.TempDir(), objectsNamed("hung", "sound")
	writer := restart(t, dir)
	for _, object := range objects {
		require.NoError(t, writer.Put(t.Context(), []title.Object{object}))
	}
	synctest.Test(t, func(t *testing.T) {
		var hangs atomic.Bool
		d, back := &Disk{dir: dir}, make(chan struct{})
		d.openPack = func(path string) (packFile, error) {
			if path == d.path(1) && hangs.Load() {
				<-back
			}
			return openFile(path)
		}
		wake := sync.OnceFunc(func() { close(back) })
		require.NoError(t, d.start("", writeWait))
		defer d.Close()
		defer wake()
		require.NoError(t, d.Surveyed(t.Context()))
		hangs.Store(true)
		replaceIndex(t, d)
		requireGives(t, d, objects[1])
		_, err := d.CheckPresent()
		require.NoError(t, err)
		_, err = d.Open(t.Context(), objects[0].Hash)
		require.False(t, Lost(err), "%v", err)

		wake()
		synctest.Wait()
		_, err = d.CheckPresent()
		require.NoError(t, err)
		requireGives(t, d, objects[0])
		_, err = d.Open(t.Context(), title.NewObject([]byte("never put")).Hash)
		require.Equal(t, ErrNotFound, err)
	})
}

func TestSlotsThatFailForANewIndexAreSparedAndReadLater(t *testing.T) {
	var objects []title.Object
	for i := range 250 {
		objects = append(objects, title.NewObject([]byte{byte(i)}))
	}
	d, unread := restart(t, t.TempDir()), objects[100]
	defer d.Close()
	require.NoError(t, d.Put(t.Context(), objects))
	d.openPack = func(path string) (packFile, error) {
		file, err := openFile(path)
		return failing{file, sectorBytes, 2 * sectorBytes}, err
	}
	replaceIndex(t, d)
	requireGives(t, d, objects[0])
	_, err := d.Open(t.Context(), unread.Hash)
	require.True(t, MayPass(err), "%v", err)
	hold, err := d.Hold(t.Context(), []title.Hash{unread.Hash})
	require.NoError(t, err)
	defer hold.Release()

	d.openPack = openFile
	require.NoError(t, sweepAll(t.Context(), d))
	_, err = d.CheckPresent()
	require.NoError(t, err)
	requireGives(t, d, unread)
}
