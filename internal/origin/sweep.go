package origin

import (
	"context"
	"errors"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/title"
)

// interrupted reports whether this node's record still says that it is sweeping.
func (k *keeper) interrupted() bool {
	return slices.Contains(k.catalogue.Fence(k.name).Sweeping, k.group.Self.Name)
}

// sweep deletes the objects that the catalogue does not name. If it can't read a manifest, it
// deletes nothing. The slow part comes first, while publishes may still count on this node.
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
	if err := k.catalogue.BeginSweep(ctx, k.name, k.group.Self.Name); err != nil {
		return err
	}
	err := k.spare(ctx, garbage, spared)
	if err == nil {
		k.recheck(func(root title.Hash) bool { return !spared[root] })
		err = k.shelf.Store.Delete(ctx, slices.Collect(maps.Keys(garbage)))
	}
	if err != nil {
		return errors.Join(err, k.catalogue.EndSweep(ctx, k.name, k.group.Self.Name, 0))
	}
	k.metrics.swept.Add(float64(len(garbage)))
	return k.catalogue.EndSweep(ctx, k.name, k.group.Self.Name, request)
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
