package backup

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// copiers is how many titles are copied at once.
const copiers = 8

// source reads checked objects.
type source struct {
	chunk          func(context.Context, title.Chunk) ([]byte, error)
	manifest, blob func(context.Context, title.Hash) ([]byte, error)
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

// copyAll takes the blobs first, since the origin soon deletes those of a replaced placement.
func (from source) copyAll(ctx context.Context, snapshot originapi.Snapshot, titles, blobs blob.Store) (*losses, error) {
	lost := &losses{chunks: map[title.Hash]int{}}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiers)
	for _, digest := range snapshot.Blobs {
		group.Go(func() error {
			_, found, err := from.copyOne(ctx, digest, from.blob, blobs)
			if err == nil && !found {
				lost.addBlob(digest)
			}
			return failedAt(digest, err)
		})
	}
	for _, digest := range snapshot.Manifests {
		group.Go(func() error { return failedAt(digest, from.copyTitle(ctx, digest, titles, lost)) })
	}
	return lost, group.Wait()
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

func (from source) copyTitle(ctx context.Context, digest title.Hash, to blob.Store, lost *losses) error {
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
	for _, c := range batch {
		data, err := from.chunk(ctx, c)
		if err == nil {
			objects = append(objects, title.Object{Hash: c.Hash, Data: data})
		} else if !from.lacks(err) {
			return 0, fmt.Errorf("chunk %s: %w", c.Hash, err)
		}
	}
	return len(objects), to.Put(ctx, objects)
}
