package s3_test

import (
	"testing"

	"velmora.example/roadside.git/internal/blob/blobtest"
	"velmora.example/roadside.git/internal/known"
	"velmora.example/roadside.git/internal/title"
)

func TestKnownIssueADamagedRecordOfRetiredKeysStopsUploads(t *testing.T) {
	bucket := blobtest.NewMemoryBucket()
	store := open(t, bucket.Door(t))
	bucket.Set("v1/titles-retired/"+title.Sum([]byte("a record")).String(), []byte("a recorc"))
	err := store.Put(t.Context(), blobtest.Objects(1, 100))
	known.Bug(t, err == nil, "an object that the record doesn't name is refused: %v", err)
}
