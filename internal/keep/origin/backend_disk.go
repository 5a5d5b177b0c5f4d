package origin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// holdersAtOnce roots have their slots read together: enough to keep a disk busy, and not all the cores.
	holdersAtOnce = 4
	// An upload that no title has named is swept once no other has come for uploadsQuiet, or it is uploadLife old.
	// Longer ones would keep abandoned uploads longer, and shorter ones would have slow publishers send theirs again.
	uploadsQuiet = 5 * time.Second
	uploadLife   = time.Hour
)

// errUploading means that a sweep has deleted all but some uploads, which a publish may be about to name.
var errUploading = errors.New("uploads are under way")

// diskBackend has a blob.Hold for each root, and sweeps what none has.
//
// No publish waits for a sweep, or is refused by one. Each step first stops counting its copies. If a publish may
// have counted one earlier, the node then voids such counts, so that publish has either committed or will count again.
// Only then does it read the catalogue, hold the new roots, and erase the rest. A node that stops forgets the step.
type diskBackend struct {
	catalogue *catalogue.Catalogue
	group     peer.Group
	leaves    func(context.Context, title.Hash) ([]title.Chunk, error)
	metrics   *metrics
	name      catalogue.Shelf
	shelf     *replica.Shelf
	sweeps    *sweeps

	disk *blob.Disk

	mu    sync.Mutex
	holds map[title.Hash]*blob.Hold
	// voided is the last period whose counts have been voided, and lossesThen the disk's count of losses before its end.
	voided     blob.Period
	lossesThen int64
}

func (c *diskBackend) holdOf(root title.Hash) *blob.Hold {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.holds[root]
}

func (c *diskBackend) isWhole(root title.Hash) bool {
	hold := c.holdOf(root)
	return hold != nil && hold.Whole()
}

func (c *diskBackend) wasWhole(root title.Hash) bool { return c.isWhole(root) }

// follow returns nil once each root that was in the catalogue has a hold that was not stale, and no other has any.
func (c *diskBackend) follow(ctx context.Context) error {
	roots := c.catalogue.Roots(c.name)
	c.releaseAllBut(roots)
	return c.holdAnew(ctx, slices.DeleteFunc(roots, func(root title.Hash) bool {
		hold := c.holdOf(root)
		return hold != nil && !hold.Stale()
	}))
}

func (c *diskBackend) releaseAllBut(roots []title.Hash) {
	named := setOf(roots)
	c.mu.Lock()
	defer c.mu.Unlock()
	for root, hold := range c.holds {
		if !named[root] {
			hold.Release()
			delete(c.holds, root)
		}
	}
}

// holdAnew goes on past a root that can't be read.
func (c *diskBackend) holdAnew(ctx context.Context, roots []title.Hash) error {
	err := c.disk.Surveyed(ctx)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(holdersAtOnce)
	for _, root := range roots {
		group.Go(func() error { return c.hold(ctx, root) })
	}
	return group.Wait()
}

func (c *diskBackend) hold(ctx context.Context, root title.Hash) error {
	leaves, err := c.leaves(ctx, root)
	if errors.Is(err, errPurged) {
		return nil
	} else if err != nil {
		return err
	}
	hold, err := c.disk.Hold(ctx, append(title.Hashes(leaves), root))
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if earlier := c.holds[root]; earlier != nil {
		earlier.Release()
	}
	c.holds[root] = hold
	return nil
}

func (c *diskBackend) foundWhole(ctx context.Context, roots []title.Hash) {
	_ = c.holdAnew(ctx, roots) // The next heal tries again.
}

func (c *diskBackend) stillHas(ctx context.Context, root title.Hash) bool {
	leaves, err := c.leaves(ctx, root)
	if err != nil {
		return false
	}
	lacking, err := blob.Lacking(ctx, c.disk, append([]title.Chunk{{Hash: root}}, leaves...))
	return err == nil && len(lacking) == 0
}

func (c *diskBackend) look(ctx context.Context) error { return c.shelf.CheckPresent(ctx) }

func (c *diskBackend) release() { c.releaseAllBut(nil) }

// doubt has nothing to do: whatever found a copy missing has made its holds stale.
func (c *diskBackend) doubt(title.Hash) {}

// voidCounts keeps publishes from resting on copies that this disk had before the node's start, or has lost since.
func (c *diskBackend) voidCounts(ctx context.Context) error {
	c.mu.Lock()
	isDone := c.voided > 0 && c.lossesThen == c.disk.Losses()
	c.mu.Unlock()
	if isDone {
		return nil
	}
	return c.void(ctx)
}

func (c *diskBackend) void(ctx context.Context) error {
	losses, period := c.disk.Losses(), c.disk.EndPeriod()
	err := c.catalogue.Shelves.VoidCounts(ctx, c.name, c.group.Self.Name)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.voided, c.lossesThen = max(c.voided, period), max(c.lossesThen, losses)
	return nil
}

func (c *diskBackend) sweep(ctx context.Context, request sweepRequest) error {
	record := c.catalogue.Shelves.Sweep(c.name, c.group.Self.Name)
	if record.Busy { // Release 04da27c fenced the whole disk.
		err := record.End(ctx, 0)
		if err != nil {
			return err
		}
	}
	if request.revision == 0 {
		return nil
	}
	// A root that can't be read has no hold, so each attempt would stop counting its chunks, and fail the publish that mends it.
	if c.sweeps.failure.Load() != nil {
		err := c.follow(ctx)
		if err != nil {
			return err
		}
	}
	c.releaseAllBut(c.catalogue.Roots(c.name)) // The request may be later than the last follow.
	err := c.eraseGarbage(ctx, request.at)
	_, unrecorded := c.catalogue.Shelves.SweepDue(c.name, c.group.Self.Name)
	if err != nil || !unrecorded {
		return err
	}
	return record.End(ctx, request.revision)
}

// eraseGarbage leaves alone the uploads that came after a time.
func (c *diskBackend) eraseGarbage(ctx context.Context, askedAt time.Time) error {
	var failure, postponed error
	uploading := time.Since(c.disk.LastWrite()) < uploadsQuiet
	spare := func(written time.Time) bool {
		mayBeInUse := uploading && time.Since(written) < uploadLife
		if mayBeInUse && written.Before(askedAt) {
			postponed = errUploading
		}
		return mayBeInUse || !written.Before(askedAt)
	}
	for step, err := range c.disk.Garbage(ctx, spare) {
		if err == nil {
			err = c.fence(ctx, step)
		}
		if err != nil {
			return err
		}
		erased, err := step.Erase()
		c.metrics.swept.Add(float64(erased))
		failure = cmp.Or(failure, err)
	}
	return cmp.Or(failure, c.disk.Delete(ctx, nil), postponed) // That deletes what earlier sweeps could not.
}

// fence returns nil once every root that can rest on a step's copies is held.
func (c *diskBackend) fence(ctx context.Context, step *blob.Step) error {
	c.mu.Lock()
	mayBeCounted := step.Counted > c.voided
	c.mu.Unlock()
	catchUp := c.catalogue.Sync
	if mayBeCounted {
		catchUp = c.void
	}
	err := catchUp(ctx)
	if err != nil {
		return err
	}
	return c.follow(ctx)
}
