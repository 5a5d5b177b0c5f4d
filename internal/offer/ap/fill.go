package ap

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/offer/store"
)

const (
	// fillPoll is how often the holder is asked again while it lacks copies but gives no fill.
	fillPoll = 100 * time.Millisecond
	// mostLongFills keep 100 Mbps busy at a round trip of 250 ms.
	mostLongFills = 16
	// fillTrips pass before a fill's first byte: one for its hash, one for the request, and one to spare.
	fillTrips = 3
	// Fills that leave idleShare of their budget unused have slow sources, and another begins. If they use less than that,
	// the sources are at fault and about to be left, and another fill might only wait for the same.
	idleShare = 0.1
)

var errUnknownTrack = errors.New("the origin lacks the track")

// fillsAhead decides how many fills run. Over a long round trip, the next must begin while the others still keep the link busy.
type fillsAhead struct {
	// bytes is what the running ones have yet to bring, and brought what has come since lookedAt.
	bytes, brought atomic.Int64
	// unused is the budget's at lookedAt.
	unused   float64
	lookedAt time.Time
}

// wantsMore reports whether to begin another fill beside so many.
func (a *fillsAhead) wantsMore(running int, b *backhaul) bool {
	if running < duty.MostFills {
		return true
	}
	if running >= mostLongFills || b.path.queued() { // The link is full, and each further sender would add to its queue.
		return false
	}
	pace, unused := b.fills.totals()
	trip := b.path.trip()
	lead := fillTrips*trip + rampSeconds(pace, trip)
	if float64(a.bytes.Load()) < pace*lead {
		return true
	}
	since := time.Since(a.lookedAt).Seconds()
	if since < max(lead/2, serve.SampleTime) {
		return false
	}
	enough, brought := idleShare*pace*since, float64(a.brought.Swap(0))
	idles := unused-a.unused > enough
	a.unused, a.lookedAt = unused, time.Now()
	return idles && brought > enough
}

// begin counts a fill of about the given size in. The caller reports its progress, and then its end.
func (a *fillsAhead) begin(size int64) (progress func(int), end func()) {
	a.bytes.Add(size)
	take := func(bytes int64) {
		bytes = min(bytes, size)
		size -= bytes
		a.bytes.Add(-bytes)
	}
	progress = func(bytes int) {
		a.brought.Add(int64(bytes))
		take(int64(bytes))
	}
	return progress, func() { take(size) }
}

// A filler fetches the copies that the holder lacks.
type filler struct {
	*core
	upstream   *upstream
	downloader *downloader
	health     *diskHealth

	// The core's lock guards the rest.
	filling  int
	unsynced []holder.Fill
	claims   [serve.UrgentFill + 1]int
	incoming int64
}

// fill runs the holder's fills, a few at a time.
func (fl *filler) fill(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	var ahead fillsAhead
	for {
		fl.mu.Lock()
		for ahead.wantsMore(fl.filling, fl.backhaul) && fl.backhaul.up() && fl.health.diskFault() == nil {
			f, ok := fl.holder.NextFill(fl.now())
			if !ok {
				if fl.filling == 0 && len(fl.unsynced) > 0 {
					fl.saverDue.raise()
				}
				break
			}
			if fl.cfg.Preloading != nil && fl.cfg.Preloading() {
				f.From = duty.Origin
			}
			fl.filling++
			progress, end := ahead.begin(f.Bytes)
			running.Go(func() {
				err := fl.fetchFill(ctx, f, progress)
				end()
				fl.endFill(f, err)
			})
		}
		wait := pause.Chore(time.Second)
		if r := fl.holder.Report(0); r.ActiveMissing > 0 || r.PendingMissing > 0 || r.Ahead != (placement.Digest{}) {
			wait = fillPoll
		}
		fl.mu.Unlock()
		if !fl.fillDue.waitAtMost(ctx, wait) {
			return
		}
	}
}

func (fl *filler) fetchFill(ctx context.Context, f holder.Fill, progress func(int)) error {
	if fl.store.Kind(f.ID) != store.Absent {
		if fl.store.Keep(f.ID) {
			return nil
		}
		fl.health.lost(f.ID, nil)
	}
	c, err := fl.upstream.describeAlone(ctx, f.ID)
	if wire.Status(err) == http.StatusNotFound {
		return fmt.Errorf("%w: %w", errUnknownTrack, err)
	}
	if err != nil {
		return err
	}
	if fl.store.Link(c) { // An earlier version of its title has the same bytes here.
		return nil
	}
	class := serve.BulkFill
	if f.Urgent {
		class = serve.UrgentFill
	}
	defer fl.claimBackhaul(class, int64(c.Size))()
	return fl.downloader.download(ctx, &download{chunk: c, kind: store.Written, from: f.From, progress: func(bytes int) {
		progress(bytes)
		fl.upstream.withAgent(func(a *agent.Agent) { a.Filled(bytes) })
	}})
}

// claimBackhaul tells the scheduler that a transfer waits for the fills' budget, and has it make room
// on the disk. Its result takes the claim back.
func (fl *filler) claimBackhaul(class serve.FillClass, room int64) (release func()) {
	change := func(sign int) {
		fl.update(func() {
			fl.claims[class] += sign
			fl.incoming += int64(sign) * room
			top := serve.UrgentFill
			for top > serve.NoFill && fl.claims[top] == 0 {
				top--
			}
			fl.scheduler.SetFill(top)
		})
	}
	change(+1)
	return func() { change(-1) }
}

func (fl *filler) endFill(f holder.Fill, err error) {
	fl.update(func() {
		fl.recount(f.ID)
		fl.filling--
		if err != nil {
			fl.failFill(f, err)
			return
		}
		fl.unsynced = append(fl.unsynced, f)
	})
	fl.fillDue.raise()
}

// failFill tells the holder why a fill failed. The caller holds the lock.
func (fl *filler) failFill(f holder.Fill, err error) {
	fl.log.Debug("a fill failed", "chunk", f.ID, "peer", f.From, "error", err)
	if errors.Is(err, errUnknownTrack) {
		fl.holder.Unknown(fl.now(), f)
		return
	}
	fl.holder.Failed(fl.now(), f)
	switch {
	case errors.Is(err, store.ErrNoRoom):
		fl.holder.Cramped(f)
		fl.saverDue.raise()
	case f.From == duty.Origin && wire.Status(err) != 0:
		fl.holder.Denied()
	}
}

// settleFill tells the holder what became of a written chunk, unless it still waits for a sync.
func (fl *filler) settleFill(f holder.Fill) bool {
	switch fl.store.Kind(f.ID) {
	case store.Written:
		return false
	case store.Copy:
		fl.holder.Stored(f)
	case store.Absent, store.Spare:
		fl.holder.Failed(fl.now(), f)
		fl.recount(f.ID)
	}
	return true
}

// spareRoom is what placed and incoming copies leave of the quota, or of a disk that is full. Chunks that are gone count until their space is back.
// A failing disk has none, so that relays are refused at once.
func (fl *filler) spareRoom() int64 {
	if fl.health.diskFault() != nil {
		return 0
	}
	usage := fl.store.Usage()
	room := usage.Quota
	if time.Now().Before(fl.health.fullUntil) {
		room = fl.health.fullAt
	}
	return room - usage.Copies - usage.Deleted - usage.Lingering - fl.incoming
}
