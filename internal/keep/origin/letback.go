package origin

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
)

// letBack publishes a held title's own film under a free number, since a purge of the old one holds for good.
func (p *publisher) letBack(r *http.Request, request originapi.LetBack) (answer originapi.LetBackTitle, err error) {
	ctx := r.Context()
	if request.Age != nil && (*request.Age < 0 || *request.Age > title.MaxAge) {
		return answer, wire.Errorf(http.StatusBadRequest, "the age is %d, and must be from 0 to %d", *request.Age, title.MaxAge)
	}
	var manifest *title.Manifest
	err = p.catalogue.Update(ctx, func() error {
		if err := p.withheld.checkOpen(); err != nil {
			return err
		}
		edit, err := p.catalogue.Library.Edit(request.Change)
		if err != nil {
			return err
		}
		if err := edit.CheckHeld(); err != nil {
			return err
		}
		if err := edit.SetDates(request.Licence); err != nil {
			return wire.Errorf(http.StatusBadRequest, "%v", err)
		}
		manifest, err = p.heldManifest(ctx, edit)
		if err != nil {
			return err
		}
		own := manifest.Details.Age
		manifest.Details.Age = edit.RateAgain(own, request.Age)
		if request.Age != nil && !manifest.Details.Suits(own) {
			edit.RecallEarlier()
		}
		edit.Stamp = title.Hash{} // So the next list reads its files, and brings what the restore has lost.
		encoded, err := p.renumber(edit, manifest)
		if err != nil {
			return err
		}
		fence := p.catalogue.Shelves.Fence(catalogue.Titles) // The held version names the chunks until this one does.
		if err := secure(ctx, p.titles, fence, encoded); err != nil {
			return err
		}
		p.record(history.Attempted, manifest)
		err = edit.Publish(ctx, fence, trackIDsOf(manifest))
		answer = originapi.LetBackTitle{Title: edit.Title, IsUnrated: own != nil && manifest.Details.Age == nil}
		return err
	})
	if err == nil {
		p.recordPublished(ctx, manifest)
	}
	return answer, err
}

func (p *publisher) heldManifest(ctx context.Context, edit *catalogue.Edit) (*title.Manifest, error) {
	encoded, err := p.manifests.readPrevious(ctx, edit.Manifest)
	if blob.Lost(err) {
		return nil, wire.Errorf(http.StatusConflict, "the origin can't read the manifest of %q, which stays held: try again, mend it or publish it (%v)", edit.Name, err)
	} else if err != nil {
		return nil, err
	}
	return title.Decode(encoded)
}
