package backup

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// copiers is how many titles are copied at once.
const copiers = 8

// source reads checked objects.
type source struct {
	chunk          func(context.Context, title.Chunk) ([]byte, error)
	manifest, blob func(context.Context, title.Hash) ([]byte, error)
	// batch, if set, reads many chunks at once. It may leave any out.
	batch func(context.Context, []title.Hash) map[title.Hash][]byte
	// lacks reports whether an error means that the source has no good copy. The rest is then copied without it.
	lacks func(error) bool
}

// rootError is a failure to copy a blob, or a manifest with its chunks.
type rootError struct {
	error
	root title.Hash
}

func (e rootError) Unwrap() error { return e.error }

func failedAt(root title.Hash, err error) error {
	if err == nil {
		return nil
	}
	return rootError{err, root}
}

// copying brings objects from a source into two stores.
type copying struct {
	from          source
	titles, blobs blob.Store
	lost          *losses
	// work is the bytes of the versions that it has copied or checked, and readBytes for each chunk.
	work atomic.Int64
}

func newCopying(from source, titles, blobs blob.Store) *copying {
	return &copying{from: from, titles: titles, blobs: blobs, lost: &losses{chunks: map[title.Hash]int{}}}
}

// copy takes the blobs first, since the origin soon deletes those of a replaced placement.
func (c *copying) copy(ctx context.Context, blobs, manifests []title.Hash) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiers)
	for _, digest := range blobs {
		group.Go(func() error {
			_, found, err := c.from.copyOne(ctx, digest, c.from.blob, c.blobs)
			if err == nil && !found {
				c.lost.addBlob(digest)
			}
			return failedAt(digest, err)
		})
	}
	for _, digest := range manifests {
		group.Go(func() error { return failedAt(digest, c.copyTitle(ctx, digest)) })
	}
	return group.Wait()
}

func (from source) copyOne(
	ctx context.Context, digest title.Hash, read func(context.Context, title.Hash) ([]byte, error), to blob.Store,
) (data []byte, found bool, err error) {
	sizes, err := to.Sizes(ctx, []title.Hash{digest}) // A bucket that has changed hands can read more than it can count on.
	if err != nil {
		return nil, false, err
	}
	if data, err := blob.ReadAll(to.Open(ctx, digest)); err == nil && sizes[0] != blob.Absent {
		return data, true, nil
	}
	data, err = read(ctx, digest)
	if from.lacks(err) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, fmt.Errorf("object %s: %w", digest, err)
	}
	return data, true, to.Put(ctx, []title.Object{{Hash: digest, Data: data}})
}

func (c *copying) copyTitle(ctx context.Context, digest title.Hash) error {
	from, to, lost := c.from, c.titles, c.lost
	encoded, found, err := from.copyOne(ctx, digest, from.manifest, to)
	if err != nil {
		return err
	}
	if !found {
		lost.addTitle(digest, 0)
		return nil
	}
	manifest, err := title.Decode(encoded)
	if err != nil {
		return err
	}
	for i := range manifest.Tracks {
		chunks := manifest.Tracks[i].Chunks
		c.work.Add(manifest.Tracks[i].Bytes() + readBytes*int64(len(chunks)))
		_, err := blob.Check(ctx, to, title.Hashes(chunks))
		if err != nil {
			return err
		}
		lacking, err := blob.Lacking(ctx, to, chunks)
		if err != nil {
			return err
		}
		for batch := range title.Batches(lacking) {
			copied, err := from.copyBatch(ctx, batch, to)
			if err != nil {
				return fmt.Errorf("%q: %w", manifest.Name, err)
			}
			if copied < len(batch) {
				lost.addTitle(digest, len(batch)-copied)
			}
		}
	}
	return nil
}

func (from source) copyBatch(ctx context.Context, batch []title.Chunk, to blob.Store) (copied int, err error) {
	var objects []title.Object
	var together map[title.Hash][]byte
	if from.batch != nil {
		together = from.batch(ctx, title.Hashes(batch))
	}
	for _, c := range batch {
		data, found := together[c.Hash]
		var err error
		if !found {
			data, err = from.chunk(ctx, c)
		}
		if err == nil {
			objects = append(objects, title.Object{Hash: c.Hash, Data: data})
		} else if !from.lacks(err) {
			return 0, fmt.Errorf("chunk %s: %w", c.Hash, err)
		}
	}
	return len(objects), to.Put(ctx, objects)
}
