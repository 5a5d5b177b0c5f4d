package origin_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestAPublisherReadsOnlyTheManifestAndCardOfAnEmbargoedFilm(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, ctx := origintest.New(t, 1), t.Context()
		c.Configs[0].OpenCatalogue = true // so that the viewers' routes let every role in
		c.StartAll()
		publisher := c.Client(c.Credential(trust.RolePublisher, "encoder"))
		publish := func(name string, seed uint64, card title.Object) (title.Hash, title.Chunk, title.Object) {
			draft, objects := origintest.Draft(name, seed, 2, 5000)
			named := title.Chunk{Hash: card.Hash, Size: int32(len(card.Data)), Micros: 1}
			draft.Tracks = append(draft.Tracks, title.Track{Playlist: title.CardTrack, Chunks: []title.Chunk{named}})
			require.NoError(t, publisher.Upload(ctx, append(objects, card)))
			embargo := originapi.Licence{From: new(time.Now().Add(time.Hour))}
			entry, err := publisher.CommitOnce(ctx, draft, originapi.Commit{Change: originapi.Change{Name: name}, Licence: embargo})
			require.NoError(t, err)
			return entry.Manifest, named, objects[0]
		}
		digest, card, scene := publish("premiere", 1, title.NewObject(title.Card{Synopsis: "Soon"}.Encode()))
		manifest, err := publisher.ManifestToChange(ctx, digest)
		require.NoError(t, err)
		_, err = publisher.CardToChange(ctx, digest, card)
		require.NoError(t, err)

		for _, client := range []*originapi.Client{publisher, c.Client(c.Credential(trust.RoleMonitor, "board"))} {
			_, err = client.Chunk(ctx, manifest.Tracks[0].Chunks[0])
			require.Equal(t, http.StatusNotFound, wire.Status(err))
			_, err = client.Blob(ctx, digest)
			require.Equal(t, http.StatusNotFound, wire.Status(err))
		}
		_, err = publisher.ManifestToChange(ctx, scene.Hash)
		require.Equal(t, http.StatusGone, wire.Status(err), "a chunk is no manifest")
		digest, card, _ = publish("other", 2, scene)
		_, err = publisher.CardToChange(ctx, digest, card)
		require.Equal(t, http.StatusGone, wire.Status(err), "nor a card")
	})
}

func TestAPublisherIsToldThatADamagedCardIsLost(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, ctx := origintest.Start(t, 1, nil), t.Context()
		card := title.NewObject(title.Card{Synopsis: "A harbour at night"}.Encode())
		named := title.Chunk{Hash: card.Hash, Size: int32(len(card.Data)), Micros: 1}
		draft, objects := origintest.Draft("film", 1, 2, 5000)
		draft.Tracks = append(draft.Tracks, title.Track{Playlist: title.CardTrack, Chunks: []title.Chunk{named}})
		require.NoError(t, c.Operator.Upload(ctx, append(objects, card)))
		entry, err := c.Operator.CommitOnce(ctx, draft, originapi.Commit{Change: originapi.Change{Name: "film"}})
		require.NoError(t, err)

		flip(t, packs(c, 0), []byte("A harbour at night"))
		_, err = c.Operator.CardToChange(ctx, entry.Manifest, named)
		require.Equal(t, http.StatusGone, wire.Status(err))
	})
}
