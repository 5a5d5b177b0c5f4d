package tablet

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// keptCards take up to 24 MB, and are some fifty screens of a catalogue. The browser keeps none.
const keptCards = 1024

// cards fetches the posters and synopses of the titles in the list.
type cards struct {
	list   *titleList
	recent *lru.Cache[title.Hash, title.Card]
}

func newCards(list *titleList) cards {
	recent, _ := lru.New[title.Hash, title.Card](keptCards) // The size is valid.
	return cards{list, recent}
}

func (c cards) serve(w http.ResponseWriter, r *http.Request) error {
	digest, err := title.ParseHash(r.PathValue("digest"))
	list := c.list.current()
	place := -1
	if err == nil && list != nil {
		place = slices.IndexFunc(list.titles, func(l originapi.Listed) bool { return l.Card != nil && *l.Card == digest })
	}
	if place < 0 {
		return wire.Errorf(http.StatusNotFound, "no title in the list has that card")
	}
	card, isKept := c.recent.Get(digest)
	if !isKept {
		card, err = c.fetch(r.Context(), list.titles[place].Name, digest)
	}
	if err != nil {
		return unavailable(w, fmt.Errorf("can't fetch the card: %w", err))
	}
	c.recent.Add(digest, card)
	return wire.JSON.Write(w, card)
}

func (c cards) fetch(ctx context.Context, name string, digest title.Hash) (title.Card, error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	t := c.list.tablet
	leased, isCovered := t.lessee.cover(name)
	encoded, err := t.downloads.await(ctx, wantedBlob{digest: digest, isLeased: isCovered}, leased.signed)
	if err != nil {
		return title.Card{}, err
	}
	return title.DecodeCard(encoded)
}
