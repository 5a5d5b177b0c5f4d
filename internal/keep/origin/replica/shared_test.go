package replica_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

// slowStore takes an hour over each call, and holds nothing.
type slowStore struct{ blob.Store }

func (slowStore) Put(ctx context.Context, _ []title.Object) error {
	time.Sleep(time.Hour)
	return ctx.Err()
}

func (s slowStore) Sizes(ctx context.Context, _ []title.Hash) ([]int64, error) {
	return []int64{blob.Absent}, s.Put(ctx, nil)
}

func TestWorkInABucketTakesAsLongAsItMust(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shelf := replica.New("titles", slowStore{}, true, peer.NewGroup([]string{"origin1:1"}, 1, nil), slog.Default())
		object := title.NewObject([]byte("a chunk"))
		require.NoError(t, shelf.Put(t.Context(), []title.Object{object}, func() {}))
		_, err := shelf.Sizes(t.Context(), []title.Hash{object.Hash}, nil)
		require.NoError(t, err)
		_, err = shelf.CheckedSizes(t.Context(), []title.Hash{object.Hash}, nil)
		require.NoError(t, err)
	})
}
