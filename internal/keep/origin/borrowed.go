package origin

import (
	"context"
	"io"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/keep/origin/upstream"
	"velmora.example/roadside.git/internal/media/title"
)

// readBorrowed is read on a node that only serves. Only a hit takes a turn, so none waits for a voting node.
func (g *gates) readBorrowed(ctx context.Context, shelf *replica.Shelf, store *upstream.Store, hash title.Hash) (io.ReadSeekCloser, error) {
	kept, err := g.readCached(ctx, store, hash)
	if kept != nil || err != nil {
		return kept, err
	}
	data, isJoined, err := store.Misses.Await(ctx, store.Shelf+"/"+hash.String(), func(ctx context.Context) ([]byte, error) {
		reader, err := shelf.OpenHere(ctx, hash)
		if err != nil && !wire.Overloaded(err) { // A voting node gives its own copies even with no catalogue.
			reader, err = shelf.OpenElsewhere(ctx, hash, err)
		}
		return blob.ReadAll(reader, err)
	})
	if err != nil {
		return nil, err
	}
	if isJoined { // Bytes in memory count against the node's room once for each caller, and a crowd would fill it.
		kept, _ = g.readCached(ctx, store, hash)
	}
	if kept != nil {
		return kept, nil
	}
	return blob.InMemory(data), nil
}

// readCached gives nil and no error for a miss.
func (g *gates) readCached(ctx context.Context, store *upstream.Store, hash title.Hash) (kept io.ReadSeekCloser, err error) {
	if !store.Has(hash) {
		return kept, nil
	}
	leave, err := g.reads.EnterToFinish(ctx)
	if err != nil {
		return nil, err
	}
	defer leave()
	return store.OpenCached(hash), nil
}
