package origin_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestACardIsServedOnlyWhileItsTitleIsListed(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		viewer, details := c.Client(c.Authority.Bundle), title.Details{Series: "Harbour", Episode: 2, Age: new(0)}
		cards := map[string]title.Hash{}
		for name, licence := range map[string]originapi.Licence{"open": {}, "embargoed": {From: new(time.Now().Add(time.Hour))}} {
			draft, objects := origintest.Draft(name, 1, 2, 5000)
			card := title.NewObject(title.Card{Synopsis: name}.Encode())
			draft.Details, cards[name] = details, card.Hash
			draft.Tracks = append(draft.Tracks, title.Track{Playlist: title.CardTrack, Chunks: []title.Chunk{{Hash: card.Hash, Size: int32(len(card.Data)), Micros: 1}}})
			require.NoError(t, c.Operator.Upload(t.Context(), append(objects, card)))
			_, err := c.Operator.CommitOnce(t.Context(), draft, originapi.Commit{Change: originapi.Change{Name: name}, Licence: licence})
			require.NoError(t, err)
		}
		lookup, err := lookUp(t.Context(), c.Authority.Bundle, viewer, originapi.ListName)
		require.NoError(t, err)
		encoded, err := viewer.Blob(t.Context(), lookup.Manifest)
		require.NoError(t, err)
		list, err := originapi.DecodeList(encoded)
		require.NoError(t, err)
		require.Equal(t, details, list[0].Details)
		_, err = viewer.Blob(t.Context(), *list[0].Card)
		require.NoError(t, err)

		_, err = c.Operator.Withdraw(t.Context(), "open")
		require.NoError(t, err)
		for name, digest := range cards {
			_, err = viewer.Blob(t.Context(), digest)
			require.Equal(t, http.StatusNotFound, wire.Status(err), name)
		}
	})
}
