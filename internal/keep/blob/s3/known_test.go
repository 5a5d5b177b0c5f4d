package s3_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestKnownIssueARetiredKeyOutlastsItsObject(t *testing.T) {
	t.Parallel()
	bucket, objects := blobtest.NewMemoryBucket(), blobtest.Objects(1, 100)
	door := bucket.Door(t)
	store := open(t, door)
	require.NoError(t, store.Put(t.Context(), objects))
	var throttled atomic.Bool
	door.Hook(func(r *http.Request) int {
		if r.Method == http.MethodDelete && !throttled.Swap(true) {
			return http.StatusServiceUnavailable
		}
		return 0
	})
	require.NoError(t, store.Delete(t.Context(), []title.Hash{objects[0].Hash}))
	known.Bug(t, len(bucket.Keys("")) == 0, "the bucket keeps %q for good", bucket.Keys(""))
}
