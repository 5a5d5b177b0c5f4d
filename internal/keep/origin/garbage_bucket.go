package origin

import (
	"context"
	"errors"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/packed"
	"velmora.example/roadside.git/internal/media/title"
)

// garbage is some of a bucket's objects and packs, less those that a root has been found to need. A root needs the packs
// of its tracks, and each loose chunk that its own pack does not have.
type garbage struct {
	catalogue *catalogue.Catalogue
	name      catalogue.Shelf
	stores    *stores
	tracks    func(ctx context.Context, root title.Hash) (tracks []title.Track, err error)

	names map[title.Hash]bool
	// seen has the roots that it has been through.
	seen map[title.Hash]bool
	// inPacks has, for a loose chunk that is garbage though roots name it, the packs that it was read from.
	inPacks map[title.Hash][]rootsPack
	// unpacked has the loose chunks that were taken out because a pack lacks them.
	unpacked []title.Hash
	// leaving is nil unless it has packs that are to be deleted.
	leaving *packed.Leaving
}

type rootsPack struct {
	root title.Hash
	s3.Pack
}

func (c *bucketBackend) newGarbage(names ...title.Hash) *garbage {
	return &garbage{
		catalogue: c.catalogue, name: c.name, stores: c.stores, tracks: c.tracks,
		names: setOf(names), seen: map[title.Hash]bool{}, inPacks: map[title.Hash][]rootsPack{},
	}
}

func (g *garbage) has(c title.Chunk) bool { return g.names[c.Hash] }

func (g *garbage) keep(chunks []title.Chunk) {
	for i := range chunks {
		delete(g.names, chunks[i].Hash)
	}
}

// spareNamed takes out all that the new roots name, and reads no pack.
func (g *garbage) spareNamed(ctx context.Context) error {
	return g.spare(ctx, func(_ context.Context, pack rootsPack) error {
		g.keep(pack.Chunks)
		return nil
	})
}

// spareNeeded takes out only what the new roots need.
func (g *garbage) spareNeeded(ctx context.Context) error { return g.spare(ctx, g.spareUnpacked) }

// readyPacks lets the packs among the garbage be deleted: from now on, it rescues from them what each root has nowhere else.
func (g *garbage) readyPacks(ctx context.Context) error {
	packs, loose := g.split()
	if len(packs) == 0 {
		return nil
	}
	g.leaving = g.stores.packed.Leaving(ctx, packs, loose)
	g.keepUnknown()
	clear(g.seen)
	return g.spareNamed(ctx)
}

func (g *garbage) keepUnknown() {
	for _, name := range g.leaving.Unknown {
		delete(g.names, name)
	}
}

func (g *garbage) split() (packs, loose []title.Hash) {
	for name := range g.names {
		if s3.IsPack(name) {
			packs = append(packs, name)
		} else {
			loose = append(loose, name)
		}
	}
	return packs, loose
}

// inOrder gives what may be deleted at once, and what only after all of that.
func (g *garbage) inOrder() (first, last []title.Hash) {
	if g.leaving != nil {
		last = g.leaving.Manifests
	}
	isLast := setOf(last)
	return slices.DeleteFunc(slices.Collect(maps.Keys(g.names)), func(name title.Hash) bool { return isLast[name] }), last
}

func (g *garbage) rescue(ctx context.Context, track []title.Chunk) error {
	if g.leaving == nil {
		return nil
	}
	loose, err := g.leaving.Rescue(ctx, track)
	g.keep(loose)
	g.keepUnknown()
	return err
}

func (g *garbage) spare(ctx context.Context, spareChunks func(context.Context, rootsPack) error) error {
	for _, root := range g.catalogue.Roots(g.name) {
		if g.seen[root] {
			continue
		}
		tracks, err := g.tracks(ctx, root)
		if errors.Is(err, errPurged) {
			continue
		} else if err != nil {
			return err
		}
		delete(g.names, root)
		for _, track := range tracks {
			if err := g.rescue(ctx, track.Chunks); err != nil {
				return err
			}
			packs := s3.PacksOf(track.Chunks)
			if len(packs) == 0 {
				g.keep(track.Chunks)
			}
			for _, pack := range packs {
				delete(g.names, pack.Name)
				if err := spareChunks(ctx, rootsPack{root, pack}); err != nil {
					return err
				}
			}
		}
		g.seen[root] = true
	}
	return nil
}

// spareUnpacked leaves a pack's chunks in the garbage only if it reads their right bytes from the pack.
func (g *garbage) spareUnpacked(ctx context.Context, pack rootsPack) error {
	unpacked, err := g.stores.packed.Unpacked(ctx, pack.Pack, g.has)
	if err != nil {
		return err
	}
	for _, c := range pack.Chunks {
		if g.has(c) {
			g.inPacks[c.Hash] = append(g.inPacks[c.Hash], pack)
		}
	}
	return g.keepFor(ctx, pack.root, unpacked)
}

// keepFor spares chunks that a root's pack has just been found to lack, unless the pack has gone with its root. Whoever
// relieves a sweep must find garbage all that the sweep did.
func (g *garbage) keepFor(ctx context.Context, root title.Hash, chunks []title.Chunk) error {
	if len(chunks) == 0 {
		return nil
	}
	err := g.catalogue.Sync(ctx)
	if err != nil || !g.catalogue.Library.HasManifest(root) {
		return err
	}
	for _, c := range chunks {
		if g.has(c) {
			g.unpacked = append(g.unpacked, c.Hash)
			delete(g.names, c.Hash)
		}
	}
	return nil
}

// among picks what is still garbage of a step, behind its fence. Only then is it sure that no delete is on its way to a
// pack that a root names, and that is there.
func (g *garbage) among(ctx context.Context, step []title.Hash) ([]title.Hash, error) {
	err := g.spareNeeded(ctx)
	if err != nil {
		return nil, err
	}
	packs := map[[2]title.Hash]s3.Pack{}
	for _, hash := range step {
		for _, pack := range g.inPacks[hash] {
			packs[[2]title.Hash{pack.root, pack.Name}] = pack.Pack
		}
	}
	written, err := g.stores.packed.Written(ctx, slices.Collect(maps.Values(packs)))
	for rootAndName, pack := range packs {
		if err == nil && !written[pack.Name] {
			err = g.keepFor(ctx, rootAndName[0], pack.Chunks)
		}
	}
	return slices.DeleteFunc(slices.Clone(step), func(hash title.Hash) bool { return !g.names[hash] }), err
}
