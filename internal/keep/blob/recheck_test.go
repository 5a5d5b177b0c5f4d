package blob_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/media/title"
)

func counted(t *testing.T, store blob.Store, objects []title.Object) (whole []title.Object) {
	for _, object := range objects {
		sizes, err := store.Sizes(t.Context(), []title.Hash{object.Hash})
		require.NoError(t, err)
		if sizes[0] != blob.Absent {
			whole = append(whole, object)
		}
	}
	return whole
}

func TestOnceCheckedAStoreCountsWhatARestartWouldFind(t *testing.T) {
	harms := map[string]func(path string, data []byte) error{
		"zeroed slots": func(path string, data []byte) error {
			clear(data[:16+2*48])
			return os.WriteFile(path, data, 0o600)
		},
		"cut short": func(path string, data []byte) error { return os.Truncate(path, int64(len(data)-1)) },
		"removed":   func(path string, _ []byte) error { return os.Remove(path) },
		"can't be opened": func(path string, _ []byte) error {
			require.NoError(t, os.Remove(path))
			return os.Symlink(path, path)
		},
	}
	checks := map[string]func(*blob.Disk, []title.Object) ([]error, error){
		"its table":  func(store *blob.Disk, _ []title.Object) ([]error, error) { return store.CheckNewest() },
		"all tables": func(store *blob.Disk, _ []title.Object) ([]error, error) { return store.CheckAll() },
		"each read": func(store *blob.Disk, objects []title.Object) (damage []error, _ error) {
			for _, object := range objects {
				if _, err := blob.ReadAll(store.Open(t.Context(), object.Hash)); err != nil {
					require.ErrorIs(t, err, title.ErrWrongBytes)
					damage = append(damage, err)
				}
			}
			return damage, nil
		},
	}
	for harmName, harm := range harms {
		for checkName, check := range checks {
			t.Run(harmName+", by "+checkName, func(t *testing.T) {
				dir, objects := t.TempDir(), blobtest.Objects(1, 100, 200, 300)
				store := open(t, dir)
				require.NoError(t, store.Put(t.Context(), objects))
				require.NoError(t, harm(onlyPack(t, dir)))
				damage, err := check(store, objects)
				require.NoError(t, err)
				require.NotEmpty(t, damage)
				require.Positive(t, store.Losses())
				blobtest.RequireHolds(t, open(t, dir), counted(t, store, objects)...)

				require.NoError(t, store.Put(t.Context(), objects))
				blobtest.RequireHolds(t, open(t, dir), objects...)
			})
		}
	}
}

func TestAListingFindsAMissingPackAndNoDeletion(t *testing.T) {
	dir, objects := t.TempDir(), blobtest.Objects(1, 100, 200, 300, 400)
	store := open(t, dir)
	require.NoError(t, store.Put(t.Context(), objects[:1]))
	first, _ := onlyPack(t, dir)
	require.NoError(t, store.Put(t.Context(), objects[1:2]))
	require.NoError(t, store.Put(t.Context(), objects[2:]))
	require.NoError(t, store.Delete(t.Context(), []title.Hash{objects[1].Hash, objects[2].Hash}))
	require.NoError(t, os.Remove(first))
	damage, err := store.CheckPresent()
	require.NoError(t, err)
	require.Len(t, damage, 1)
	require.Equal(t, objects[3:], counted(t, store, objects))
	damage, err = store.CheckNewest()
	require.NoError(t, err)
	require.Empty(t, damage)
}

func TestOfTwoCopiesAStartKeepsTheWholeOne(t *testing.T) {
	for damaged := range 2 {
		dir, objects := t.TempDir(), blobtest.Objects(1, 100)
		require.NoError(t, open(t, dir).Put(t.Context(), objects))
		path, whole := onlyPack(t, dir)
		paths := []string{path, filepath.Join(dir, "0000000000ff.pack")}
		flipped := slices.Clone(whole)
		flipped[len(flipped)-1] ^= 1
		require.NoError(t, os.WriteFile(paths[damaged], flipped, 0o600))
		require.NoError(t, os.WriteFile(paths[1-damaged], whole, 0o600))
		blobtest.RequireHolds(t, open(t, dir), objects...)
		onlyPack(t, dir)
	}
}
