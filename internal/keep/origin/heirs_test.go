package origin_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
)

// describe publishes a title's first film with a rating and a synopsis, and with some more tracks.
func describe(c *origintest.Cluster, name string, age int, synopsis string, more ...uint64) {
	draft, objects := origintest.Draft(name, 1, 3, 2000)
	draft.Details.Age = &age
	for _, seed := range more {
		other, chunks := origintest.Draft(name, seed, 3, 2000)
		other.Tracks[0].Playlist = fmt.Sprint(seed, ".m3u8")
		draft.Tracks, objects = append(draft.Tracks, other.Tracks...), append(objects, chunks...)
	}
	card := title.NewObject(title.Card{Synopsis: synopsis}.Encode())
	draft.Tracks = append(draft.Tracks, title.Track{Playlist: title.CardTrack, Chunks: []title.Chunk{{Hash: card.Hash, Size: int32(len(card.Data)), Micros: 1}}})
	c.Publish(draft, append(objects, card))
}

func TestAPurgeOfOldDetailsLosesNoFilmAtARestore(t *testing.T) {
	t.Parallel()
	for name, restores := range map[string]int{"in the first era": 0, "after an earlier restore": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, saved := origintest.Start(t, 1, nil), t.TempDir()
			site := enrolListSite(t, c, "quay")
			for range restores {
				first := t.TempDir()
				save(t, c, first)
				restoreInPlace(t, c, first)
				site.meet()
			}
			live, gone := originapi.Live, originapi.Unknown
			want := map[string]originapi.State{
				"reworded": live, "raised": live, "lowered": live, "dubbed": live, "twice": live, "dub replaced": gone, "purged later": gone, "withdrawn later": originapi.Withdrawn,
			}
			for name := range want {
				describe(c, name, 12, "old", 2)
			}
			save(t, c, saved)
			begun, err := tryLookUp(t, c, "reworded")
			require.NoError(t, err)
			for _, name := range []string{"reworded", "twice", "purged later", "withdrawn later"} {
				describe(c, name, 12, "new", 2)
			}
			describe(c, "twice", 12, "newer", 2)
			describe(c, "raised", 18, "old", 2)
			describe(c, "lowered", 0, "old", 2)
			describe(c, "dubbed", 12, "old", 2, 3)
			describe(c, "dub replaced", 12, "old", 3)
			for name := range want {
				_, err := c.Operator.Purge(t.Context(), name)
				require.NoError(t, err)
				site.meet()
			}
			purge(t, c, "purged later")
			withdraw(t, c, "withdrawn later")
			site.meet()

			for range 2 { // The second time, the site has only what the first restored origin listed.
				restoreInPlace(t, c, saved)
				site.meet()
				requireStates(t, c, want)
				require.True(t, site.Ends(begun.Grant(begun.Tracks[0])), "the purge holds")
				for name, age := range map[string]int{"reworded": 12, "raised": 18, "lowered": 12, "dubbed": 12} {
					found, err := tryLookUp(t, c, name)
					require.NoError(t, err)
					require.Equal(t, withheld.Open, site.Bars(found.Grant(found.Tracks[0]), found.At), name)
					manifest, err := c.Operator.Manifest(t.Context(), found.Manifest)
					require.NoError(t, err)
					require.Equal(t, age, *manifest.Details.Age, name)
					_, hasCard := manifest.Card()
					require.Equal(t, name != "reworded", hasCard, "%s: only a card that was purged is gone", name)
					missing, err := c.Operator.Missing(t.Context(), title.Hashes(manifest.Tracks[1].Chunks))
					require.NoError(t, err)
					require.Empty(t, missing, name)
				}
			}
		})
	}
}

func TestAPublishBeforeTheHandBackLosesNoFilmToAPurgeOfOldDetails(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		site := enrolListSite(t, c, "quay")
		ages := map[string]struct{ lost, given, want int }{"raised": {12, 16, 16}, "raised before": {18, 12, 18}, "withdrawn before": {12, 12, 12}}
		for name := range ages {
			describe(c, name, 12, "first")
		}
		save(t, c, saved)
		for name, age := range ages {
			describe(c, name, 12, "second")
			describe(c, name, age.lost, "third")
			_, err := c.Operator.Purge(t.Context(), name)
			require.NoError(t, err)
		}
		withdraw(t, c, "withdrawn before")
		site.meet()

		restoreInPlace(t, c, saved)
		for name, age := range ages {
			describe(c, name, age.given, "fourth") // It takes the number, and so the film's tracks, of the second.
		}
		site.meet()
		for name, age := range ages {
			requireStates(t, c, map[string]originapi.State{name: originapi.Live})
			found, err := tryLookUp(t, c, name)
			require.NoError(t, err)
			require.Equal(t, withheld.Open, site.Bars(found.Grant(found.Tracks[0]), found.At), name)
			manifest, err := c.Operator.Manifest(t.Context(), found.Manifest)
			require.NoError(t, err)
			require.Equal(t, age.want, *manifest.Details.Age, name)
			card, _ := manifest.Card()
			require.Equal(t, title.NewObject(title.Card{Synopsis: "fourth"}.Encode()).Hash, card.Hash, name)
		}
	})
}

// saveAndThenPurge backs two titles up, and then purges one and the old details of the other. It waits until a node has stored that.
func saveAndThenPurge(t *testing.T, c *origintest.Cluster, saved string, node int) {
	describe(c, "film", 12, "old")
	describe(c, "purged", 12, "old")
	save(t, c, saved)
	describe(c, "film", 12, "new")
	_, err := c.Operator.Purge(t.Context(), "film")
	require.NoError(t, err)
	purge(t, c, "purged")
	require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: "last"}))
	awaitStored(c, node, aim{files: "withheld", text: "tablet/last"})
}

// restoreWithACopyOfTheList leaves three nodes stopped. The list has purged a title, and the old details of a film.
func restoreWithACopyOfTheList(t *testing.T) *origintest.Cluster {
	c, saved := origintest.Start(t, 3, nil), t.TempDir()
	saveAndThenPurge(t, c, saved, 0)
	c.Stop(0, 1, 2)
	list, err := os.ReadFile(filepath.Join(c.Configs[0].Dir, "withheld"))
	require.NoError(t, err)
	for node := range c.Configs {
		c.Configs[node].Dir = t.TempDir()
	}
	_, err = origin.Restore(t.Context(), saved, c.Configs[0].Storage, c.Authority.Bundle)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(c.Configs[0].Dir, "withheld"), list, 0o600))
	return c
}

func requireOnlyTheFilm(t *testing.T, c *origintest.Cluster) {
	c.Await(func() error {
		_, err := tryLookUp(t, c, "purged")
		return err
	})
	requireStates(t, c, map[string]originapi.State{"film": originapi.Live, "purged": originapi.Unknown})
}

func TestNodesThatStartWithACopyOfTheListKeepAFilmWhoseOldDetailsArePurged(t *testing.T) {
	t.Parallel()
	c := restoreWithACopyOfTheList(t)
	c.StartAll()
	requireOnlyTheFilm(t, c)
}

func TestACopiedListThatWaitsForTheStoresLetsNoViewBeginAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := restoreWithACopyOfTheList(t)
	var answers atomic.Bool
	for node := range c.Configs {
		c.Configs[node].WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasPrefix(r.URL.Path, "/peer/v1/titles") && !answers.Load() {
					http.Error(w, "not yet", http.StatusServiceUnavailable)
					return
				}
				next.ServeHTTP(w, r)
			})
		}
	}
	c.StartAll()
	for node := range c.Configs {
		_, err := c.Client(c.Authority.Bundle, node).Lookup(t.Context(), "purged", "nonce")
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(err), "node %d: %v", node, err)
	}
	c.Stop(0, 1, 2)
	answers.Store(true)
	c.StartAll()
	requireOnlyTheFilm(t, c)
}

func TestANodeThatOnlyServesHandsBackAFilmWhoseOldDetailsArePurged(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		server, _ := c.AddServer()
		saveAndThenPurge(t, c, saved, server)
		c.Stop(0, server)
		require.NoError(t, os.RemoveAll(c.Configs[0].Dir))
		_, err := origin.Restore(t.Context(), saved, c.Configs[0].Storage, c.Authority.Bundle)
		require.NoError(t, err)
		c.Start(0)
		c.Start(server)

		var first originapi.Lookup
		c.Await(func() (err error) {
			first, err = lookUpFilmAt(t, c, server)
			return err
		})
		require.Equal(t, originapi.Live, first.State)
		require.EqualValues(t, 2, first.Version)
		requireOnlyTheFilm(t, c)
	})
}

func TestARecallTellsTwoBranchesVersionsOfOneNumberApart(t *testing.T) {
	t.Parallel()
	c, older, newer := origintest.Start(t, 1, nil), t.TempDir(), t.TempDir()
	site := enrolListSite(t, c, "quay")
	describe(c, "raised", 0, "first")
	describe(c, "dub replaced", 0, "first", 2)
	save(t, c, older)
	describe(c, "raised", 0, "second")
	describe(c, "dub replaced", 0, "second", 2)
	save(t, c, newer)
	restoreInPlace(t, c, older)
	site.meet()
	describe(c, "raised", 18, "first")
	withdraw(t, c, "dub replaced")
	describe(c, "dub replaced", 0, "first", 3)
	site.meet()

	restoreInPlace(t, c, newer)
	site.meet()
	requireStates(t, c, map[string]originapi.State{"raised": originapi.Withdrawn, "dub replaced": originapi.Withdrawn})
}

func TestAVersionBeforeASkippedNumberIsStillListed(t *testing.T) {
	t.Parallel()
	c, saved := origintest.Start(t, 1, nil), t.TempDir()
	site := enrolListSite(t, c, "quay")
	save(t, c, saved)
	publishSmall(c, 1, "film")
	publishSmall(c, 2, "film")
	purge(t, c, "film")
	site.meet()
	restoreInPlace(t, c, saved)
	site.meet()
	publishSmall(c, 3, "film")
	leased, err := tryLookUp(t, c, "film")
	require.NoError(t, err)
	publishSmall(c, 2, "film") // Its number would be that of a purged version.
	found, err := tryLookUp(t, c, "film")
	require.NoError(t, err)
	require.Equal(t, []uint64{3, 1}, []uint64{found.Version, found.Oldest})
	withdraw(t, c, "film")
	late := enrolListSite(t, c, "pier")
	late.meet()
	require.Equal(t, withheld.IsWithdrawn, late.Bars(leased.Grant(leased.Tracks[0]), leased.At))
	_, err = c.Operator.Purge(t.Context(), "film")
	require.NoError(t, err)
	late.meet()
	require.True(t, late.Ends(leased.Grant(leased.Tracks[0])))
}

func TestARestoreLowersNoRatingThatWasRaisedOverALostManifest(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		site := enrolListSite(t, c, "quay")
		describe(c, "raised", 0, "old")
		describe(c, "untouched", 0, "old")
		save(t, c, saved)
		leased, err := tryLookUp(t, c, "raised")
		require.NoError(t, err)
		stopAndLoseManifest(t, c, "raised")
		c.StartAll()
		describe(c, "raised", 18, "old") // The origin can't read which rating this replaces.
		site.meet()
		requireStates(t, c, map[string]originapi.State{"raised": originapi.Live})
		assert.Equal(t, withheld.IsWithdrawn, site.Bars(leased.Grant(leased.Tracks[0]), leased.At))

		restoreInPlace(t, c, saved)
		site.meet()
		requireStates(t, c, map[string]originapi.State{"raised": originapi.Withdrawn, "untouched": originapi.Live})
	})
}
