package origin

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

// ScrubWithin is how long a scrub takes at most, unless it is given a rate. A title of the real catalogue lives five days.
const ScrubWithin = 72 * time.Hour

const (
	leastScrubRate = 50e6
	// scrubReadBytes is what a read counts for beside its bytes, so that small objects don't keep a core busy.
	scrubReadBytes = 64 << 10
	// scrubbers read at once, which a bucket needs for 200 MB/s.
	scrubbers = 8
	// scrubPrefix and a shelf name the file that says how far its scrub has got. It is written every noteEvery.
	scrubPrefix = "scrub."
	noteEvery   = time.Minute
	// firstScrub keeps the scrubber out of a node's start, and is soon enough for a node that restarts often.
	firstScrub = time.Minute
	// The packs are listed every listEvery, or as much less often as keeps that to one part in listShare of the time.
	listEvery = 10 * time.Second
	listShare = 20
)

// scrub reads every copy again and again, so that damage is healed while good copies remain.
func (k *keeper) scrub(ctx context.Context) {
	for rest := min(firstScrub, k.config.ScrubPause); pause.For(ctx, rest); rest = k.config.ScrubPause {
		if err := errors.Join(k.scrubOnce(ctx), k.recount(ctx)); err != nil && ctx.Err() == nil {
			k.config.Log.Warn("can't finish scrubbing", "shelf", k.name, "error", err)
		}
	}
}

// scrubOnce goes on from where the node last got to, until it is through.
func (k *keeper) scrubOnce(ctx context.Context) error {
	path := filepath.Join(k.config.Dir, scrubPrefix+string(k.name))
	after := k.sideFiles.read(ctx, path) // With none, it begins.
	pace := rate.NewLimiter(k.scrubRate(), title.MaxObjectBytes)
	pace.AllowN(time.Now(), pace.Burst()) // It begins with nothing in hand.
	var readers errgroup.Group
	readers.SetLimit(scrubbers)
	noted := time.Now()
	for page, err := range k.shelf.Store.Pages(ctx, string(after)) {
		if err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err(), readers.Wait())
		}
		for i := range page.Hashes {
			readers.Go(func() error { return k.scrubCopy(ctx, page, i, pace) })
		}
		if time.Since(noted) < min(noteEvery, k.config.ScrubPause) {
			continue
		}
		_ = readers.Wait() // The group keeps its first failure for the end.
		if ctx.Err() == nil {
			_ = k.sideFiles.write(path, []byte(page.End)) // Failing that, a restart repeats some.
		}
		noted = time.Now()
	}
	err := readers.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.Join(err, k.sideFiles.remove(path))
}

// scrubRate is the one that was asked for, or else enough to read all the titles in ScrubWithin.
func (k *keeper) scrubRate() rate.Limit {
	var bytes int64
	titles, _ := k.catalogue.Titles()
	for _, entry := range titles {
		bytes += entry.Bytes + int64(entry.Chunks)*scrubReadBytes
	}
	versionsPerTitle := float64(len(k.catalogue.Roots(catalogue.Titles))) / float64(max(len(titles), 1))
	needed := float64(bytes) * versionsPerTitle / ScrubWithin.Seconds()
	return rate.Limit(cmp.Or(k.config.ScrubBytesPerSecond, max(leastScrubRate, needed)))
}

func (k *keeper) scrubCopy(ctx context.Context, page blob.Page, index int, pace *rate.Limiter) error {
	reader, err := page.OpenCopy(ctx, index)
	switch {
	case errors.Is(err, title.ErrWrongBytes):
		k.shelf.TellDamage(err)
		return nil
	case errors.Is(err, blob.ErrNotFound): // The recount finds what is gone.
		return nil
	case err != nil:
		return err
	}
	size, _ := reader.Seek(0, io.SeekEnd) // It can't fail.
	reader.Close()
	k.metrics.scrubbed.Add(float64(size))
	return pace.WaitN(ctx, min(int(size)+scrubReadBytes, pace.Burst()))
}

// recount asks the store again for all that the catalogue names, since a listing leaves out what has vanished.
// A root that can't be shown to be whole goes back to the healer.
func (k *keeper) recount(ctx context.Context) error {
	for _, root := range k.catalogue.Roots(k.name) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !k.custodian.stillHas(ctx, root) {
			k.custodian.doubt(root)
		}
	}
	return nil
}

// watchPacks finds the packs that have gone long before the scrubber would.
func (k *keeper) watchPacks(ctx context.Context) {
	for rest := listEvery; pause.For(ctx, rest); {
		began := time.Now()
		if err := k.custodian.look(ctx); err != nil && ctx.Err() == nil {
			k.config.Log.Warn("can't list the packs", "shelf", k.name, "error", err)
		}
		rest = max(listEvery, listShare*time.Since(began))
	}
}
