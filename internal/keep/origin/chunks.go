package origin

import (
	"context"
	"io"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/outline"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

// chunkReader finds and opens chunks. It needs no catalogue, and does not ask who wants them.
type chunkReader struct {
	gates    *gates
	outlines *outline.Cache
	stores   *stores
	titles   *replica.Shelf
}

// hasChunk reports whether a manifest names a chunk. One that is lost names none.
func (c *chunkReader) hasChunk(ctx context.Context, manifest, hash title.Hash) (bool, error) {
	has, err := c.outlines.Has(ctx, manifest, hash)
	if blob.Lost(err) {
		return false, nil
	}
	if has && c.stores.packed != nil {
		_ = c.stores.packed.Learn(ctx, manifest) // Failing that, the read waits for the whole index.
	}
	return has, err
}

func (c *chunkReader) openChunk(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
	return c.gates.read(ctx, c.titles, hash)
}
