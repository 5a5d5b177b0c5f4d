package origin

import (
	"context"
	"io"
	"time"

	"velmora.example/roadside.git/internal/pause"
)

// firstScrub keeps the scrubber out of a node's start, and is soon enough for a node that restarts often.
const firstScrub = time.Minute

// scrub reads every object again and again, so that damage is healed while good copies remain.
func (k *keeper) scrub(ctx context.Context) {
	for rest := min(firstScrub, k.config.ScrubPause); pause.For(ctx, rest); rest = k.config.ScrubPause {
		if err := k.scrubOnce(ctx); err != nil && ctx.Err() == nil {
			k.config.Log.Warn("can't finish scrubbing", "shelf", k.name, "error", err)
		}
	}
}

func (k *keeper) scrubOnce(ctx context.Context) error {
	var owed time.Duration
	for hash, err := range k.shelf.Store.List(ctx) {
		if err != nil {
			return err
		}
		reader, err := k.shelf.OpenHere(ctx, hash)
		if err != nil {
			continue // OpenHere has told the keeper, if it is damage.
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
	return nil
}
