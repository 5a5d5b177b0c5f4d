package origin

import (
	"cmp"
	"context"
	"errors"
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
)

// sweep lists the bucket first, which holds up no publish, and then deletes in fenced steps.
func (c *bucketBackend) sweep(ctx context.Context, request sweepRequest) error {
	hold := c.catalogue.Shelves.Sweep(c.name, c.group.Self.Name)
	var unended error
	if hold.Busy {
		unended = c.endInterrupted(ctx, hold)
	}
	// A full bucket takes no record of retired keys until something has been deleted. Their fence stays meanwhile.
	stuck := unended != nil && (!errors.Is(unended, errNoWrites) || len(hold.Only) == 0)
	if stuck || c.catalogue.Shelves.KeepsStrays(c.name) {
		return unended
	}
	if request == c.postponed && !hold.Busy && time.Now().Before(c.resumeAt) {
		return errUploading
	}
	began := time.Now()
	g, uploads, err := c.listGarbage(ctx)
	if err != nil {
		return err
	}
	if g.leaving != nil && g.leaving.Unread != nil {
		return errors.Join(g.leaving.Unread, c.sweepInSteps(ctx, hold, g, 0, unended))
	}
	if uploads == 0 {
		return c.sweepInSteps(ctx, hold, g, request.revision, unended)
	}
	resumeAt := time.Now().Add(max(healRetry, time.Since(began)))
	err = c.sweepInSteps(ctx, hold, g, 0, unended)
	if err != nil {
		return err
	}
	c.postponed, c.resumeAt = request, resumeAt
	return errUploading
}

// listGarbage gives all that no root names. It leaves out, and counts, the uploads that a publish may be about to name.
func (c *bucketBackend) listGarbage(ctx context.Context) (g *garbage, uploads int, err error) {
	g = c.newGarbage()
	var recent []title.Hash
	uploading, began := false, time.Now()
	err = c.bucket.Walk(ctx, func(e s3.Entry) {
		g.names[e.Name] = true
		mayBeUpload := c.name == catalogue.Titles && !e.IsPack() && e.Written.After(c.purgedUpTo)
		if age := began.Sub(e.Written); mayBeUpload && age < uploadLife {
			recent, uploading = append(recent, e.Name), uploading || age < uploadsQuiet
		}
	})
	if err == nil {
		err = g.spareNamed(ctx)
	}
	if err == nil {
		err = g.readyPacks(ctx)
	}
	for _, hash := range recent {
		if uploading && g.names[hash] {
			delete(g.names, hash)
			uploads++
		}
	}
	return g, uploads, err
}

// sweepOnly deletes some loose garbage, and leaves the node's record as it was. For a pack, it makes a whole sweep due.
func (c *bucketBackend) sweepOnly(ctx context.Context, g *garbage) error {
	hold := c.catalogue.Shelves.Sweep(c.name, c.group.Self.Name)
	if hold.Busy {
		return errors.New("an earlier step has not been ended")
	}
	done, due := c.catalogue.Shelves.SweepDue(c.name, c.group.Self.Name)
	packs, loose := g.split()
	g.names = setOf(loose)
	if due || len(packs) > 0 {
		done = 0
	}
	return c.sweepInSteps(ctx, hold, g, done, nil)
}

// sweepInSteps ends with a record that a request is done. Unended is why an earlier step's fence must stay, if it must.
func (c *bucketBackend) sweepInSteps(ctx context.Context, hold *catalogue.Sweep, g *garbage, done int64, unended error) error {
	first, last := g.inOrder()
	failure := c.deleteInSteps(ctx, hold, g, first, unended != nil)
	if failure == nil {
		failure = c.deleteInSteps(ctx, hold, g, last, unended != nil)
	}
	switch {
	case keepsFence(failure):
		return failure
	case unended != nil:
		return errors.Join(cmp.Or(failure, unended), hold.Begin(ctx, hold.Only)) // The next attempt has the room.
	case failure != nil:
		return errors.Join(failure, hold.End(ctx, 0))
	}
	return hold.End(ctx, done)
}

// keepsFence reports whether a step has failed so that its fence must stay until endInterrupted.
func keepsFence(err error) bool {
	return errors.Is(err, s3.ErrUnsettled) || errors.Is(err, catalogue.ErrRelieved)
}

// deleteInSteps goes on for as long as the bucket deletes anything. With unended, each step has an earlier one's objects too.
func (c *bucketBackend) deleteInSteps(ctx context.Context, hold *catalogue.Sweep, g *garbage, names []title.Hash, unended bool) (failure error) {
	for step := range slices.Chunk(names, bucketStep) {
		if unended {
			step = slices.Concat(hold.Only, step)
		}
		err := c.sweepStep(ctx, hold, step, g)
		if err != nil && !errors.Is(err, s3.ErrSomeLeft) {
			return err
		}
		failure = cmp.Or(err, failure)
		if !unended { // Only attempts that free nothing are spaced out.
			c.sweeps.failure.Store(nil)
		}
	}
	return failure
}

// endInterrupted lifts the fence of a step that did not end. A bucket may yet carry out its deletes,
// and its process may yet send more, so their keys are retired first.
func (c *bucketBackend) endInterrupted(ctx context.Context, hold *catalogue.Sweep) error {
	// A node that can't finish the step must leave the record still, so that another relieves it.
	err := c.bucketGuard.lookAtBucket(ctx, c.lacksBucket() != nil)
	if err != nil {
		return err
	}
	g := c.newGarbage(hold.Only...)
	doomed, err := c.doom(ctx, hold, hold.Only, g)
	if err != nil {
		return err
	}
	err = c.bucket.Retire(ctx, doomed)
	if err != nil {
		return err
	}
	err = c.shelter(ctx, hold, g.unpacked)
	if err != nil {
		return err
	}
	return hold.End(ctx, 0)
}

// shelter moves to new keys the loose chunks of an interrupted step that their packs lack. The step may have read them there.
func (c *bucketBackend) shelter(ctx context.Context, hold *catalogue.Sweep, chunks []title.Hash) error {
	if len(chunks) == 0 {
		return nil
	}
	copies, err := c.copiesBehind(ctx, hold, chunks)
	if err != nil {
		return err
	}
	return c.bucket.Shelter(ctx, copies)
}

// sweepStep fences publishes off some of the garbage, and deletes what is still garbage then.
func (c *bucketBackend) sweepStep(ctx context.Context, hold *catalogue.Sweep, step []title.Hash, g *garbage) error {
	err := c.bucketGuard.lookAtBucket(ctx, c.lacksBucket() != nil)
	if err != nil && !errors.Is(err, errNoWrites) {
		return err
	}
	doomed, err := c.doom(ctx, hold, step, g)
	if err == nil {
		err = c.bucket.Destroy(ctx, doomed)
	}
	if err == nil {
		c.metrics.swept.Add(float64(len(doomed)))
	}
	return err
}

// doom raises a fence, and names the exact copies in a bucket that are garbage behind it. Whoever takes the
// fence over retires those before lifting it, so they may be destroyed at any later time. The caller has just looked at the bucket.
func (c *bucketBackend) doom(ctx context.Context, hold *catalogue.Sweep, step []title.Hash, g *garbage) ([]s3.Copy, error) {
	err := hold.Begin(ctx, step)
	if err != nil {
		return nil, err
	}
	step, err = g.among(ctx, step)
	if err != nil {
		return nil, err
	}
	return c.copiesBehind(ctx, hold, step)
}

// copiesBehind names some objects' copies, and fails unless the fence was still the hold's then.
func (c *bucketBackend) copiesBehind(ctx context.Context, hold *catalogue.Sweep, objects []title.Hash) ([]s3.Copy, error) {
	copies, err := c.bucket.Copies(ctx, objects)
	if err != nil {
		return nil, err
	}
	_, err = c.bucketGuard.checkBucket(ctx) // They may be a successor's.
	if err != nil {
		return nil, err
	}
	return copies, hold.Confirm(ctx)
}

// relieveSweepers lifts the fences of nodes that have failed in the middle of a step in the bucket,
// until ctx ends. To take a node for failed that isn't only costs it the step.
func (c *bucketBackend) relieveSweepers(ctx context.Context) {
	seen := map[string]int64{}
	for pause.For(ctx, relieveAfter) {
		for _, node := range c.catalogue.Shelves.Fence(c.name).Sweeping {
			hold := c.catalogue.Shelves.Sweep(c.name, node)
			stuck := hold.Busy && hold.Revision == seen[node]
			seen[node] = hold.Revision
			if !stuck || node == c.group.Self.Name || c.ready(ctx) != nil || c.works(ctx, node) {
				continue
			}
			began := time.Now()
			err := c.endInterrupted(ctx, hold)
			if errors.Is(err, catalogue.ErrRelieved) { // Whoever took over needs as long.
				pause.For(ctx, time.Since(began))
			}
			if err != nil && ctx.Err() == nil {
				c.config.Log.Warn("can't end another node's sweep", "shelf", c.name, "of", node, "error", err)
			}
		}
	}
}

// works reports whether a node is one of the cluster's, and has no problem.
func (c *bucketBackend) works(ctx context.Context, name string) bool {
	for i, node := range c.group.All {
		if node.Name == name {
			return c.nodes(ctx)[i].Problem == ""
		}
	}
	return false
}
