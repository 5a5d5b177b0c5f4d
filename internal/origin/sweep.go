package origin

import (
	"context"
	"errors"
	"maps"
	"slices"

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
		if err := k.catalogue.EndSweep(ctx, k.name, k.group.Self.Name, 0); err != nil {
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
		if err := k.sweepStep(ctx, step, garbage, spared); err != nil {
			return errors.Join(err, k.catalogue.EndSweep(ctx, k.name, k.group.Self.Name, 0))
		}
	}
	return k.catalogue.EndSweep(ctx, k.name, k.group.Self.Name, request)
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
