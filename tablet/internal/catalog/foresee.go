package catalog

import (
	"context"
	"fmt"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/link"
)

// foreseenTitles is how many the catalog remembers. Their look-ups give the radio a head start, which their chunks in hand make up for.
const foreseenTitles = 256

// Foresee gives the current version of a title that a passenger may play soon. It asks one access point, once, and begins no view.
func (c *Catalog) Foresee(ctx context.Context, at *link.Site, name string) (*edition.Edition, Verdict, error) {
	answer, err := c.lookups.lookUpBy(ctx, at.Client, c.lookups.newQuestion(name))
	if err != nil {
		return nil, nil, err
	}
	if answer.State != originapi.Live {
		return nil, nil, fmt.Errorf("%w: %q is %s", edition.ErrNoTitle, name, answer.State)
	}
	e := c.cfg.Editions.Get(answer.Manifest)
	if e == nil {
		e, err = c.editionAt(ctx, at, answer.Manifest)
	}
	if err != nil {
		return nil, nil, err
	}
	c.foreseen.Add(name, struct{}{})
	return e, c.verdictOn(e.Tracks[0].ID, e.Details, answer), nil
}

func (c *Catalog) editionAt(ctx context.Context, at *link.Site, digest title.Hash) (_ *edition.Edition, err error) {
	encoded := c.savedManifest(digest)
	if encoded == nil {
		encoded, err = new(ResumableBlob).Finish(ctx, at.Client, digest)
	}
	if err != nil {
		return nil, err
	}
	return c.cfg.Editions.Decode(encoded)
}
