package origin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob/blobtest"
)

func TestTheCountInTheBucketBeginsAnewWithEachCluster(t *testing.T) {
	t.Parallel()
	bucket := blobtest.NewMemoryBucket()
	opened, err := Storage{Dir: t.TempDir(), S3: bucket.Door(t).Config}.open(t.Context())
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, (&bucketGuard{config: &Config{}, stores: opened, identity: "lost"}).setReached(t.Context(), 90, true, 0))
	require.NoError(t, (&bucketGuard{config: &Config{}, stores: opened, identity: "salvaged"}).setReached(t.Context(), 7, true, 0))
	require.EqualValues(t, 7, reachedIn(string(bucket.Get("v1/reached")), "salvaged"))
}
