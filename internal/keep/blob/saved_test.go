package blob_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/media/title"
)

// saved is a store with a saved index.
type saved struct {
	*blob.Disk
	t            *testing.T
	packs, index string
}

func newSaved(t *testing.T) *saved {
	s := &saved{t: t, packs: t.TempDir(), index: filepath.Join(t.TempDir(), "index")}
	s.restart(func() {})
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func (s *saved) restart(meanwhile func()) {
	if s.Disk != nil {
		require.NoError(s.t, s.Close())
	}
	meanwhile()
	var err error
	s.Disk, err = blob.OpenIndexed(s.packs, s.index, 0)
	require.NoError(s.t, err)
	require.NoError(s.t, s.Surveyed(s.t.Context()))
}

// snapshot gives a function that puts a folder back as it is now.
func snapshot(t *testing.T, dir string) (putBack func()) {
	kept := t.TempDir()
	require.NoError(t, os.CopyFS(kept, os.DirFS(dir)))
	return func() {
		require.NoError(t, os.RemoveAll(dir))
		require.NoError(t, os.CopyFS(dir, os.DirFS(kept)))
	}
}

func hashesOf(objects []title.Object) (hashes []title.Hash) {
	for _, object := range objects {
		hashes = append(hashes, object.Hash)
	}
	return hashes
}

func TestConformanceWithASavedIndex(t *testing.T) {
	blobtest.Run(t, func(t *testing.T) blobtest.Subject {
		s := newSaved(t)
		return blobtest.Subject{
			Open:   func() blob.Store { s.restart(func() {}); return s.Disk },
			Damage: func(object title.Object) { flipLastByte(t, s.packs, object) },
		}
	})
}

func TestAnIndexOfAnotherMomentChangesNoAnswer(t *testing.T) {
	s, objects := newSaved(t), blobtest.Objects(1, 10, 20, 30, 40)
	require.NoError(t, s.Put(t.Context(), objects[:2]))
	var putIndexBack, putPacksBack func()
	s.restart(func() { putIndexBack, putPacksBack = snapshot(t, s.index), snapshot(t, s.packs) })
	require.NoError(t, s.Delete(t.Context(), hashesOf(objects[:2])))
	s.restart(func() {})
	require.NoError(t, s.Put(t.Context(), objects[2:])) // That has the first pack's number.

	s.restart(putIndexBack)
	require.Equal(t, objects[2:], counted(t, s, objects))
	require.NoError(t, s.Delete(t.Context(), hashesOf(objects[:2])))
	blobtest.RequireHolds(t, s, objects[2:]...)
	s.restart(putPacksBack)
	require.Equal(t, objects[:2], counted(t, s, objects))
	blobtest.RequireHolds(t, s, objects[:2]...)
}

func TestADamagedIndexIsMadeAnew(t *testing.T) {
	s, objects := newSaved(t), blobtest.Objects(1, slices.Repeat([]int{16}, 200)...)
	require.NoError(t, s.Put(t.Context(), objects))
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 24 {
		s.restart(func() {
			files, err := filepath.Glob(filepath.Join(s.index, []string{"*.sst", "*.sst", "MANIFEST*", "OPTIONS*"}[round%4]))
			require.NoError(t, err)
			require.NotEmpty(t, files)
			for _, file := range files {
				data, err := os.ReadFile(file)
				require.NoError(t, err)
				data[random.IntN(len(data))] ^= 1 << random.IntN(8)
				require.NoError(t, os.WriteFile(file, data, 0o600))
			}
		})
		blobtest.RequireHolds(t, s, objects...)
	}
}

func TestACountReadsTheSlots(t *testing.T) {
	s, objects := newSaved(t), blobtest.Objects(1, 10, 20)
	require.NoError(t, s.Put(t.Context(), objects))
	path, data := onlyPack(t, s.packs)
	require.NoError(t, os.Truncate(path, int64(len(data)-1)))
	sizes, err := s.Sizes(t.Context(), hashesOf(objects))
	require.NoError(t, err)
	require.Equal(t, []int64{10, blob.Absent}, sizes)
	require.Positive(t, s.Losses())
}
