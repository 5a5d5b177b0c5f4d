package s3_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/media/title"
)

func open(t *testing.T, door *blobtest.Door) *s3.Store {
	store, err := s3.Open(t.Context(), *door.Config, "titles")
	require.NoError(t, err)
	return store
}

func TestAThawedProcessDestroysAndRetiresOnlyTheCopiesThatItNamed(t *testing.T) {
	t.Parallel()
	bucket, ctx, objects := blobtest.NewMemoryBucket(), t.Context(), blobtest.Objects(1, 100)
	door := bucket.Door(t)
	frozen, successor, hashes := open(t, door), open(t, bucket.Door(t)), []title.Hash{objects[0].Hash}
	require.NoError(t, frozen.Put(ctx, objects))
	for range 2 { // The first generation's key has a form of its own.
		doomed, err := frozen.Copies(ctx, hashes)
		require.NoError(t, err)
		require.NoError(t, successor.Retire(ctx, doomed))
		require.NoError(t, successor.Put(ctx, objects))
		blobtest.RequireHolds(t, frozen, objects...)

		door.Hook(func(r *http.Request) int { return map[string]int{http.MethodDelete: http.StatusBadGateway}[r.Method] })
		require.Error(t, frozen.Destroy(ctx, doomed))
		door.Hook(func(*http.Request) int { return 0 })
		require.NoError(t, frozen.Destroy(ctx, doomed))
		blobtest.RequireHolds(t, successor, objects...)
	}
}

func TestAnObjectThatAnotherNodeHasMendedCountsAgain(t *testing.T) {
	t.Parallel()
	bucket, ctx, objects := blobtest.NewMemoryBucket(), t.Context(), blobtest.Objects(1, 100)
	reader, mender := open(t, bucket.Door(t)), open(t, bucket.Door(t))
	bucket.Set("v1/titles/"+objects[0].Hash.String(), objects[0].Data[1:])
	_, err := reader.Open(ctx, objects[0].Hash)
	require.True(t, blob.Lost(err))
	require.NoError(t, mender.Put(ctx, objects))
	sizes, err := reader.Sizes(ctx, []title.Hash{objects[0].Hash})
	require.NoError(t, err)
	require.Equal(t, []int64{100}, sizes)
}

func TestAStrayKeyAmongTheRecordsStopsNothing(t *testing.T) {
	t.Parallel()
	bucket, objects := blobtest.NewMemoryBucket(), blobtest.Objects(1, 100)
	bucket.Set("v1/titles-retired/.keep", []byte{})
	store := open(t, bucket.Door(t))
	require.NoError(t, store.Put(t.Context(), objects))
	blobtest.RequireHolds(t, store, objects...)
}

func TestADamagedRecordStopsNothingAndRevivesNoKey(t *testing.T) {
	t.Parallel()
	bucket, ctx, objects := blobtest.NewMemoryBucket(), t.Context(), blobtest.Objects(1, 100, 200, 300)
	running, hashes := open(t, bucket.Door(t)), []title.Hash{objects[0].Hash, objects[1].Hash}
	var doomed []s3.Copy
	for range 3 {
		copies, err := running.Copies(ctx, hashes)
		require.NoError(t, err)
		require.NoError(t, running.Retire(ctx, copies))
		doomed = append(doomed, copies...)
	}
	require.NoError(t, running.Put(ctx, objects[:1]))
	for _, key := range bucket.Keys("v1/titles-retired/") {
		bucket.Set(key, []byte("damaged"))
	}

	restarted := open(t, bucket.Door(t))
	require.NoError(t, restarted.Put(ctx, objects[1:]))
	require.NoError(t, running.Destroy(ctx, doomed))
	records := bucket.Keys("v1/titles-retired/")
	for _, store := range []*s3.Store{running, restarted, open(t, bucket.Door(t))} {
		blobtest.RequireHolds(t, store, objects...)
	}
	require.Equal(t, records, bucket.Keys("v1/titles-retired/"))
	require.Len(t, bucket.Keys("v1/titles/"), len(objects))
}

func TestWhatCountsAfterAllKeysWereRetiredIsBeyondEveryEarlierDelete(t *testing.T) {
	t.Parallel()
	bucket, ctx, objects := blobtest.NewMemoryBucket(), t.Context(), blobtest.Objects(1, 100, 200)
	hashes := []title.Hash{objects[0].Hash, objects[1].Hash}
	earlier := open(t, bucket.Door(t))
	require.NoError(t, earlier.Put(ctx, objects[:1]))
	for range 2 {
		doomed, err := earlier.Copies(ctx, hashes)
		require.NoError(t, err)
		later := open(t, bucket.Door(t))
		require.NoError(t, later.RetireAll(ctx))
		require.NoError(t, later.Put(ctx, objects[1:]))
		blobtest.RequireHolds(t, later, objects...)
		require.NoError(t, earlier.Destroy(ctx, doomed))
		blobtest.RequireHolds(t, later, objects...)
	}
	require.NoError(t, earlier.Delete(ctx, hashes))
	require.Empty(t, bucket.Keys("v1/titles/"))
}
