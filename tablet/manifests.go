package tablet

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/tablet/internal/edition"
)

// An access point that has lost the origin can relay a title only by its manifest, and asks for that of each title that
// is looked at. A full bus has 60 MB of them, which is more than a contact carries. So only the first few go on that
// word. Any other goes once a chunk has been refused for lack of it.

// unneededBytes of manifests may go in a contact before they are known to be needed. The first may be of any size.
const unneededBytes = 1 << 20

// A manifestLine has the manifests that are for one contact. They go one at a time, and take at most half of it.
type manifestLine struct {
	// wanted has the editions that a welcome has asked for, and sendings those that wait, are on their way, or have gone.
	wanted   map[*edition.Edition]bool
	sendings map[*edition.Edition]*sending
	waiting  []*sending
	// unneeded is the bytes that have gone, or wait, only because they were asked for.
	unneeded  int
	isRunning bool
}

type sending struct {
	edition *edition.Edition
	// due is that of the first chunk which needs it, or zero if it is awaited by a hello.
	due       time.Time
	isAwaited bool
	ended     chan struct{}
}

// awaitManifest answers a welcome that asks for the manifest. A long one goes on after ctx has ended. The caller doesn't hold the lock.
func (r *radio) awaitManifest(ctx context.Context, e *edition.Edition) {
	r.engine.mu.Lock()
	s := r.answerWish(e)
	r.engine.mu.Unlock()
	if s == nil {
		return
	}
	select {
	case <-s.ended:
	case <-ctx.Done():
	}
}

// answerWish gives nil if the manifest is not worth a wait.
func (r *radio) answerWish(e *edition.Edition) *sending {
	line, size := &r.manifests, len(e.Fullest().Encoded)
	if line.wanted == nil {
		line.wanted = map[*edition.Edition]bool{}
	}
	line.wanted[e] = true
	if s := line.sendings[e]; s != nil {
		select {
		case <-s.ended: // The access point has lost it again.
			delete(line.sendings, e)
		default:
			if s.isAwaited {
				return s
			}
			return nil
		}
	}
	if line.unneeded > 0 && line.unneeded+size > unneededBytes {
		return nil
	}
	line.unneeded += size
	return r.sendManifest(e, time.Time{})
}

// refusedFor takes the refusal of a chunk that is due at some time. The origin may have gone since the last look.
func (r *radio) refusedFor(e *edition.Edition, verdict bidding.Verdict, due time.Time) {
	if verdict == bidding.NoBackhaul || verdict == bidding.BackhaulBusy && r.manifests.wanted[e] {
		r.sendManifest(e, due)
	}
}

// sendManifest sends an edition once in a contact, unless the access point had no room for it.
func (r *radio) sendManifest(e *edition.Edition, due time.Time) *sending {
	line := &r.manifests
	s := line.sendings[e]
	if s == nil {
		if line.sendings == nil {
			line.sendings = map[*edition.Edition]*sending{}
		}
		s = &sending{edition: e, due: due, isAwaited: due.IsZero(), ended: make(chan struct{})}
		line.sendings[e], line.waiting = s, append(line.waiting, s)
	}
	if due.Before(s.due) {
		s.due = due
	}
	if len(line.waiting) > 0 && !line.isRunning {
		line.isRunning = true
		r.engine.spawn(r.sendManifests)
	}
	return s
}

// sendManifests runs without the lock, until none waits.
func (r *radio) sendManifests() {
	var rest time.Duration
	for s := r.nextManifest(); s != nil; s = r.nextManifest() {
		if !s.isAwaited {
			pause.For(r.Ctx, rest)
		}
		began := time.Now()
		err := r.putManifest(s.edition)
		rest = time.Since(began)
		if err != nil {
			slog.Debug("an access point did not take the manifest", "error", err)
		}
		r.engine.mu.Lock()
		if wire.Overloaded(err) {
			delete(r.manifests.sendings, s.edition)
		}
		close(s.ended)
		r.engine.mu.Unlock()
	}
}

// nextManifest gives the one that is needed soonest. It takes the lock.
func (r *radio) nextManifest() *sending {
	r.engine.mu.Lock()
	defer r.engine.mu.Unlock()
	line := &r.manifests
	line.isRunning = len(line.waiting) > 0
	if !line.isRunning {
		return nil
	}
	next := slices.MinFunc(line.waiting, func(a, b *sending) int { return a.due.Compare(b.due) })
	line.waiting = slices.DeleteFunc(line.waiting, func(s *sending) bool { return s == next })
	return next
}

func (r *radio) putManifest(e *edition.Edition) error {
	lookup := e.Pass()
	if lookup == nil || !e.IsWhole() || r.Ctx.Err() != nil {
		return nil
	}
	return r.Client.Manifest(r.Ctx, apapi.SignedManifest{Lookup: lookup, Manifest: e.Fullest().Encoded})
}
