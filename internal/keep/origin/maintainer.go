package origin

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// settleWait lets writes that are still on their way arrive, before the maintainer calls them missing.
	settleWait = 250 * time.Millisecond
	// healRetry is the time between attempts at what could not be healed or swept.
	healRetry = 3 * time.Second
	// blobGrace gathers the deletions of a whole rollout into few sweeps.
	blobGrace = time.Minute
)

// maintainer makes one of a node's stores hold what the catalogue names: it heals, sweeps and scrubs.
type maintainer struct {
	catalogue *catalogue.Catalogue
	config    *Config
	group     peer.Group
	hooks     *Hooks
	metrics   *metrics
	sideFiles sideFiles
	stores    *stores
	blobStore *blobStore
	manifests *manifestReader

	name  catalogue.Shelf
	shelf *replica.Shelf
	// leaves gives the further objects that a root names, or errPurged.
	leaves func(context.Context, title.Hash) ([]title.Chunk, error)
	// maySweep returns nil unless the catalogue lacks something that the store must keep.
	maySweep func(context.Context) error
	backend  backend
	sweeps   sweeps
	chores   chan func()
	// wanted hands mendFromCity what is lost, whenever that is idle.
	wanted chan []lostChunk

	shortfall atomic.Pointer[shortfall]
	// damageSeen is set from a sign of damage until the end of the next heal.
	damageSeen bool
}

// A backend is what differs between the maintainer of a disk and that of a bucket.
type backend interface {
	// follow takes in what has changed in the catalogue and the store.
	follow(ctx context.Context) error
	// look finds, at little cost, some losses that the scrub would only come to later.
	look(ctx context.Context) error
	// isWhole reports whether a root has been found whole since the node's start, and has lost nothing since.
	isWhole(root title.Hash) bool
	// wasWhole is isWhole as of the last follow. Damage that has been read since brings another.
	wasWhole(root title.Hash) bool
	// stillHas asks the store again for each copy that a root rests on.
	stillHas(ctx context.Context, root title.Hash) bool
	// foundWhole follows a heal, and doubt a scrub that has missed something.
	foundWhole(ctx context.Context, roots []title.Hash)
	doubt(root title.Hash)
	// voidCounts returns nil once no publish can rest on a copy that the store is known to have lost.
	voidCounts(ctx context.Context) error
	// sweep carries out a request. For the zero one, it only ends a sweep that was interrupted.
	sweep(ctx context.Context, request sweepRequest) error
	// release is the last call. The store outlives the backend, when a node starts anew within its process.
	release()
}

// keep heals and sweeps in turn, so that the one never brings back what the other has deleted.
func (m *maintainer) keep(ctx context.Context) {
	defer m.backend.release()
	defer func() { _ = m.maySweep(ctx) }() // It notes the last versions.
	m.sweeps.next = time.Now().Add(m.sweeps.grace)
	note := m.openLostNote(ctx)
	if disk, local := m.shelf.Store.(*blob.Disk); local {
		_ = disk.Surveyed(ctx) // Its failure ends the node.
	}
	for running := true; running; running = pause.For(ctx, settleWait) {
		note.recall(ctx)
		advanced := m.catalogue.Advanced()
		err := m.backend.follow(ctx) // The sweep and the heal each tell of a root that can't be read.
		m.sweepIfDue(ctx)
		if !errors.Is(err, errUnsurveyed) {
			m.heal(ctx)
			m.damageSeen = false
			note.save(ctx, m.lacks().lost)
		} else if ctx.Err() == nil {
			m.config.Log.Warn("can't check the titles yet", "error", err)
		}
		m.tellCity(ctx)
		select {
		case <-advanced:
		case <-m.shelf.Damaged:
			m.damageSeen = true
		case chore := <-m.chores:
			chore()
		case <-time.After(healRetry):
		case <-ctx.Done():
		}
	}
}

// betweenSweeps has the maintainer do something that needs the node's record of sweeps.
func (m *maintainer) betweenSweeps(ctx context.Context, do func() error) error {
	done := make(chan error, 1)
	select {
	case m.chores <- func() { done <- do() }:
		return <-done
	case <-ctx.Done():
		return ctx.Err()
	}
}

// unchecked picks the roots that are not known to be whole here, and have not been purged.
func (m *maintainer) unchecked(roots []title.Hash) []title.Hash {
	return slices.DeleteFunc(roots, func(root title.Hash) bool { return m.backend.isWhole(root) || m.blobStore.shelfOfBlob(root) == nil })
}

// whole reports whether the store has all that the catalogue names now, as far as the node has read. It gives the
// maintainer until ctx ends to get to the newest roots, or a node would never be whole during a release.
func (m *maintainer) whole(ctx context.Context) bool {
	if m.shelf.Hangs() || m.backend.voidCounts(ctx) != nil {
		return false
	}
	roots := m.catalogue.Roots(m.name)
	for len(m.unchecked(slices.Clone(roots))) > 0 {
		if m.lacks().objects() > 0 || !pause.For(ctx, settleWait/5) {
			return false
		}
	}
	return !m.shelf.Hangs() // That may have begun during the wait.
}

func setOf(hashes []title.Hash) map[title.Hash]bool {
	set := make(map[title.Hash]bool, len(hashes))
	for _, hash := range hashes {
		set[hash] = true
	}
	return set
}
