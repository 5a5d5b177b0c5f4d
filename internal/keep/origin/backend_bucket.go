package origin

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/outline"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// mostTraced damaged objects are traced to their titles, each by a search of the catalogue. More put all in doubt.
	mostTraced = 256
	// versionsAtOnce hide a bucket's round trips.
	versionsAtOnce = 16
)

// errUnsurveyed keeps the healer from asking after every chunk.
var errUnsurveyed = errors.New("the bucket has not been listed")

// bucketBackend remembers which roots were found whole in a bucket.
type bucketBackend struct {
	catalogue   *catalogue.Catalogue
	config      *Config
	group       peer.Group
	metrics     *metrics
	name        catalogue.Shelf
	outlines    *outline.Cache
	shelf       *replica.Shelf
	stores      *stores
	sweeps      *sweeps
	bucketGuard *bucketGuard
	manifests   *manifestReader
	nodes       func(ctx context.Context) []originapi.Node
	ready       func(ctx context.Context) error
	lacksBucket func() error

	bucket *s3.Store
	// surveyed is set once packedAtStart has been given the versions that had nothing left to pack.
	surveyed      bool
	packedAtStart chan map[title.Hash]bool
	// seen has when each root was first seen, or zero for those of the start. purgedUpTo is the latest of a purged one.
	seen       map[title.Hash]time.Time
	purgedUpTo time.Time
	// postponed is a sweep that has left only uploads, and is not worth another listing before resumeAt.
	postponed sweepRequest
	resumeAt  time.Time

	mu    sync.Mutex
	found map[title.Hash]bool
	// traced is the shelf's count of damaged reads when found last had no root with a damaged object.
	traced int64
}

func (c *bucketBackend) isWhole(root title.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.found[root] && c.traced == c.shelf.DamagedReads.Load()
}

func (c *bucketBackend) wasWhole(root title.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.found[root]
}

// tracks gives those of a root, or errPurged. A blob has none.
func (c *bucketBackend) tracks(ctx context.Context, root title.Hash) (tracks []title.Track, err error) {
	if c.name == catalogue.Blobs {
		return nil, nil
	}
	shared, err := c.manifests.tracksOf(ctx, root)
	if !c.catalogue.Library.HasManifest(root) {
		return nil, errPurged
	}
	for _, track := range shared {
		tracks = append(tracks, *track)
	}
	return tracks, err
}

// follow leaves to the healer only the blobs, and the versions that lack something.
func (c *bucketBackend) follow(ctx context.Context) error {
	if c.name == catalogue.Blobs {
		c.trace(ctx, c.bucket.Damaged)
		return nil
	}
	err := c.survey(ctx)
	c.trace(ctx, c.stores.packed.TakeDamaged)
	if err != nil {
		return err
	}
	c.foundWhole(ctx, c.see(c.catalogue.Roots(c.name), time.Now()))
	return c.stores.packed.CatchUp(ctx)
}

// see takes all the roots, and picks the new ones.
func (c *bucketBackend) see(roots []title.Hash, now time.Time) (fresh []title.Hash) {
	isRoot := setOf(roots)
	for root, at := range c.seen {
		if isRoot[root] {
			continue
		}
		delete(c.seen, root)
		if at.After(c.purgedUpTo) {
			c.purgedUpTo = at
		}
	}
	for _, root := range roots {
		if _, isSeen := c.seen[root]; !isSeen {
			c.seen[root], fresh = now, append(fresh, root)
		}
	}
	return fresh
}

// survey checks the versions that there are at the start against one listing.
func (c *bucketBackend) survey(ctx context.Context) error {
	if c.surveyed {
		return nil
	}
	roots, packed := c.catalogue.Roots(c.name), map[title.Hash]bool{}
	if len(roots) > 0 {
		listing, err := c.stores.packed.Listing(ctx)
		if err != nil {
			return errors.Join(errUnsurveyed, err)
		}
		c.check(ctx, roots, func(root title.Hash, tracks []title.Track) bool {
			whole := !slices.ContainsFunc(tracks, func(track title.Track) bool { return !listing.HasTrack(track.Chunks) })
			left := slices.ContainsFunc(tracks, func(track title.Track) bool { return listing.LeftToPack(track.Chunks) })
			c.mu.Lock()
			defer c.mu.Unlock()
			packed[root] = whole && !left
			return whole
		})
	}
	c.see(roots, time.Time{})
	c.surveyed = true
	c.packedAtStart <- packed
	return nil
}

// check notes whether some versions are whole: their manifests must be, and holds must accept their tracks.
func (c *bucketBackend) check(ctx context.Context, roots []title.Hash, holds func(title.Hash, []title.Track) bool) {
	var group errgroup.Group
	group.SetLimit(versionsAtOnce)
	for _, root := range roots {
		group.Go(func() error {
			var tracks []title.Track
			err := c.manifests.checkManifest(ctx, root)
			if err == nil {
				tracks, err = c.tracks(ctx, root)
			}
			c.note(root, err == nil && holds(root, tracks))
			return nil
		})
	}
	_ = group.Wait() // The healer tells of what fails.
}

func (c *bucketBackend) note(root title.Hash, whole bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.found[root] = whole
}

// trace forgets the roots that have been purged, and doubts those that name a damaged object.
func (c *bucketBackend) trace(ctx context.Context, listDamaged func() []title.Hash) {
	reads, roots := c.shelf.DamagedReads.Load(), c.catalogue.Roots(c.name)
	if reads != c.traced {
		damaged := listDamaged()
		for _, root := range roots {
			if len(damaged) > mostTraced || slices.ContainsFunc(damaged, func(object title.Hash) bool { return c.mayName(ctx, root, object) }) {
				c.doubt(root)
			}
		}
	}
	isRoot := setOf(roots)
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.found, func(root title.Hash, _ bool) bool { return !isRoot[root] })
	c.traced = reads
}

func (c *bucketBackend) mayName(ctx context.Context, root, object title.Hash) bool {
	if root == object || c.name == catalogue.Blobs {
		return root == object
	}
	has, err := c.outlines.Has(ctx, root, object)
	return has || err != nil
}

// foundWhole counts a version once more, since the healer also accepts other versions' packs.
func (c *bucketBackend) foundWhole(ctx context.Context, roots []title.Hash) {
	if c.name == catalogue.Blobs {
		for _, root := range roots {
			c.note(root, true)
		}
		return
	}
	c.check(ctx, roots, func(_ title.Hash, tracks []title.Track) bool {
		sizes, err := c.stores.packed.Count(ctx, tracks)
		return err == nil && !slices.Contains(sizes, blob.Absent)
	})
}

func (c *bucketBackend) stillHas(ctx context.Context, root title.Hash) bool {
	sizes, err := c.bucket.Sizes(ctx, []title.Hash{root})
	if err != nil || sizes[0] == blob.Absent {
		return false
	}
	tracks, err := c.tracks(ctx, root)
	return err == nil && c.stores.packed.Holds(ctx, tracks)
}

// traceMisses doubts a root for each object that a read has not found.
func (c *bucketBackend) traceMisses(ctx context.Context) {
	missed := c.shelf.Misses.Take()
	if len(missed) == 0 {
		return
	}
	isMissed, search := setOf(missed), c.outlines.Search(missed)
	for _, root := range c.catalogue.Roots(c.name) {
		found := len(search.Found)
		if c.name == catalogue.Titles {
			_ = search.In(ctx, root) // The healer tells of a manifest that can't be read.
		}
		if isMissed[root] || len(search.Found) > found {
			c.doubt(root)
		}
	}
}

// look goes by what reads have missed, and what other nodes have found lost in a root that this one takes for whole.
func (c *bucketBackend) look(ctx context.Context) error {
	c.traceMisses(ctx)
	told := c.shelf.PeersLosses(ctx)
	if !slices.ContainsFunc(told.Roots, c.isWhole) {
		return nil
	}
	err := c.shelf.CheckHere(ctx, told.Objects)
	for _, root := range told.Roots {
		c.doubt(root)
	}
	return err
}

// release has nothing to do, since all that it knows ends with it.
func (c *bucketBackend) release() {}

func (c *bucketBackend) doubt(root title.Hash) { c.note(root, false) }

// voidCounts has nothing to do, since no node's start or loss takes a copy from the bucket.
func (c *bucketBackend) voidCounts(context.Context) error { return nil }
