// Package blobtest is the conformance suite of blob.Store, and a real S3 server to run it against.
package blobtest

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// Subject is an empty store under test.
type Subject struct {
	// Open opens the store, as after a restart.
	Open func() blob.Store
	// Damage changes a stored object's bytes behind the store's back.
	Damage func(title.Object)
}

// Objects makes objects of random bytes with the given sizes.
func Objects(seed byte, sizes ...int) (objects []title.Object) {
	random := rand.NewChaCha8([32]byte{seed})
	for _, size := range sizes {
		data := make([]byte, size)
		_, _ = random.Read(data) // It never fails.
		objects = append(objects, title.NewObject(data))
	}
	return objects
}

// Run checks what every store must do, each time on a new subject.
func Run(t *testing.T, subject func(*testing.T) Subject) {
	for name, test := range map[string]func(*testing.T, Subject){
		"objects outlast a restart": roundTrip, "ranges": ranges, "wrong bytes are refused": wrongBytes,
		"delete": deletion, "damage is found and mended": damage, "a put mends unread damage": unreadDamage,
		"concurrent puts": concurrent, "a long listing": longListing,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, subject(t))
		})
	}
}

// RequireHolds checks that a store has exactly these objects.
func RequireHolds(t *testing.T, store blob.Store, objects ...title.Object) {
	t.Helper()
	var want []title.Hash
	for _, object := range objects {
		data, err := blob.ReadAll(store.Open(t.Context(), object.Hash))
		require.NoError(t, err)
		require.Equal(t, object.Data, data)
		require.EqualValues(t, len(data), size(t, store, object))
		want = append(want, object.Hash)
	}
	require.ElementsMatch(t, want, list(t, store))
}

func list(t *testing.T, store blob.Store) (hashes []title.Hash) {
	for hash, err := range store.List(t.Context()) {
		require.NoError(t, err)
		hashes = append(hashes, hash)
	}
	return hashes
}

func size(t *testing.T, store blob.Store, object title.Object) int64 {
	sizes, err := store.Sizes(t.Context(), []title.Hash{object.Hash})
	require.NoError(t, err)
	return sizes[0]
}

func roundTrip(t *testing.T, s Subject) {
	store, objects := s.Open(), Objects(1, 0, 1, 12_000, 128<<10, 3_000_001)
	_, err := store.Open(t.Context(), objects[1].Hash)
	require.ErrorIs(t, err, blob.ErrNotFound)
	require.EqualValues(t, blob.Absent, size(t, store, objects[1]))
	require.NoError(t, store.Put(t.Context(), nil))
	require.NoError(t, store.Put(t.Context(), append(objects[:3:3], objects[2])))
	require.NoError(t, store.Put(t.Context(), objects))
	RequireHolds(t, store, objects...)
	RequireHolds(t, s.Open(), objects...)
}

func ranges(t *testing.T, s Subject) {
	store, objects := s.Open(), Objects(2, 700_000)
	require.NoError(t, store.Put(t.Context(), objects))
	reader, err := store.Open(t.Context(), objects[0].Hash)
	require.NoError(t, err)
	defer reader.Close()
	for _, offset := range []int64{699_999, 0, 131_071, 700_000, 400_000} {
		_, err := reader.Seek(offset, io.SeekStart)
		require.NoError(t, err)
		rest, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, objects[0].Data[offset:], rest)
	}
}

func wrongBytes(t *testing.T, s Subject) {
	store, objects := s.Open(), Objects(3, 100, 100)
	objects[1].Data = objects[1].Data[:99]
	require.ErrorIs(t, store.Put(t.Context(), objects), title.ErrWrongBytes)
	RequireHolds(t, store)
}

func deletion(t *testing.T, s Subject) {
	store, objects := s.Open(), Objects(4, 9000, 9000, 9000, 9000)
	require.NoError(t, store.Put(t.Context(), objects[:3]))
	require.NoError(t, store.Delete(t.Context(), []title.Hash{objects[1].Hash, objects[3].Hash}))
	RequireHolds(t, store, objects[0], objects[2])
	store = s.Open()
	RequireHolds(t, store, objects[0], objects[2])
	require.NoError(t, store.Put(t.Context(), objects[1:2]))
	require.NoError(t, store.Delete(t.Context(), []title.Hash{objects[0].Hash, objects[2].Hash}))
	RequireHolds(t, s.Open(), objects[1])
}

func damage(t *testing.T, s Subject) {
	store, objects := s.Open(), Objects(5, 300_000, 500)
	require.NoError(t, store.Put(t.Context(), objects))
	s.Damage(objects[0])
	_, err := store.Open(t.Context(), objects[0].Hash)
	require.ErrorIs(t, err, title.ErrWrongBytes)
	require.EqualValues(t, blob.Absent, size(t, store, objects[0]))
	require.NoError(t, store.Put(t.Context(), objects))
	RequireHolds(t, store, objects...)
	RequireHolds(t, s.Open(), objects...)
}

func unreadDamage(t *testing.T, s Subject) {
	store, objects := s.Open(), Objects(8, 3000, 500)
	require.NoError(t, store.Put(t.Context(), objects))
	s.Damage(objects[0])
	require.NoError(t, store.Put(t.Context(), objects))
	RequireHolds(t, s.Open(), objects...)
}

func concurrent(t *testing.T, s Subject) {
	store, objects := s.Open(), Objects(6, 1000, 2000, 3000, 4000, 5000, 6000, 7000, 8000)
	var group errgroup.Group
	for i := range objects {
		group.Go(func() error { return store.Put(t.Context(), objects[i:]) })
	}
	require.NoError(t, group.Wait())
	RequireHolds(t, store, objects...)
	require.NoError(t, store.Delete(t.Context(), list(t, store)))
	RequireHolds(t, s.Open())
}

// longListing passes the 1,000 keys of one S3 page.
func longListing(t *testing.T, s Subject) {
	store, objects := s.Open(), Objects(7, slices.Repeat([]int{16}, 1050)...)
	require.NoError(t, store.Put(t.Context(), objects))
	require.Len(t, list(t, store), len(objects))
}
