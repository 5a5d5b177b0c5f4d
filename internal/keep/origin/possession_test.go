package origin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	publishing "velmora.example/roadside.git/internal/publish"
)

func TestAPublisherCannotOpenAnEmbargoedChunkByNamingIt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		film := releaseOf(t, c, "film", objectsOf(1), from(nextYear))
		publisher := c.Client(c.Credential(trust.RolePublisher, "encoder"))
		own := objectsOf(2)
		require.NoError(t, publisher.Upload(t.Context(), own))
		require.NoError(t, c.Client(c.Credential(trust.RolePublisher, "studio")).Upload(t.Context(), film.objects))
		require.Error(t, publisher.Upload(t.Context(), []title.Object{{Hash: film.objects[0].Hash, Data: own[0].Data}}))

		for _, objects := range [][]title.Object{film.objects, append(own, film.objects[0])} {
			_, err := publisher.Commit(t.Context(), origintest.DraftOf("copy", objects), 1)
			require.True(t, originapi.IsMissing(err), "the commit gave %v", err)
		}
		dated := originapi.Commit{Change: originapi.Change{Name: "copy"}, Licence: from(nextYear)}
		_, err := publisher.CommitOnce(t.Context(), origintest.DraftOf("copy", film.objects), dated)
		require.True(t, originapi.IsMissing(err), "a copy whose dates could be lifted next gave %v", err)
		require.Error(t, readChunk(t, c.Client(c.Authority.Bundle), film.objects[0], originapi.Grounds{}))
	})
}

func TestAPublisherSendsOnlyWhatItSharesWithAnEmbargoedTitle(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		logo := releaseOf(t, c, "film", objectsOf(1), from(nextYear)).objects[0]
		trailer := append(publish(c, "open", 2), logo)
		draft, encoder := origintest.DraftOf("trailer", trailer), c.Credential(trust.RolePublisher, "encoder")

		_, err := c.Client(encoder, 0).Commit(t.Context(), draft, 1)
		require.True(t, originapi.IsMissing(err), "the commit gave %v", err)
		missing, err := c.Client(encoder, 1).Missing(t.Context(), title.Hashes(draft.Tracks[0].Chunks))
		require.NoError(t, err)
		require.Equal(t, []title.Hash{logo.Hash}, missing)
		require.NoError(t, c.Client(encoder, 2).Upload(t.Context(), []title.Object{logo}))
		_, err = c.Client(encoder, 0).Commit(t.Context(), draft, 1)
		require.NoError(t, err, "each step went to another node")
		requirePlays(t, c, "trailer", trailer)
	})
}

func TestPublishSendsEmbargoedChunksOnlyForAnotherTitle(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		film, err := publishing.SyntheticLadder("film", 0, 3, []int{40, 20}, 4)
		require.NoError(t, err)
		first, err := publishing.Send(t.Context(), c.Operator, film, 1, nil)
		require.NoError(t, err)
		postponed := originapi.Commit{Change: originapi.Change{Name: "film", Changes: first.Changes}, Licence: from(nextYear)}
		_, err = c.Operator.CommitOnce(t.Context(), film.Manifest, postponed)
		require.NoError(t, err)

		publisher := c.Client(c.Credential(trust.RolePublisher, "encoder"))
		again, err := publishing.Send(t.Context(), publisher, film, 1, nil)
		require.NoError(t, err)
		require.Zero(t, again.Sent)
		film.Manifest.Name = "recut"
		recut, err := publishing.Send(t.Context(), publisher, film, 1, nil)
		require.NoError(t, err)
		require.Equal(t, first.Sent, recut.Sent)
	})
}
