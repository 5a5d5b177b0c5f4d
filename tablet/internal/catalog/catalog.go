// Package catalog says what may be watched, and gives the version that a view begins on. It looks titles up, or goes by a
// lease, fetches manifests, the list of titles and their cards, and keeps the passes of views good.
package catalog

import (
	"context"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/settings"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
	"velmora.example/roadside.git/tablet/internal/withholding"
)

// Views are the tablet's views, as far as their manifests and passes go.
type Views interface {
	// SavedPasses gives those of the views that players know by their URLs, and PlayingPasses those of the views that are playing.
	SavedPasses() []originapi.Pass
	PlayingPasses() []originapi.Pass
	// PassRenewed is told of each manifest that has got a new pass.
	PassRenewed(manifest title.Hash)
	// ReplaceOutline saves a whole manifest for the views that began on its outline.
	ReplaceOutline(whole *edition.Edition) error
}

// A Clock is told what answers and leases say of the origin's time.
type Clock interface {
	NoteOriginsClock(read time.Time)
	NotePassed(at time.Time)
}

// Config is what a catalog needs.
type Config struct {
	Bundle   *trust.Bundle
	Tasks    *task.Group
	Spool    *spool.Store
	Links    *link.Links
	Settings *settings.Central
	Withheld *withholding.Syncer
	Editions *edition.Cache
	Views    Views
	Clock    Clock
	// HearEra is told the origin's era in each answer about a title.
	HearEra func(uint32)
}

// A Catalog is shared by all seats. Each of its parts has its own lock.
type Catalog struct {
	cfg       Config
	lookups   *lookups
	last      *lastLookUp
	renewer   *renewer
	downloads *downloads
	list      *titleList
	leases    *leases
	cards     *lru.Cache[title.Hash, title.Card]
	foreseen  *lru.Cache[string, struct{}]
}

// Open takes up what the spool has: the list of titles, the last lease's catalogue, and renewed passes.
func Open(cfg Config) *Catalog {
	c := &Catalog{cfg: cfg, last: new(lastLookUp), lookups: &lookups{cfg.Bundle, cfg.Links, cfg.Settings, cfg.Withheld}}
	c.renewer = newRenewer(c.lookups, cfg.Spool, cfg.Editions, cfg.Views)
	c.foreseen, _ = lru.New[string, struct{}](foreseenTitles) // The size is valid.
	early := &earlyOutlines{isForeseen: c.foreseen.Contains, lookups: c.lookups, life: cfg.Tasks.Life, editions: cfg.Editions, savedPasses: cfg.Views.SavedPasses}
	c.downloads = &downloads{life: cfg.Tasks.Life, links: cfg.Links, renewer: c.renewer, early: early, open: map[wantedBlob]*download{}}
	early.isOutlining = c.downloads.isOutlining
	c.list = &titleList{lookups: c.lookups, life: cfg.Tasks.Life, spool: cfg.Spool, downloads: c.downloads, last: c.last}
	c.list.recall()
	c.leases = &leases{lookups: c.lookups, tasks: cfg.Tasks, spool: cfg.Spool, ask: early.lookUp, list: c.list, clock: meter.SinceBoot}
	c.leases.recall()
	c.cards, _ = lru.New[title.Hash, title.Card](keptCards) // The size is valid.
	return c
}

// Start keeps the views' passes good.
func (c *Catalog) Start() {
	tasks := c.cfg.Tasks
	tasks.Spawn(func() { c.renewer.saver.Run(tasks.Life) })
	tasks.Spawn(func() { c.renewer.run(tasks.Life) })
}

// KeysChanged has the passes renewed that need it.
func (c *Catalog) KeysChanged() { c.renewer.wake() }

// UnlessRenewable takes the origin's answer to a request with a pass. A 404 is not final while that pass may be renewed.
func (c *Catalog) UnlessRenewable(pass originapi.Pass, err error) error {
	return c.renewer.unlessRenewable(pass, err)
}

// Welcomed takes the word of the access point in range on whether leases are on. It does not wait.
func (c *Catalog) Welcomed(by *link.Site, leasesAreOn bool) { c.leases.welcomed(by, leasesAreOn) }

// LookUpAt asks one access point, once.
func (c *Catalog) LookUpAt(ctx context.Context, at *link.Site, name string) (originapi.Lookup, error) {
	answer, err := c.lookups.lookUpBy(ctx, at.Client, c.lookups.newQuestion(name))
	return answer.Lookup, err
}

// Titles gives the list in hand under a seat's own age limit, or nil. It asks nobody.
func (c *Catalog) Titles(ageLimit *int) *List { return c.list.current(ageLimit) }

// RefreshTitles asks the origin whether the list has changed.
func (c *Catalog) RefreshTitles() error { return c.list.refresh() }

// EpisodeAfter goes by the list in hand, under a seat's age limit. It is empty if there is no such episode.
func (c *Catalog) EpisodeAfter(name string, ageLimit *int) string {
	list := c.list.current(ageLimit)
	if list == nil {
		return ""
	}
	return list.Next[name]
}

// Appeal asks whether the origin's refusal still stands, since a restored one may refuse a sound credential until it has
// its list back.
func (c *Catalog) Appeal() {
	if c.cfg.Links.IsAppealDue(withholding.AppealEvery) && c.cfg.Links.Origin != nil {
		_ = c.lookups.askIfAccepted(c.cfg.Tasks.Life) // The answer has been noted.
	}
	c.cfg.Withheld.Appeal()
}

// CheckLookUps asks again, if the last look-up has failed. That outlasts the check, so that a slow answer serves the next.
func (c *Catalog) CheckLookUps(ctx context.Context) error {
	const patience = 2 * time.Second
	if c.last.err() == nil || c.leases.isRunning() {
		return nil
	}
	select { // Without an answer, the last failure stands.
	case <-c.last.repeat(c.cfg.Tasks, c.leases.lookUp):
	case <-time.After(patience):
	case <-ctx.Done():
	case <-c.cfg.Tasks.Life.Done():
	}
	if err := c.last.err(); err != nil {
		return fmt.Errorf("the tablet can't ask the origin for a title: %w", err)
	}
	return nil
}
