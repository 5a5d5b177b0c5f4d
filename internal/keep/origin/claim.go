package origin

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

func (s *service) claim(r *http.Request, claim originapi.Claim) (answer originapi.Claimed, err error) {
	ctx := r.Context()
	if title.CheckName(claim.Name) != nil || claim.Holder == "" {
		return answer, wire.Errorf(http.StatusBadRequest, "a claim needs a title's name and a holder")
	}
	before := s.catalogue.Title(claim.Name)
	if s.isPublishedAs(ctx, before, claim.Stamp) {
		return originapi.Claimed{Title: before}, nil
	}
	err = s.catalogue.Update(ctx, func() (err error) {
		answer.Holder, err = s.catalogue.Claim(ctx, claim.Name, claim.Holder)
		return err
	})
	if err == nil {
		err = s.catalogue.Sync(ctx)
	}
	answer.Title = s.catalogue.Title(claim.Name)
	// The holder before may have finished in between.
	if err == nil && answer.Title.Changes != before.Changes && s.isPublishedAs(ctx, answer.Title, claim.Stamp) {
		answer.Holder = ""
		_, err = s.unclaim(r, claim)
	}
	return answer, err
}

// isPublishedAs says no in any doubt, which costs the publisher a reading of its files.
func (s *service) isPublishedAs(ctx context.Context, entry originapi.Title, stamp title.Hash) bool {
	if entry.State != originapi.Live || stamp == (title.Hash{}) || entry.Stamp != stamp {
		return false
	}
	encoded, err := s.readPrevious(ctx, entry.Manifest)
	if err != nil {
		return false
	}
	manifest, err := title.Decode(encoded)
	return err == nil && s.checkChunks(ctx, s.catalogue.Fence(catalogue.Titles), manifest) == nil
}

func (s *service) unclaim(r *http.Request, claim originapi.Claim) (struct{}, error) {
	return struct{}{}, s.catalogue.Update(r.Context(), func() error { return s.catalogue.Unclaim(r.Context(), claim.Name, claim.Holder) })
}
