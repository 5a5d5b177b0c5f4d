package blob_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/media/title"
)

func open(t testing.TB, dir string) *blob.Disk {
	store, err := blob.OpenDisk(dir, 0)
	require.NoError(t, err)
	return store
}

// onlyPack gives the path and contents of a store's one file.
func onlyPack(t testing.TB, dir string) (string, []byte) {
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	require.Len(t, files, 1)
	data, err := os.ReadFile(files[0])
	require.NoError(t, err)
	return files[0], data
}

func flipLastByte(t *testing.T, dir string, object title.Object) {
	path, data := onlyPack(t, dir)
	data[bytes.Index(data, object.Data)+len(object.Data)-1] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestConformance(t *testing.T) {
	blobtest.Run(t, func(t *testing.T) blobtest.Subject {
		dir := t.TempDir()
		return blobtest.Subject{
			Open:   func() blob.Store { return open(t, dir) },
			Damage: func(object title.Object) { flipLastByte(t, dir, object) },
		}
	})
}

func TestBytesThatChangeAfterTheCheckAreNotRead(t *testing.T) {
	dir, objects := t.TempDir(), blobtest.Objects(1, 500_000)
	store := open(t, dir)
	require.NoError(t, store.Put(t.Context(), objects))
	reader, err := store.Open(t.Context(), objects[0].Hash)
	require.NoError(t, err)
	defer reader.Close()
	flipLastByte(t, dir, objects[0])
	read, err := io.ReadAll(reader)
	require.ErrorIs(t, err, title.ErrWrongBytes)
	require.True(t, bytes.HasPrefix(objects[0].Data, read))
}

func TestAFullDiskIsNamedAndLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	store, err := blob.OpenDisk(dir, math.MaxInt64)
	require.NoError(t, err)
	err = store.Put(t.Context(), blobtest.Objects(1, 100))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorContains(t, err, "is full")
	blobtest.RequireHolds(t, open(t, dir))
}

func TestLeftoversAndNewerFormats(t *testing.T) {
	dir, objects := t.TempDir(), blobtest.Objects(1, 100, 200)
	require.NoError(t, open(t, dir).Put(t.Context(), objects))
	path, data := onlyPack(t, dir)
	require.NoError(t, os.WriteFile(path+".partial", data, 0o600))
	require.NoError(t, os.WriteFile(path, data[:len(data)-1], 0o600))
	blobtest.RequireHolds(t, open(t, dir), objects[0])
	onlyPack(t, dir)

	data[7]++
	binary.BigEndian.PutUint32(data[12:], crc32.Checksum(data[:12], crc32.MakeTable(crc32.Castagnoli)))
	require.NoError(t, os.WriteFile(path, data, 0o600))
	_, err := blob.OpenDisk(dir, 0)
	require.ErrorContains(t, err, "format 2 is newer")
}

func TestAFlippedBitInAPacksHeaderCostsNothing(t *testing.T) {
	dir, objects := t.TempDir(), blobtest.Objects(1, 100, 0, 200)
	require.NoError(t, open(t, dir).Put(t.Context(), objects))
	path, whole := onlyPack(t, dir)
	for bit := range 16 * 8 {
		flipped := slices.Clone(whole)
		flipped[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, flipped, 0o600))
		blobtest.RequireHolds(t, open(t, dir), objects...)
	}
}

func TestACopyThatReadsWellAgainCounts(t *testing.T) {
	dir, objects := t.TempDir(), blobtest.Objects(1, 100)
	store := open(t, dir)
	require.NoError(t, store.Put(t.Context(), objects))
	path, whole := onlyPack(t, dir)
	require.NoError(t, os.Truncate(path, 0))
	_, err := store.Open(t.Context(), objects[0].Hash)
	require.ErrorIs(t, err, title.ErrWrongBytes)
	require.NoError(t, os.WriteFile(path, whole, 0o600))
	blobtest.RequireHolds(t, store, objects...)
}

// Whatever a pack's file holds, the store gives right bytes or an error.
func FuzzPack(f *testing.F) {
	dir := f.TempDir()
	require.NoError(f, open(f, dir).Put(f.Context(), blobtest.Objects(1, 10, 20)))
	path, whole := onlyPack(f, dir)
	for i := 0; i < len(whole); i += 7 {
		flipped := slices.Clone(whole)
		flipped[i] ^= 0x80
		f.Add(flipped)
		f.Add(whole[:i])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		store, err := blob.OpenDisk(dir, 0)
		if err != nil {
			require.ErrorContains(t, err, "newer")
			return
		}
		for hash, err := range store.List(t.Context()) {
			require.NoError(t, err)
			if data, err := blob.ReadAll(store.Open(t.Context(), hash)); err == nil {
				require.Equal(t, hash, title.Sum(data))
			}
		}
	})
}

func FuzzBatch(f *testing.F) {
	whole := bytes.Join(title.EncodeBatch(blobtest.Objects(1, 0, 5, 40)), nil)
	for i := range whole {
		f.Add(whole[:i+1])
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		if objects, err := title.DecodeBatch(batch); err == nil {
			require.True(t, bytes.Equal(batch, bytes.Join(title.EncodeBatch(objects), nil)))
		}
	})
}

// BenchmarkPut stores batches of 12 MB, four at once.
func BenchmarkPut(b *testing.B) {
	for name, size := range map[string]int{"12kB": 12_000, "3MB": 3_000_000} {
		b.Run(name, func(b *testing.B) {
			var batches [][]title.Object
			for seed := range byte(8) {
				batches = append(batches, blobtest.Objects(seed, slices.Repeat([]int{size}, 12_000_000/size)...))
			}
			b.SetBytes(8 * 12_000_000)
			for b.Loop() {
				store := open(b, b.TempDir())
				var group errgroup.Group
				group.SetLimit(4)
				for _, batch := range batches {
					group.Go(func() error { return store.Put(b.Context(), batch) })
				}
				require.NoError(b, group.Wait())
			}
		})
	}
}

// obstruct makes a store's one pack impossible to write or remove, until it is put back.
func obstruct(t *testing.T, dir string) (putBack func()) {
	path, data := onlyPack(t, dir)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.MkdirAll(filepath.Join(path, "in the way"), 0o700))
	return func() {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}

func TestDeleteFailsUntilEveryCopyIsOffTheDisk(t *testing.T) {
	for name, test := range map[string]struct {
		objects  byte
		replaced bool
	}{"a whole pack": {1, false}, "one slot": {2, false}, "a copy that was replaced": {2, true}} {
		t.Run(name, func(t *testing.T) {
			ctx, dir, objects := t.Context(), t.TempDir(), blobtest.Objects(test.objects, 1000)
			store, doomed := open(t, dir), []title.Hash{objects[0].Hash}
			require.NoError(t, store.Put(ctx, objects))
			putBack := obstruct(t, dir)
			if test.replaced {
				require.NoError(t, store.Put(ctx, objects[:1]))
				require.NoError(t, store.Delete(ctx, nil), "nothing has been deleted")
			}
			require.Error(t, store.Delete(ctx, doomed))
			require.Error(t, store.Delete(ctx, nil))
			putBack()
			require.NoError(t, store.Delete(ctx, nil))

			reopened := open(t, dir)
			require.False(t, reopened.ReadsAgain(ctx, doomed[0]))
			for _, kept := range objects[1:] {
				require.True(t, reopened.ReadsAgain(ctx, kept.Hash))
			}
		})
	}
}
