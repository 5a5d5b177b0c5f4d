package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// bucketStep is the most objects that one node holds up at a time in a shared bucket.
	bucketStep = 2048
	// relieveAfter is how long a step must have lasted before another node asks whether its node has failed.
	relieveAfter = 2 * time.Second
	// mostSweepDoublings keeps the wait between failed sweeps to about two minutes.
	mostSweepDoublings   = 9
	lastingSweepFailures = 3
)

// interrupted reports whether this node's record still says that it is sweeping.
func (k *keeper) interrupted() bool {
	return slices.Contains(k.catalogue.Fence(k.name).Sweeping, k.group.Self.Name)
}

// sweepDue reports whether the latest request for a sweep is still to be carried out. A disk does that again after each
// start, whatever the catalogue records: it may have been put back, or have taken a write that the purge had overtaken.
func (k *keeper) sweepDue() (request int64, due bool) {
	if k.catalogue.KeepsStrays(k.name) {
		return 0, k.interrupted()
	}
	request, due = k.catalogue.SweepDue(k.name, k.group.Self.Name)
	return request, due || k.config.S3 == nil && request != k.swept
}

// sweepFailure is the last of a run of failed sweeps.
type sweepFailure struct {
	err   error
	times int
}

// failedToSweep gives the wait before the next attempt. It doubles, since each lists the whole store.
func (k *keeper) failedToSweep(err error) time.Duration {
	k.config.Log.Warn("can't sweep yet", "shelf", k.name, "error", err)
	failure := &sweepFailure{err: err, times: 1}
	if last := k.sweepFailure.Load(); last != nil {
		failure.times += last.times
	}
	k.sweepFailure.Store(failure)
	return settleWait << min(failure.times, mostSweepDoublings)
}

// sweepFault is nil unless sweeps have failed too often for a passing cause.
func (k *keeper) sweepFault() error {
	failure := k.sweepFailure.Load()
	if failure == nil || failure.times < lastingSweepFailures {
		return nil
	}
	return fmt.Errorf("%s can't delete what has been purged: %w", k.group.Self.Name, failure.err)
}

// sweep deletes the objects that the catalogue does not name. If it can't read a manifest, it
// deletes nothing more. The slow part comes first, while publishes may still count on this node.
func (k *keeper) sweep(ctx context.Context, request int64) error {
	hold := k.catalogue.Sweep(k.name, k.group.Self.Name)
	var unended error
	if hold.Busy {
		unended = k.endInterrupted(ctx, hold)
	}
	// A full bucket takes no record of retired keys until something has been deleted. Their fence stays meanwhile.
	stuck := unended != nil && (!errors.Is(unended, errNoWrites) || len(hold.Only) == 0)
	if stuck || k.catalogue.KeepsStrays(k.name) {
		return unended
	}
	garbage, spared := map[title.Hash]bool{}, map[title.Hash]bool{}
	for hash, err := range k.shelf.Store.List(ctx) {
		if err != nil {
			return err
		}
		garbage[hash] = true
	}
	if err := k.spare(ctx, garbage, spared); err != nil {
		return err
	}
	k.recheck(func(root title.Hash) bool { return !spared[root] })
	_, unrecorded := k.catalogue.SweepDue(k.name, k.group.Self.Name)
	if len(garbage) == 0 && !unrecorded { // Most starts find nothing, and hold up no publish.
		return nil
	}
	steps := [][]title.Hash{slices.Collect(maps.Keys(garbage))}
	if k.config.S3 != nil {
		steps = slices.Collect(slices.Chunk(steps[0], bucketStep))
	}
	var failure error
	for _, step := range steps {
		if unended != nil {
			step = slices.Concat(hold.Only, step)
		}
		err := k.sweepStep(ctx, hold, step, garbage, spared)
		if errors.Is(err, s3.ErrUnsettled) || errors.Is(err, catalogue.ErrRelieved) {
			return err // The fence stays until endInterrupted.
		}
		failure = cmp.Or(err, failure)
		if err != nil && !errors.Is(err, s3.ErrSomeLeft) {
			break
		}
		if unended == nil { // Only attempts that free nothing are spaced out.
			k.sweepFailure.Store(nil)
		}
	}
	if unended != nil {
		return errors.Join(cmp.Or(failure, unended), hold.Begin(ctx, hold.Only)) // The next attempt has the room.
	}
	if failure != nil {
		return errors.Join(failure, hold.End(ctx, 0))
	}
	return hold.End(ctx, request)
}

// endInterrupted lifts the fence of a step that did not end. A bucket may yet carry out its deletes,
// and its process may yet send more, so their keys are retired first.
func (k *keeper) endInterrupted(ctx context.Context, hold *catalogue.Sweep) error {
	bucket, shared := k.shelf.Store.(*s3.Store)
	if !shared {
		return hold.End(ctx, 0)
	}
	// A node that can't finish the step must leave the record still, so that another relieves it.
	err := k.lookAtBucket(ctx, k.lacksBucket() != nil)
	if err != nil {
		return err
	}
	garbage := map[title.Hash]bool{}
	for _, hash := range hold.Only {
		garbage[hash] = true
	}
	doomed, err := k.doom(ctx, bucket, hold, hold.Only, garbage, map[title.Hash]bool{})
	if err != nil {
		return err
	}
	err = bucket.Retire(ctx, doomed)
	if err != nil {
		return err
	}
	return hold.End(ctx, 0)
}

// sweepStep fences publishes off some of the garbage, and deletes what is still garbage then.
func (k *keeper) sweepStep(ctx context.Context, hold *catalogue.Sweep, step []title.Hash, garbage, spared map[title.Hash]bool) error {
	bucket, shared := k.shelf.Store.(*s3.Store)
	if shared {
		err := k.lookAtBucket(ctx, k.lacksBucket() != nil)
		if err != nil && !errors.Is(err, errNoWrites) {
			return err
		}
		doomed, err := k.doom(ctx, bucket, hold, step, garbage, spared)
		if err == nil {
			err = bucket.Destroy(ctx, doomed)
		}
		if err == nil {
			k.metrics.swept.Add(float64(len(doomed)))
		}
		return err
	}
	if err := hold.Begin(ctx, nil); err != nil {
		return err
	}
	if err := k.spare(ctx, garbage, spared); err != nil {
		return err
	}
	step = slices.Collect(maps.Keys(garbage))
	if err := k.shelf.Store.Delete(ctx, step); err != nil {
		return err
	}
	k.metrics.swept.Add(float64(len(step)))
	return nil
}

// doom raises a fence, and names the exact copies in a bucket that are garbage behind it. Whoever takes the
// fence over retires those before lifting it, so they may be destroyed at any later time. The caller has just looked at the bucket.
func (k *keeper) doom(
	ctx context.Context, bucket *s3.Store, hold *catalogue.Sweep, step []title.Hash, garbage, spared map[title.Hash]bool,
) ([]s3.Copy, error) {
	err := hold.Begin(ctx, step)
	if err != nil {
		return nil, err
	}
	err = k.spare(ctx, garbage, spared)
	if err != nil {
		return nil, err
	}
	doomed, err := bucket.Copies(ctx, slices.DeleteFunc(slices.Clone(step), func(hash title.Hash) bool { return !garbage[hash] }))
	if err != nil {
		return nil, err
	}
	_, err = k.checkBucket(ctx) // They may be a successor's.
	if err != nil {
		return nil, err
	}
	return doomed, hold.Confirm(ctx)
}

// relieveSweepers lifts the fences of nodes that have failed in the middle of a step in the bucket,
// until ctx ends. To take a node for failed that isn't only costs it the step.
func (k *keeper) relieveSweepers(ctx context.Context) {
	seen := map[string]int64{}
	for pause.For(ctx, relieveAfter) {
		for _, node := range k.catalogue.Fence(k.name).Sweeping {
			hold := k.catalogue.Sweep(k.name, node)
			stuck := hold.Busy && hold.Revision == seen[node]
			seen[node] = hold.Revision
			if !stuck || node == k.group.Self.Name || k.Ready(ctx) != nil || k.works(ctx, node) {
				continue
			}
			err := k.endInterrupted(ctx, hold)
			if err != nil && ctx.Err() == nil {
				k.config.Log.Warn("can't end another node's sweep", "shelf", k.name, "of", node, "error", err)
			}
		}
	}
}

// works reports whether a node is one of the cluster's, and has no problem.
func (k *keeper) works(ctx context.Context, name string) bool {
	for i, node := range k.group.All {
		if node.Name == name {
			return k.Nodes(ctx)[i].Problem == ""
		}
	}
	return false
}

// spare takes out of garbage all that the roots name, and notes the roots that it has been through.
func (k *keeper) spare(ctx context.Context, garbage, spared map[title.Hash]bool) error {
	for _, root := range k.catalogue.Roots(k.name) {
		if spared[root] {
			continue
		}
		leaves, err := k.leaves(ctx, root)
		if err != nil {
			return err
		}
		spared[root] = true
		delete(garbage, root)
		for _, leaf := range leaves {
			delete(garbage, leaf.Hash)
		}
	}
	return nil
}
