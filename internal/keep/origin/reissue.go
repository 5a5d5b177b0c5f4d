package origin

import (
	"context"
	"errors"
	"slices"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
)

// reissuer saves a restored version's film from a purge that was only of its details. The purge holds, and the film goes
// to the lost version that had replaced it. journal/withheld-heirs.md has the options.
type reissuer struct {
	catalogue *catalogue.Catalogue
	titles    *replica.Shelf
	manifests *manifestReader
}

// hasWork reports whether makeAll would need the stores.
func (h reissuer) hasWork(lost []withheld.Entry) bool { return slices.ContainsFunc(lost, h.isDue) }

func (h reissuer) isDue(e withheld.Entry) bool {
	return e.Reissue != nil && h.catalogue.Library.Succession(e) != nil // What the mirror has, etcd has.
}

// makeAll must come before the same entries are merged. Devices hand back the latest first, so no purge comes before its reissue.
func (h reissuer) makeAll(ctx context.Context, lost []withheld.Entry) error {
	for _, e := range withheld.LatestOf(lost) {
		if !h.isDue(e) {
			continue
		}
		err := h.catalogue.Update(ctx, func() error { return h.makeOne(ctx, e) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (h reissuer) makeOne(ctx context.Context, lost withheld.Entry) error {
	edit := h.catalogue.Library.Succession(lost)
	if edit == nil {
		return nil
	}
	encoded, err := h.manifests.readPrevious(ctx, edit.Manifest)
	if err != nil && !errors.Is(err, blob.ErrNotFound) && !errors.Is(err, title.ErrWrongBytes) {
		return err
	}
	manifest, unreadable := title.Decode(encoded)
	if unreadable != nil || !becomeReissue(manifest, lost, edit.IsOfThisEra()) {
		return nil //nolint:nilerr // There is no film to save.
	}
	edit.Version, edit.Stamp = manifest.Version, title.Hash{} // So the next publish reads the files, and brings the lost details.
	object, err := setManifest(edit, manifest)
	if err != nil {
		return err
	}
	fence := h.catalogue.Shelves.Fence(catalogue.Titles)
	err = secure(ctx, h.titles, fence, object)
	if err != nil {
		return err
	}
	reissue := *lost.Reissue
	reissue.Age = manifest.Details.Age
	return edit.Succeed(ctx, fence, reissue, trackIDsOf(manifest))
}

// becomeReissue gives a manifest a lost version's number, and reports whether that version had all of its film. It keeps only
// a card that the other had too, and the stricter rating. One that was published since the restore keeps all its tracks.
func becomeReissue(m *title.Manifest, lost withheld.Entry, isNew bool) bool {
	m.SetVersion(lost.Reissue.Number)
	isGone := func(t title.Track) bool { return !isNew && !slices.Contains(lost.Kept, t.ID) }
	if film := m.Film(); slices.ContainsFunc(m.Tracks[len(film):], isGone) {
		m.Tracks = film
	}
	if m.Details.Suits(lost.Reissue.Age) {
		m.Details.Age = lost.Reissue.Age
	}
	return len(m.Tracks) > 0 && m.Tracks[0].ID == lost.Track && !slices.ContainsFunc(m.Tracks, isGone)
}
