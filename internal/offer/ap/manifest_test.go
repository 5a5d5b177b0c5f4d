package ap

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
)

// longManifest begins as a manifest does, and has the size of one for three hours in many languages.
func longManifest() []byte { return append([]byte("RSTM"), make([]byte, 4*promptBytes)...) }

func TestALongFilmsManifestWaitsNeitherForFillingNorForAtlases(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		require.True(t, title.IsManifest(longManifest()))
		// Bulk would take over half a minute on either of these.
		s := o.site(0, func(c *Config) { c.Links.BackhaulRate, c.Links.RadioRate = 50e3, 100e3 })
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		_, err := s.visit(7, nil).Blob(ctx, o.store(originapi.PathBlobs, longManifest()))
		require.NoError(t, err)
	})
}

func TestALongFilmsManifestIsKeptThoughTheDiskIsFull(t *testing.T) {
	t.Parallel()
	model := &disk.Model{}
	b, err := newBlobs(model, blobQuota)
	require.NoError(t, err)
	b.memory, err = openMemoryBlobs()
	require.NoError(t, err)
	defer b.close()
	model.Limit(0)
	content := longManifest()
	hash := title.Sum(content)
	require.NoError(t, b.keep(store.Chunk{ID: blobID(hash), Size: int32(len(content)), Digest: hash}, bytes.NewReader(content)))
	reader, err := b.open(blobID(hash))
	require.NoError(t, err)
	reader.Close()
}
