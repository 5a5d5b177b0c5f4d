package origin

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// This file has all that a publisher may read of a title: what a new version takes over from the one before.

var errNoCard = wire.Errorf(http.StatusGone, "that version has no poster or synopsis")

// readPrevious reads the manifest that a publish follows. For one that is known to be lost, it needs no node that is away.
func (m *manifestReader) readPrevious(ctx context.Context, manifest title.Hash) ([]byte, error) {
	if m.titles.StaysLost(ctx, manifest) {
		return nil, blob.ErrNotFound
	}
	return m.titles.Read(ctx, manifest)
}

func (b *titleBrowser) serveManifest(w http.ResponseWriter, r *http.Request) error {
	encoded, err := b.manifestIn(r)
	if err != nil {
		return err
	}
	return serveImmutable(w, r, blob.InMemory(encoded))
}

func (b *titleBrowser) serveCard(w http.ResponseWriter, r *http.Request) error {
	encoded, err := b.manifestIn(r)
	if err != nil {
		return err
	}
	manifest, err := title.Decode(encoded)
	if err != nil {
		return err
	}
	named, hasCard := manifest.Card()
	if !hasCard {
		return errNoCard
	}
	card, err := b.readWhole(r, named.Hash)
	if err != nil {
		return err
	}
	// The caller may have written the manifest, and named a chunk of another film as its card.
	_, err = title.DecodeCard(card)
	if err != nil {
		return errNoCard
	}
	return serveImmutable(w, r, blob.InMemory(card))
}

// manifestIn reads the manifest that a request's query names.
func (b *titleBrowser) manifestIn(r *http.Request) ([]byte, error) {
	hash, err := title.ParseHash(r.URL.Query().Get(originapi.ParameterManifest))
	if err != nil {
		return nil, wire.Errorf(http.StatusBadRequest, "%s: %v", originapi.ParameterManifest, err)
	}
	version, exists := b.catalogue.Library.VersionOf(hash)
	switch {
	case !exists:
		return nil, wire.Errorf(http.StatusGone, "no version has the manifest %s", hash)
	case b.catalogue.Library.Title(version.Name()).Held != "":
		return nil, wire.Errorf(http.StatusGone, "the title is held since a restore, so no version takes over its details")
	}
	return b.readWhole(r, hash)
}

// readWhole gives a 410 only for a certain loss, since a publisher then goes on without what it asked for.
func (b *titleBrowser) readWhole(r *http.Request, hash title.Hash) ([]byte, error) {
	gone := wire.Errorf(http.StatusGone, "the origin has no good copy of %s", hash)
	if b.titles.StaysLost(r.Context(), hash) {
		return nil, gone
	}
	data, err := blob.ReadAll(b.openChunk(r.Context(), hash))
	if blob.Lost(err) && !blob.MayPass(err) {
		return nil, gone
	}
	return data, err
}
