package origin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// settleWait lets writes that are still on their way arrive, before the keeper calls them missing.
	settleWait = 250 * time.Millisecond
	// healRetry is the time between attempts at what could not be healed or swept.
	healRetry = 3 * time.Second
	// blobGrace gathers the deletions of a whole rollout into few sweeps.
	blobGrace = time.Minute
)

// keeper makes one of a node's stores hold what the catalogue names: it heals, sweeps and scrubs.
type keeper struct {
	*service
	name  catalogue.Shelf
	shelf *replica.Shelf
	// leaves gives the further objects that a root names.
	leaves func(context.Context, title.Hash) ([]title.Chunk, error)
	// grace is the time between a request for a sweep and the sweep.
	grace time.Duration

	mu sync.Mutex
	// held has the roots that were found whole since the shelf's count of losses became heldAt.
	held      map[title.Hash]bool
	heldAt    int64
	shortfall atomic.Pointer[shortfall]
	// voidedAt is the disk's count of losses when earlier counts of its copies were last voided, or nil.
	voidedAt atomic.Pointer[int64]
	// damageSeen is set from a sign of damage until the end of the next heal.
	damageSeen bool
	// swept is the last request for a sweep that this keeper has carried out.
	swept int64
	// cityFailedAt is when access points last gave none of what is lost.
	cityFailedAt time.Time
	// sweepFailure is set while the sweep that is due has failed.
	sweepFailure atomic.Pointer[sweepFailure]
}

func (s *service) titleKeeper() *keeper {
	s.titles.Purges.Follow(func() int64 {
		request, _ := s.catalogue.SweepDue(catalogue.Titles, s.group.Self.Name)
		return request
	})
	return &keeper{service: s, name: catalogue.Titles, shelf: s.titles, held: map[title.Hash]bool{},
		leaves: func(ctx context.Context, manifest title.Hash) ([]title.Chunk, error) {
			c, err := s.contents(ctx, manifest)
			if err != nil {
				return nil, err
			}
			return chunksOf(c.tracks), nil
		}}
}

func (s *service) blobKeeper() *keeper {
	return &keeper{service: s, name: catalogue.Blobs, shelf: s.blobs, held: map[title.Hash]bool{}, grace: blobGrace,
		leaves: func(context.Context, title.Hash) ([]title.Chunk, error) { return nil, nil }}
}

// keep heals and sweeps in turn, so that the one never brings back what the other has deleted.
func (k *keeper) keep(ctx context.Context) {
	// The first listing comes at once, so that it seldom has an upload that began after the start.
	sweepAt := time.Now().Add(k.grace)
	for running := true; running; running = pause.For(ctx, settleWait) {
		advanced := k.catalogue.Advanced()
		if k.shelf.Purges.Overtook(k.swept) {
			k.swept = 0
		}
		if request, due := k.sweepDue(); !due {
			sweepAt = time.Now().Add(k.grace)
			k.sweepFailure.Store(nil)
		} else if time.Until(sweepAt) <= 0 || k.interrupted() {
			if err := k.sweep(ctx, request); err == nil {
				k.swept = request
			} else if ctx.Err() == nil {
				sweepAt = time.Now().Add(k.failedToSweep(err))
			}
		}
		k.forgetReplaced()
		k.heal(ctx)
		k.damageSeen = false
		k.mendFromCity(ctx)
		select {
		case <-advanced:
		case <-k.shelf.Damaged:
			k.damageSeen = true
		case <-time.After(healRetry):
		case <-ctx.Done():
		}
	}
}

// recheck has the next heal look again at the roots that are in doubt.
func (k *keeper) recheck(inDoubt func(title.Hash) bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	maps.DeleteFunc(k.held, func(root title.Hash, _ bool) bool { return inDoubt(root) })
}

// unchecked picks the roots that are not known to be whole here.
func (k *keeper) unchecked(roots []title.Hash) []title.Hash {
	k.mu.Lock()
	defer k.mu.Unlock()
	if losses := k.shelf.Losses(); losses != k.heldAt {
		clear(k.held)
		k.heldAt = losses
	}
	return slices.DeleteFunc(roots, func(root title.Hash) bool { return k.held[root] })
}

// hold notes roots as whole, unless a copy has been lost since the count of losses was taken, before they were looked at.
func (k *keeper) hold(roots []title.Hash, losses int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if losses != k.heldAt {
		return
	}
	for _, root := range roots {
		k.held[root] = true
	}
}

// voidCounts keeps publishes from resting on copies that this disk had before the node's start, or has lost since.
func (k *keeper) voidCounts(ctx context.Context) error {
	losses := k.shelf.DiskLosses()
	voided := k.voidedAt.Load()
	if k.config.S3 != nil || voided != nil && *voided == losses {
		return nil
	}
	err := k.catalogue.VoidCounts(ctx, k.name, k.group.Self.Name)
	if err == nil {
		k.voidedAt.Store(&losses)
	}
	return err
}

// whole reports whether the store has all that the catalogue names now, as far as its index knows. It gives the
// keeper until ctx ends to get to the newest roots, or a node would never be whole during a release.
func (k *keeper) whole(ctx context.Context) bool {
	if k.shelf.Hangs() || k.voidCounts(ctx) != nil {
		return false
	}
	roots := k.catalogue.Roots(k.name)
	for len(k.unchecked(slices.Clone(roots))) > 0 {
		if k.lacks().objects() > 0 || !pause.For(ctx, settleWait/5) {
			return false
		}
	}
	return !k.shelf.Hangs() // That may have begun during the wait.
}
