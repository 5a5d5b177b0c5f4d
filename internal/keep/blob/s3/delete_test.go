package s3_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestADeleteOfWhatHasGoneSucceeds(t *testing.T) {
	t.Parallel()
	bucket := blobtest.NewMemoryBucket()
	door := bucket.Door(t)
	door.Hook(func(r *http.Request) int { return map[string]int{http.MethodDelete: http.StatusNotFound}[r.Method] })
	require.NoError(t, open(t, door).Delete(t.Context(), []title.Hash{{1}}))
	require.Empty(t, bucket.Keys("v1/titles-retired/"))
}
