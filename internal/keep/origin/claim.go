package origin

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

func (p *publisher) claim(r *http.Request, claim originapi.Claim) (answer originapi.Claimed, err error) {
	ctx := r.Context()
	if title.CheckName(claim.Name) != nil || claim.Holder == "" {
		return answer, wire.Errorf(http.StatusBadRequest, "a claim needs a title's name and a holder")
	}
	if err := p.withheld.checkOpen(); err != nil {
		return answer, err
	}
	before := p.catalogue.Library.Title(claim.Name)
	if p.isPublishedAs(ctx, before, claim.Stamp) {
		return originapi.Claimed{Title: before}, nil
	}
	err = p.catalogue.Update(ctx, func() (err error) {
		answer.Holder, err = p.catalogue.Commands.Claim(ctx, claim.Name, claim.Holder)
		return err
	})
	if err == nil {
		err = p.catalogue.Sync(ctx)
	}
	answer.Title = p.catalogue.Library.Title(claim.Name)
	// The holder before may have finished in between.
	if err == nil && answer.Title.Changes != before.Changes && p.isPublishedAs(ctx, answer.Title, claim.Stamp) {
		answer.Holder = ""
		_, err = p.unclaim(r, claim)
	}
	return answer, err
}

// isPublishedAs says no in any doubt, which costs the publisher a reading of its files.
func (p *publisher) isPublishedAs(ctx context.Context, entry originapi.Title, stamp title.Hash) bool {
	if entry.State != originapi.Live || stamp == (title.Hash{}) || entry.Stamp != stamp {
		return false
	}
	encoded, err := p.manifests.readPrevious(ctx, entry.Manifest)
	if err != nil {
		return false
	}
	manifest, err := title.Decode(encoded)
	return err == nil && p.checkChunks(ctx, p.catalogue.Shelves.Fence(catalogue.Titles), manifest) == nil
}

func (p *publisher) unclaim(r *http.Request, claim originapi.Claim) (struct{}, error) {
	return struct{}{}, p.catalogue.Update(r.Context(), func() error { return p.catalogue.Commands.Unclaim(r.Context(), claim.Name, claim.Holder) })
}
