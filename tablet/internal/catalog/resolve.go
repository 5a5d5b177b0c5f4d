package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/task"
	"velmora.example/roadside.git/tablet/internal/withholding"
)

// openTries is how many of a player's timeouts a manifest gets while it keeps coming. They end before the 60 s for which mpv waits.
const openTries = 7

// A resolver is resolve, or its like.
type resolver func(ctx context.Context, name string) (*edition.Edition, signedLookup, error)

// resolve gives the current version of a title, and the origin's word on it.
func (c *Catalog) resolve(ctx context.Context, name string) (*edition.Edition, signedLookup, error) {
	current, err := c.lookUpLive(ctx, name)
	if err != nil {
		return nil, current, err
	}
	e, err := c.editionOf(ctx, name, current)
	return e, current, err
}

// resolveForPlayer is resolve for a caller that must be told the cause in time. A manifest that is still coming has none.
// The title is looked up only once, since that manifest may fill the link.
func (c *Catalog) resolveForPlayer(ctx context.Context, name string) (*edition.Edition, signedLookup, error) {
	first, cancel := context.WithTimeout(ctx, link.OpenTimeout)
	defer cancel()
	current, err := c.lookUpLive(first, name)
	if err != nil {
		return nil, current, err
	}
	e, err := c.editionOf(first, name, current)
	for try := 1; errors.Is(err, errStillComing) && try < openTries && ctx.Err() == nil; try++ {
		inTime, cancel := context.WithTimeout(ctx, link.OpenTimeout)
		e, err = c.editionOf(inTime, name, current)
		cancel()
	}
	return e, current, err
}

// lookUpLive goes by the origin's answer or a lease. Either has the tablet's own nonce, so no access point or cache can
// pass off an older version.
func (c *Catalog) lookUpLive(ctx context.Context, name string) (current signedLookup, err error) {
	err = title.CheckName(name)
	if err != nil {
		return current, fmt.Errorf("%w: %w", edition.ErrNoTitle, err)
	}
	current, err = c.leases.lookUp(ctx, name)
	c.last.note(name, err)
	c.cfg.HearEra(current.Era)
	if err == nil && current.isLeased {
		c.cfg.Clock.NotePassed(time.Unix(current.At, 0))
	} else if err == nil {
		c.cfg.Clock.NoteOriginsClock(time.Unix(current.At, 0))
		c.cfg.Withheld.StartsBy(ctx, current.Lookup)
		if !current.isHeeded {
			c.lookups.heed(current.List, current.Settings, nil)
		}
	}
	switch {
	case err != nil:
		return current, fmt.Errorf("can't ask the origin for the current version of %q: %w", name, err)
	case current.State == originapi.NotYetLicensed:
		return current, fmt.Errorf("%w: %q is %s", edition.ErrUnreleased, name, current.State)
	case current.State != originapi.Live:
		return current, fmt.Errorf("%w: %q is %s", edition.ErrNoTitle, name, current.State)
	}
	return current, nil
}

func (c *Catalog) editionOf(ctx context.Context, name string, current signedLookup) (*edition.Edition, error) {
	pass := originapi.Pass(current.signed)
	if c.cfg.Withheld.List.Behind(current.List) && c.hasViewOfAnother(current) { // That version may have been purged.
		defer task.InBackground(func() error { c.cfg.Withheld.AwaitVersion(ctx, current.List); return nil })() //nolint:errcheck // It has none.
	}
	e, err := c.fetchEdition(ctx, wantedBlob{digest: current.Manifest, orOutline: true, isLeased: current.isLeased}, pass)
	if err != nil {
		return nil, fmt.Errorf("can't fetch the manifest of %q: %w", name, err)
	}
	if current.isLeased {
		e.TakePass(c.cfg.Bundle, pass)
	} else {
		e.SetPass(pass)
	}
	return e, nil
}

// hasViewOfAnother reports a view of the title in another version. It does not decode the views' passes, and a wrong yes costs little.
func (c *Catalog) hasViewOfAnother(current signedLookup) bool {
	return slices.ContainsFunc(c.renewer.inViews(), func(p originapi.Pass) bool {
		return bytes.Contains(p, []byte(current.Name)) && !bytes.Contains(p, current.Manifest[:])
	})
}

// fetchEdition spares the links a manifest that another view has, in memory or in the spool.
func (c *Catalog) fetchEdition(ctx context.Context, want wantedBlob, pass originapi.Pass) (*edition.Edition, error) {
	known := c.cfg.Editions.Get(want.digest)
	if known != nil && !want.isLeased { // Shared would hide from a drill whether the roadside has the manifest.
		return known, nil
	}
	if saved := c.savedManifest(want.digest); saved != nil {
		return c.cfg.Editions.Decode(saved)
	}
	encoded, err := c.downloads.await(ctx, want, pass)
	if err != nil {
		return nil, err
	}
	return c.cfg.Editions.Decode(encoded)
}

// savedManifest gives nil unless the spool has it whole.
func (c *Catalog) savedManifest(digest title.Hash) (saved []byte) {
	if c.cfg.Spool.Load(edition.ManifestFile(digest), &saved) != nil || title.Sum(saved) != digest {
		return nil
	}
	return saved
}

// A Verdict says why no view of a version can begin now, under a seat's own age limit or nil. It asks nobody.
type Verdict func(ageLimit *int) error

func (c *Catalog) verdictOn(first chunk.TrackID, details title.Details, answer signedLookup) Verdict {
	return func(ageLimit *int) error {
		list := c.cfg.Withheld
		err := list.Bars(answer.Lookup, answer.dated, first)
		if err == nil && !details.Suits(list.AgeLimit(c.cfg.Settings.AgeLimit(ageLimit), answer.List)) {
			return edition.ErrAgeLimit
		}
		return err
	}
}

// An Admission lets a view begin.
type Admission struct {
	Edition *edition.Edition
	Permit  withholding.Permit
}

// Admit is the only way to a new view. It keeps trying to reach the origin until ctx ends. ageLimit is the seat's own, or nil.
func (c *Catalog) Admit(ctx context.Context, name string, ageLimit *int) (Admission, error) {
	return c.admitBy(ctx, c.resolve, name, ageLimit)
}

// AdmitForPlayer is admit for a caller that must be told the cause before it times out.
func (c *Catalog) AdmitForPlayer(ctx context.Context, name string, ageLimit *int) (Admission, error) {
	return c.admitBy(ctx, c.resolveForPlayer, name, ageLimit)
}

func (c *Catalog) admitBy(ctx context.Context, resolve resolver, name string, ageLimit *int) (Admission, error) {
	e, answer, err := resolve(ctx, name)
	if err != nil {
		return Admission{}, err
	}
	first := e.Tracks[0].ID
	judge := c.verdictOn(first, e.Details, answer)
	doubting := answer
	if answer.List.Epoch != c.cfg.Withheld.List.Version().Epoch { // Only the list shows whether the origin has lifted an entry, or lost it.
		doubting.List = withheld.Version{}
	}
	if c.verdictOn(first, e.Details, doubting)(ageLimit) != nil { // The origin may have lifted an entry, in a list that the tablet lacks.
		c.cfg.Withheld.AwaitVersion(ctx, answer.List)
		err = judge(ageLimit)
	}
	if err != nil {
		return Admission{}, err
	}
	return Admission{e, withholding.Permit{Grant: answer.Grant(first)}}, nil
}

// completeWithin bounds one try for the whole manifest. The loader's next step makes another.
const completeWithin = 30 * time.Second

// Complete fetches the whole manifest of an outline.
func (c *Catalog) Complete(outline *edition.Edition) error {
	ctx, cancel := context.WithTimeout(c.cfg.Tasks.Life, completeWithin)
	defer cancel()
	whole, err := c.fetchEdition(ctx, wantedBlob{digest: outline.Digest}, outline.Pass())
	if err != nil {
		return err
	}
	outline.CompleteWith(whole)
	return c.cfg.Views.ReplaceOutline(whole)
}

// Refetch fetches the manifest of a saved view again, by the pass that the view began with. It gives ErrRefused if waiting won't help.
func (c *Catalog) Refetch(ctx context.Context, digest title.Hash, began originapi.Pass) (*edition.Edition, error) {
	ctx, cancel := context.WithTimeout(ctx, link.OpenTimeout)
	defer cancel()
	pass := c.renewer.of(digest)
	if pass == nil {
		pass = began
	}
	e, err := c.fetchEdition(ctx, wantedBlob{digest: digest}, pass)
	if c.cfg.Links.IsLasting(err) {
		return nil, link.ErrRefused
	}
	return e, err
}

// RestorePass gives a saved view's edition the pass that the view began with, or a renewed one.
func (c *Catalog) RestorePass(e *edition.Edition, began originapi.Pass) {
	e.TakePass(c.cfg.Bundle, began)
	e.TakePass(c.cfg.Bundle, c.renewer.of(e.Digest))
}
