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
func (m *maintainer) scrub(ctx context.Context) {
	for rest := min(firstScrub, m.config.ScrubPause); pause.For(ctx, rest); rest = m.config.ScrubPause {
		if err := errors.Join(m.scrubOnce(ctx), m.recount(ctx)); err != nil && ctx.Err() == nil {
			m.config.Log.Warn("can't finish scrubbing", "shelf", m.name, "error", err)
		}
	}
}

// scrubOnce goes on from where the node last got to, until it is through.
func (m *maintainer) scrubOnce(ctx context.Context) error {
	path := filepath.Join(m.config.Dir, scrubPrefix+string(m.name))
	after := m.sideFiles.read(ctx, path) // With none, it begins.
	pace := rate.NewLimiter(m.scrubRate(), title.MaxObjectBytes)
	pace.AllowN(time.Now(), pace.Burst()) // It begins with nothing in hand.
	var readers errgroup.Group
	readers.SetLimit(scrubbers)
	noted := time.Now()
	for page, err := range m.shelf.Store.Pages(ctx, string(after)) {
		if err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err(), readers.Wait())
		}
		for i := range page.Hashes {
			readers.Go(func() error { return m.scrubCopy(ctx, page, i, pace) })
		}
		if time.Since(noted) < min(noteEvery, m.config.ScrubPause) {
			continue
		}
		_ = readers.Wait() // The group keeps its first failure for the end.
		if ctx.Err() == nil {
			_ = m.sideFiles.write(path, []byte(page.End)) // Failing that, a restart repeats some.
		}
		noted = time.Now()
	}
	err := readers.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.Join(err, m.sideFiles.remove(path))
}

// scrubRate is the one that was asked for, or else enough to read all the titles in ScrubWithin.
func (m *maintainer) scrubRate() rate.Limit {
	var bytes int64
	titles, _ := m.catalogue.Library.Titles()
	for _, entry := range titles {
		bytes += entry.Bytes + int64(entry.Chunks)*scrubReadBytes
	}
	versionsPerTitle := float64(len(m.catalogue.Roots(catalogue.Titles))) / float64(max(len(titles), 1))
	needed := float64(bytes) * versionsPerTitle / ScrubWithin.Seconds()
	return rate.Limit(cmp.Or(m.config.ScrubBytesPerSecond, max(leastScrubRate, needed)))
}

func (m *maintainer) scrubCopy(ctx context.Context, page blob.Page, index int, pace *rate.Limiter) error {
	reader, err := page.OpenCopy(ctx, index)
	switch {
	case errors.Is(err, title.ErrWrongBytes):
		m.shelf.TellDamage(err)
		return nil
	case errors.Is(err, blob.ErrNotFound): // The recount finds what is gone.
		return nil
	case err != nil:
		return err
	}
	size, _ := reader.Seek(0, io.SeekEnd) // It can't fail.
	reader.Close()
	m.metrics.scrubbed.Add(float64(size))
	return pace.WaitN(ctx, min(int(size)+scrubReadBytes, pace.Burst()))
}

// recount asks the store again for all that the catalogue names, since a listing leaves out what has vanished.
// A root that can't be shown to be whole goes back to the healer.
func (m *maintainer) recount(ctx context.Context) error {
	for _, root := range m.catalogue.Roots(m.name) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !m.backend.stillHas(ctx, root) {
			m.backend.doubt(root)
		}
	}
	return nil
}

// watchPacks finds the packs that have gone long before the scrubber would.
func (m *maintainer) watchPacks(ctx context.Context) {
	for rest := listEvery; pause.For(ctx, rest); {
		began := time.Now()
		if err := m.backend.look(ctx); err != nil && ctx.Err() == nil {
			m.config.Log.Warn("can't list the packs", "shelf", m.name, "error", err)
		}
		rest = max(listEvery, listShare*time.Since(began))
	}
}
