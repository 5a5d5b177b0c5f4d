package origin

import (
	"context"
	"maps"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

// mostTraced damaged objects are traced to their titles, each by a search of the catalogue. More put all in doubt.
const mostTraced = 256

// bucketCustodian remembers which roots were found whole in a bucket.
type bucketCustodian struct {
	*keeper
	bucket *s3.Store

	mu    sync.Mutex
	found map[title.Hash]bool
	// traced is the shelf's count of damaged reads when found last had no root with a damaged object.
	traced int64
}

func (c *bucketCustodian) isWhole(root title.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.found[root] && c.traced == c.shelf.DamagedReads.Load()
}

// follow forgets the roots that have been purged, and those that name a damaged object.
func (c *bucketCustodian) follow(ctx context.Context) error {
	reads, sound := c.shelf.DamagedReads.Load(), c.catalogue.Roots(c.name)
	if reads != c.traced {
		damaged := c.bucket.Damaged()
		sound = slices.DeleteFunc(sound, func(root title.Hash) bool {
			return len(damaged) > mostTraced || slices.ContainsFunc(damaged, func(object title.Hash) bool { return c.mayName(ctx, root, object) })
		})
	}
	isSound := setOf(sound)
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.found, func(root title.Hash, _ bool) bool { return !isSound[root] })
	c.traced = reads
	return nil
}

func (c *bucketCustodian) mayName(ctx context.Context, root, object title.Hash) bool {
	if root == object || c.name == catalogue.Blobs {
		return root == object
	}
	has, err := c.outlines.Has(ctx, root, object)
	return has || err != nil
}

func (c *bucketCustodian) foundWhole(_ context.Context, roots []title.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, root := range roots {
		c.found[root] = true
	}
}

func (c *bucketCustodian) doubt(root title.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.found, root)
}

// voidCounts has nothing to do, since no node's start or loss takes a copy from the bucket.
func (c *bucketCustodian) voidCounts(context.Context) error { return nil }
