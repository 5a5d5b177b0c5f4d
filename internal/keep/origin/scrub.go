package origin

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// firstScrub keeps the scrubber out of a node's start, and is soon enough for a node that restarts often.
	firstScrub = time.Minute
	// The packs are listed every listEvery, or as much less often as keeps that to one part in listShare of the time.
	listEvery = 10 * time.Second
	listShare = 20
)

// scrub reads every object again and again, so that damage is healed while good copies remain.
func (k *keeper) scrub(ctx context.Context) {
	for rest := min(firstScrub, k.config.ScrubPause); pause.For(ctx, rest); rest = k.config.ScrubPause {
		if err := errors.Join(k.scrubOnce(ctx), k.recount(ctx)); err != nil && ctx.Err() == nil {
			k.config.Log.Warn("can't finish scrubbing", "shelf", k.name, "error", err)
		}
	}
}

func (k *keeper) scrubOnce(ctx context.Context) (failure error) {
	var owed time.Duration
	for hash, err := range k.shelf.Store.List(ctx) {
		if err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		reader, err := k.shelf.OpenHere(ctx, hash)
		if errors.Is(err, title.ErrWrongBytes) || errors.Is(err, blob.ErrNotFound) {
			continue // OpenHere has told the keeper of damage, and recount finds what is gone.
		} else if err != nil {
			failure = err
			continue
		}
		size, _ := reader.Seek(0, io.SeekEnd) // It can't fail.
		reader.Close()
		k.metrics.scrubbed.Add(float64(size))
		if owed += time.Duration(float64(size) / k.config.ScrubBytesPerSecond * float64(time.Second)); owed > 10*time.Millisecond {
			if !pause.For(ctx, owed) {
				return ctx.Err()
			}
			owed = 0
		}
	}
	return failure
}

// recount asks the store again for all that the catalogue names, since a listing leaves out what has vanished.
// A root that can't be shown to be whole goes back to the healer.
func (k *keeper) recount(ctx context.Context) error {
	for _, root := range k.catalogue.Roots(k.name) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !k.holds(ctx, root) {
			k.recheck(func(other title.Hash) bool { return other == root })
		}
	}
	return nil
}

func (k *keeper) holds(ctx context.Context, root title.Hash) bool {
	leaves, err := k.leaves(ctx, root)
	if err != nil {
		return false
	}
	lacking, err := blob.Lacking(ctx, k.shelf.Store, append([]title.Chunk{{Hash: root}}, leaves...))
	return err == nil && len(lacking) == 0
}

// watchPacks finds the packs that have gone long before the scrubber would.
func (k *keeper) watchPacks(ctx context.Context) {
	for rest := listEvery; pause.For(ctx, rest); {
		began := time.Now()
		if err := k.shelf.CheckPresent(ctx); err != nil && ctx.Err() == nil {
			k.config.Log.Warn("can't list the packs", "shelf", k.name, "error", err)
		}
		rest = max(listEvery, listShare*time.Since(began))
	}
}
