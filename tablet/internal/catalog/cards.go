package catalog

import (
	"context"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/link"
)

// keptCards take up to 24 MB, and are some fifty screens of a catalogue. The browser keeps none.
const keptCards = 1024

// Card gives a listed title's poster and synopsis.
func (c *Catalog) Card(ctx context.Context, name string, digest title.Hash) (title.Card, error) {
	card, isKept := c.cards.Get(digest)
	if isKept {
		return card, nil
	}
	ctx, cancel := context.WithTimeout(ctx, link.OpenTimeout)
	defer cancel()
	leased, isCovered := c.leases.cover(name)
	encoded, err := c.downloads.await(ctx, wantedBlob{digest: digest, isLeased: isCovered}, leased.signed)
	if err == nil {
		card, err = title.DecodeCard(encoded)
	}
	if err == nil {
		c.cards.Add(digest, card)
	}
	return card, err
}
