package origin

import (
	"context"
	"errors"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/blob/s3"
	"velmora.example/roadside.git/internal/title"
)

// bucketStep is the most objects that a node which dies in mid-sweep can hold up in a shared bucket.
const bucketStep = 2048

// interrupted reports whether this node's record still says that it is sweeping.
func (k *keeper) interrupted() bool {
	return slices.Contains(k.catalogue.Fence(k.name).Sweeping, k.group.Self.Name)
}

// sweep deletes the objects that the catalogue does not name. If it can't read a manifest, it
// deletes nothing more. The slow part comes first, while publishes may still count on this node.
func (k *keeper) sweep(ctx context.Context, request int64) error {
	if k.interrupted() {
		err := k.endInterrupted(ctx)
		if err != nil {
			return err
		}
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
	steps := [][]title.Hash{slices.Collect(maps.Keys(garbage))}
	if k.config.S3 != nil {
		steps = slices.Collect(slices.Chunk(steps[0], bucketStep))
	}
	for _, step := range steps {
		err := k.sweepStep(ctx, step, garbage, spared)
		if errors.Is(err, s3.ErrUnsettled) {
			return err // The fence stays until endInterrupted.
		}
		if err != nil {
			return errors.Join(err, k.catalogue.EndSweep(ctx, k.name, k.group.Self.Name, 0))
		}
	}
	return k.catalogue.EndSweep(ctx, k.name, k.group.Self.Name, request)
}

// endInterrupted lifts the fence of a step that did not end. A bucket may yet carry out its deletes,
// so their keys are retired first.
func (k *keeper) endInterrupted(ctx context.Context) error {
	bucket, shared := k.shelf.Store.(*s3.Store)
	if shared {
		doomed := map[title.Hash]bool{}
		for _, hash := range k.catalogue.Fence(k.name).Doomed(k.group.Self.Name) {
			doomed[hash] = true
		}
		err := k.spare(ctx, doomed, map[title.Hash]bool{})
		if err != nil {
			return err
		}
		err = bucket.Retire(ctx, slices.Collect(maps.Keys(doomed)))
		if err != nil {
			return err
		}
	}
	return k.catalogue.EndSweep(ctx, k.name, k.group.Self.Name, 0)
}

// sweepStep fences publishes off some of the garbage, and deletes what is still garbage then.
func (k *keeper) sweepStep(ctx context.Context, step []title.Hash, garbage, spared map[title.Hash]bool) error {
	var only []title.Hash
	if k.config.S3 != nil {
		only = step
	}
	if err := k.catalogue.BeginSweep(ctx, k.name, k.group.Self.Name, only); err != nil {
		return err
	}
	if err := k.spare(ctx, garbage, spared); err != nil {
		return err
	}
	step = slices.DeleteFunc(step, func(hash title.Hash) bool { return !garbage[hash] })
	if err := k.shelf.Store.Delete(ctx, step); err != nil {
		return err
	}
	k.metrics.swept.Add(float64(len(step)))
	return nil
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
