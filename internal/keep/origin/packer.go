package origin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// longestPackWait is the most that the wait grows to, while rounds fail. Each begins with a listing.
	longestPackWait = time.Hour
	// A node has at most one part in twiceShare of the catalogue, and one pack, in the bucket twice. A smaller part
	// would have it go through the whole catalogue more often, to see who else needs the loose chunks.
	twiceShare = 100
)

// packer moves the loose chunks of this node's share of the versions into packs. Nothing records how far it has got:
// a pack is written whole or not at all, and loose chunks go by a sweep's steps, once they have been read from their packs.
type packer struct {
	bucket        *s3.Store
	catalogue     *catalogue.Catalogue
	group         peer.Group
	name          catalogue.Shelf
	shelf         *replica.Shelf
	stores        *stores
	betweenSweeps func(ctx context.Context, do func() error) error
	isWhole       func(root title.Hash) bool
	lacksBucket   func() error
	newGarbage    func(names ...title.Hash) *garbage
	sweepOnly     func(ctx context.Context, g *garbage) error
	tracks        func(ctx context.Context, root title.Hash) (tracks []title.Track, err error)

	shares shares
	// done is emptied now and then, since a purge or a late upload may leave a packed chunk loose too.
	done    map[title.Hash]bool
	emptied time.Time
	// twice is what may be garbage since the last drop, and room the bytes that may be packed until the next.
	twice *garbage
	room  int64
	// undropped has the versions that are done at the next drop.
	undropped []title.Hash
	// fresh has the packs that were written since the last drop.
	fresh map[title.Hash]bool
}

// pack returns when ctx ends.
func (c *bucketBackend) pack(ctx context.Context, betweenSweeps func(context.Context, func() error) error) {
	p := &packer{
		bucket: c.bucket, catalogue: c.catalogue, group: c.group, name: c.name, shelf: c.shelf, stores: c.stores,
		betweenSweeps: betweenSweeps, isWhole: c.isWhole, lacksBucket: c.lacksBucket, newGarbage: c.newGarbage, sweepOnly: c.sweepOnly, tracks: c.tracks,
		shares: make(shares, len(c.group.All)), emptied: time.Now(),
	}
	select {
	case p.done = <-c.packedAtStart:
	case <-ctx.Done():
	}
	for wait, round := c.config.PackPause, 1; pause.For(ctx, wait); round++ {
		if round%roundsPerLook == 0 {
			p.shares.look(c.nodes(ctx))
		}
		c.stores.packed.Tidy(ctx)
		err := p.round(ctx)
		if err == nil {
			wait = c.config.PackPause
		} else if ctx.Err() == nil {
			c.config.Log.Warn("can't move all chunks into packs yet", "error", err)
			wait = min(2*wait, longestPackWait)
		}
	}
}

// due lists the versions in this node's share that may have loose chunks to pack. They are in order, so that a round
// takes up what an earlier one left twice before it writes more.
func (p *packer) due() []title.Hash {
	if p.catalogue.Library.LastPurge().After(p.emptied) || time.Since(p.emptied) > longestPackWait {
		p.done, p.emptied = map[title.Hash]bool{}, time.Now()
	}
	roots := p.catalogue.Roots(p.name)
	slices.SortFunc(roots, func(a, b title.Hash) int { return slices.Compare(a[:], b[:]) })
	return slices.DeleteFunc(roots, func(root title.Hash) bool {
		isOwn := p.group.All[p.shares.packerOf(root)] == p.group.Self
		return !isOwn || p.done[root] || !p.isWhole(root)
	})
}

// round goes on past a version that can't be packed.
func (p *packer) round(ctx context.Context) error {
	roots := p.due()
	if len(roots) == 0 || p.lacksBucket() != nil {
		return nil
	}
	err := p.bucket.CheckRanges(ctx, noteOwner)
	if err != nil {
		return err
	}
	listing, err := p.stores.packed.Listing(ctx)
	if err != nil {
		return err
	}
	p.beginBatch()
	var failure error
	for _, root := range roots {
		err := p.packVersion(ctx, root, listing)
		if errors.Is(err, errUndropped) || ctx.Err() != nil {
			return err
		}
		if err == nil {
			p.undropped = append(p.undropped, root)
		} else if p.catalogue.Library.HasManifest(root) {
			failure = cmp.Or(failure, err)
		}
	}
	return cmp.Or(p.drop(ctx), failure)
}

// errUndropped ends a round, or a bucket that deletes nothing would come to hold everything twice.
var errUndropped = errors.New("loose chunks could not be deleted")

func (p *packer) packVersion(ctx context.Context, root title.Hash, listing *s3.Listing) error {
	tracks, err := p.tracks(ctx, root)
	if err != nil {
		return err
	}
	for _, track := range tracks {
		for _, pack := range s3.PacksOf(track.Chunks) {
			written := listing.HasPack(pack)
			if listing.HasBelowFloor(pack) {
				moved, err := p.bucket.MovePackUp(ctx, pack)
				if err != nil {
					return err
				}
				written = written || moved
			}
			if !slices.ContainsFunc(pack.Chunks, listing.HasAnyKey) {
				continue
			}
			if err := p.write(ctx, pack, written, listing); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *packer) write(ctx context.Context, pack s3.Pack, written bool, listing *s3.Listing) error {
	if !written {
		err := p.bucket.PutPack(ctx, pack, p.shelf.Read)
		if err != nil {
			return err
		}
		p.fresh[pack.Name] = true
	}
	p.twice.names[pack.Name] = true // Its version may have been purged and swept meanwhile.
	for _, c := range pack.Chunks {
		if listing.HasAnyKey(c) {
			p.twice.names[c.Hash] = true
			p.room -= int64(c.Size)
		}
	}
	if p.room > 0 {
		return nil
	}
	return p.drop(ctx)
}

func (p *packer) beginBatch() {
	p.twice, p.room, p.undropped = p.newGarbage(), 0, nil
	p.fresh = map[title.Hash]bool{}
	titles, _ := p.catalogue.Library.Titles()
	for i := range titles {
		p.room += titles[i].Bytes / twiceShare
	}
}

// drop deletes the loose chunks that every version has in its own packs, and begins the next batch.
func (p *packer) drop(ctx context.Context) (err error) {
	var unread error
	if len(p.twice.names) > 0 {
		unread, err = p.spareNeeded(ctx)
	}
	if err == nil && len(p.twice.names) > 0 {
		err = p.betweenSweeps(ctx, func() error { return p.sweepOnly(ctx, p.twice) })
	}
	if err != nil {
		return errors.Join(errUndropped, err)
	}
	if unread == nil {
		maps.Copy(p.done, setOf(p.undropped))
	}
	p.beginBatch()
	return unread
}

// spareNeeded keeps loose all the chunks of an earlier pack that can't be read, and gives that failure apart.
func (p *packer) spareNeeded(ctx context.Context) (unread, err error) {
	err = p.twice.spare(ctx, func(ctx context.Context, pack rootsPack) error {
		err := p.twice.spareUnpacked(ctx, pack)
		if err == nil || p.fresh[pack.Name] {
			return err
		}
		p.twice.keep(pack.Chunks)
		unread = err
		return nil
	})
	return unread, err
}
