package blob

import (
	"io/fs"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

// failing is a pack whose bytes from one offset up to another can't be read.
type failing struct {
	packFile
	from, to int64
}

func (f failing) ReadAt(into []byte, offset int64) (int, error) {
	if offset >= f.to || offset+int64(len(into)) <= f.from {
		return f.packFile.ReadAt(into, offset)
	}
	n, _ := f.packFile.ReadAt(into[:max(0, f.from-offset)], offset)
	return n, &fs.PathError{Op: "read", Err: syscall.EIO}
}

// startFailing opens a store while a part of one pack can't be read. That passes once it is open.
func startFailing(t *testing.T, dir string, pack uint64, from, to int64) *Disk {
	d := &Disk{dir: dir}
	d.openPack = func(path string) (packFile, error) {
		file, err := openFile(path)
		if path == d.path(pack) {
			file = failing{file, from, to}
		}
		return file, err
	}
	require.NoError(t, d.start("", writeWait))
	require.NoError(t, d.Surveyed(t.Context()))
	d.openPack = openFile
	return d
}

func requireGives(t *testing.T, d *Disk, object title.Object) {
	data, err := ReadAll(d.Open(t.Context(), object.Hash))
	require.NoError(t, err)
	require.Equal(t, object.Data, data)
}

func restart(t *testing.T, dir string) *Disk {
	d, err := OpenDisk(dir, 0)
	require.NoError(t, err)
	return d
}

func TestADeletionSparesTheSlotsThatAStartCouldNotRead(t *testing.T) {
	dir := t.TempDir()
	var objects []title.Object
	for i := range 250 {
		objects = append(objects, title.NewObject([]byte{byte(i)}))
	}
	require.NoError(t, restart(t, dir).Put(t.Context(), objects))
	d := startFailing(t, dir, 1, sectorBytes, 2*sectorBytes)
	unread := objects[100]
	_, absent := d.Open(t.Context(), unread.Hash)
	var listed []title.Hash
	for hash, err := range d.List(t.Context()) {
		require.NoError(t, err)
		listed = append(listed, hash)
	}
	require.NoError(t, d.Delete(t.Context(), listed))

	after := restart(t, dir)
	requireGives(t, after, unread)
	sizes, err := after.Sizes(t.Context(), []title.Hash{objects[0].Hash})
	require.NoError(t, err)
	require.Equal(t, []int64{Absent}, sizes)
	require.True(t, MayPass(absent), "the object must not be called lost: %v", absent)
	require.True(t, d.SkippedPacks())
}

func TestAStartErasesNoCopyInFavourOfOneThatItHasNotRead(t *testing.T) {
	for _, good := range []uint64{2, 1} {
		dir, object := t.TempDir(), title.NewObject([]byte("the only good copy"))
		d := restart(t, dir)
		require.NoError(t, d.Put(t.Context(), []title.Object{object}))
		whole, err := os.ReadFile(d.path(1))
		require.NoError(t, err)
		flipped := slices.Clone(whole)
		flipped[len(flipped)-1] ^= 1
		require.NoError(t, os.WriteFile(d.path(good), whole, 0o600))
		require.NoError(t, os.WriteFile(d.path(3-good), flipped, 0o600))

		d = startFailing(t, dir, good, slotOffset(1), int64(len(whole)))
		sizes, err := d.Sizes(t.Context(), []title.Hash{object.Hash})
		require.NoError(t, err)
		require.FileExists(t, d.path(good))
		require.Equal(t, []int64{Absent}, sizes)
		requireGives(t, d, object)
		requireGives(t, restart(t, dir), object)
		require.NoFileExists(t, d.path(3-good))
	}
}
