package catalog

import (
	"context"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/link"
)

// These are for the tests of a whole tablet, which must see or move what the product never does.

// SetLeaseClock replaces the clock by which leases run out.
func (c *Catalog) SetLeaseClock(clock func() (time.Duration, error)) {
	c.leases.mu.Lock()
	defer c.leases.mu.Unlock()
	c.leases.clock = clock
}

// HeldLease gives the lease in hand, and whether the next is being asked for.
func (c *Catalog) HeldLease() (held *originapi.HeldLease, isRenewing bool) {
	c.leases.mu.Lock()
	defer c.leases.mu.Unlock()
	return c.leases.held, c.leases.isRenewing
}

// TakeLease puts a lease in force.
func (c *Catalog) TakeLease(held *originapi.HeldLease, asked time.Duration) {
	c.leases.take(held, asked)
}

// LeaseCovers reports whether a view of a title may begin by the lease now.
func (c *Catalog) LeaseCovers(name string) bool {
	_, isCovered := c.leases.cover(name)
	return isCovered
}

// AskOrigin looks a title up as for a view, but never goes by the lease.
func (c *Catalog) AskOrigin(ctx context.Context, name string) (originapi.Lookup, error) {
	answer, err := c.leases.askOrigin(ctx, name)
	return answer.Lookup, err
}

// LookUp asks over both links, with a head start for the radio.
func (c *Catalog) LookUp(ctx context.Context, name string, headStart time.Duration) (originapi.Lookup, error) {
	answer, err := c.lookups.lookUp(ctx, name, headStart)
	return answer.Lookup, err
}

// AskIfAccepted makes one look-up over cellular.
func (c *Catalog) AskIfAccepted(ctx context.Context) error { return c.lookups.askIfAccepted(ctx) }

// AdmitVia is Admit with one look-up, by a given way.
func (c *Catalog) AdmitVia(ctx context.Context, w link.Way, name string) (Admission, error) {
	return c.admitBy(ctx, func(ctx context.Context, name string) (*edition.Edition, signedLookup, error) {
		answer, err := c.lookups.lookUpBy(ctx, w, c.lookups.newQuestion(name))
		if err != nil {
			return nil, answer, err
		}
		e, err := c.editionOf(ctx, name, answer)
		return e, answer, err
	}, name, nil)
}

// LastLookedUp names the title of the last look-up that somebody waited for.
func (c *Catalog) LastLookedUp() string {
	c.last.mu.Lock()
	defer c.last.mu.Unlock()
	return c.last.name
}

// SetTitles replaces the list in hand.
func (c *Catalog) SetTitles(all []originapi.Listed) {
	c.list.held.Store(&List{all: all, sifted: new(sync.Map)})
}

// RenewPasses makes one round, and reports whether it has renewed all that it can.
func (c *Catalog) RenewPasses(ctx context.Context) bool { return c.renewer.round(ctx) }

// KeepPass takes a pass as renewed.
func (c *Catalog) KeepPass(manifest title.Hash, pass originapi.Pass) {
	c.renewer.keep(manifest, pass, nil)
}

// Blob waits for the bytes that have a digest.
func (c *Catalog) Blob(ctx context.Context, digest title.Hash) ([]byte, error) {
	return c.downloads.blob(ctx, digest)
}

// IsComingByRadio reports that some of those have lately come that way.
func (c *Catalog) IsComingByRadio(digest title.Hash) bool {
	c.downloads.mu.Lock()
	defer c.downloads.mu.Unlock()
	d := c.downloads.open[wantedBlob{digest: digest}]
	return d != nil && d.overRadio.isComing()
}
