package origin_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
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

// heldAs has the kind of each title that is held.
type heldAs map[string]originapi.Held

// requireHeld also checks that no other title is held, and that no view of these can begin.
func requireHeld(t *testing.T, c *origintest.Cluster, want heldAs) {
	t.Helper()
	titles, err := c.Operator.Titles(t.Context())
	require.NoError(t, err)
	got := heldAs{}
	for _, entry := range titles {
		if entry.Held != "" {
			got[entry.Name] = entry.Held
			requireStates(t, c, map[string]originapi.State{entry.Name: originapi.Withdrawn})
		}
	}
	require.Equal(t, want, got)
}

// purgeRoutinely purges all titles as a nightly job does, and waits for the sweep.
func purgeRoutinely(t *testing.T, c *origintest.Cluster) {
	titles, err := c.Operator.Titles(t.Context())
	require.NoError(t, err)
	_, stray := origintest.Draft("stray", rand.Uint64(), 1, 100)
	require.NoError(t, c.Operator.Upload(t.Context(), stray))
	for _, entry := range titles {
		_, err = c.Operator.Purge(t.Context(), entry.Name)
		require.NoError(t, err)
	}
	require.NoError(t, c.Operator.Sweep(t.Context()))
	c.Await(func() error {
		missing, err := c.Operator.Missing(t.Context(), []title.Hash{stray[0].Hash})
		if err == nil && len(missing) == 0 {
			return errors.New("the sweep has not ended")
		}
		return err
	})
}

func changeOf(t *testing.T, c *origintest.Cluster, name string) originapi.Change {
	entry, err := c.Operator.Title(t.Context(), name)
	require.NoError(t, err)
	return originapi.Change{Name: name, Changes: entry.Changes}
}

func letBack(t *testing.T, c *origintest.Cluster, name string) originapi.LetBackTitle {
	back, err := c.Operator.LetBack(t.Context(), originapi.LetBack{Change: changeOf(t, c, name)})
	require.NoError(t, err)
	return back
}

// requireFilm checks that a site lets a view begin, and that a tablet gets the very bytes of the film with a seed.
func requireFilm(t *testing.T, c *origintest.Cluster, site listSite, name string, seed uint64) *title.Manifest {
	t.Helper()
	site.meet()
	found, err := tryLookUp(t, c, name)
	require.NoError(t, err)
	require.Equal(t, originapi.Live, found.State, name)
	require.Equal(t, withheld.Open, site.Bars(found.Grant(found.Tracks[0]), found.At), name)
	manifest, err := c.Operator.Manifest(t.Context(), found.Manifest)
	require.NoError(t, err)
	draft, objects := origintest.Draft(name, seed, 3, 2000)
	require.Equal(t, draft.Tracks[0].Chunks, manifest.Tracks[0].Chunks, name)
	for _, object := range objects {
		require.NoError(t, readChunk(t, c.Client(c.Authority.Bundle, 0), object, beginView(t, c, name)), name)
	}
	return manifest
}

func TestAFilmThatWasOnlyReplacedIsHeldAndPlaysOnceItIsLetBack(t *testing.T) {
	for name, way := range map[string]struct{ isLate, wasRestored bool }{"in time": {}, "a late site": {isLate: true}, "after an earlier restore": {wasRestored: true}} {
		t.Run(name, func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				c, saved := origintest.Start(t, 1, nil), t.TempDir()
				site := enrolListSite(t, c, "quay")
				if way.wasRestored {
					first := t.TempDir()
					save(t, c, first)
					restoreInPlace(t, c, first)
					site.meet()
				}
				want := heldAs{}
				for _, name := range []string{"reworded", "lowered", "another dub", "one more track", "put back", "recut"} {
					want[name] = originapi.HeldReplaced
					describe(c, name, 12, "old", 2)
				}
				save(t, c, saved)
				begun, err := tryLookUp(t, c, "reworded")
				require.NoError(t, err)
				describe(c, "reworded", 12, "new", 2)
				describe(c, "lowered", 0, "old", 2)
				describe(c, "another dub", 12, "old", 3)
				describe(c, "one more track", 12, "old", 3, 2)
				for _, name := range []string{"put back", "recut"} {
					draft, objects := origintest.Draft(name, 9, 3, 2000)
					draft.Details.Age = new(12)
					c.Publish(draft, objects)
				}
				describe(c, "put back", 12, "old", 2)
				purgeRoutinely(t, c)
				site.meet()

				for range 2 { // The second time, the site has only what the first restored origin listed.
					restoreInPlace(t, c, saved)
					if way.isLate {
						reopen(c)
						purgeRoutinely(t, c)
					}
					site.meet()
					purgeRoutinely(t, c)
					requireHeld(t, c, want)
					for name := range want {
						require.False(t, letBack(t, c, name).IsUnrated)
					}
					purgeRoutinely(t, c)
					for name := range want {
						require.Equal(t, 12, *requireFilm(t, c, site, name, 1).Details.Age)
					}
					require.True(t, site.Ends(begun.Grant(begun.Tracks[0])), "the purge holds")
				}
			})
		})
	}
}

func TestOnlyAWordSinceTheRestoreDeletesAHeldFilm(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		site := enrolListSite(t, c, "quay")
		publishSmall(c, 1, "withdrawn", "lifted", "lifted late", "untouched")
		publishSmall(c, 2, "purged", "withdrawn again")
		withdraw(t, c, "lifted", "lifted late")
		save(t, c, saved)
		publishSmall(c, 1, "lifted", "lifted late")
		withdraw(t, c, "withdrawn", "withdrawn again")
		purge(t, c, "purged")
		site.meet()

		restoreInPlace(t, c, saved)
		reopen(c)
		_, err := c.Operator.Purge(t.Context(), "lifted late") // The origin has yet to hear that it is live.
		require.NoError(t, err)
		site.meet()
		purgeRoutinely(t, c)
		want := heldAs{
			"lifted": originapi.HeldReplaced, "lifted late": originapi.HeldReplaced,
			"withdrawn": originapi.HeldTakenDown, "purged": originapi.HeldTakenDown, "withdrawn again": originapi.HeldTakenDown,
		}
		requireHeld(t, c, want)
		require.Equal(t, http.StatusConflict, wire.Status(c.Operator.PurgeHeld(t.Context(), changeOf(t, c, "untouched"))))
		_, err = c.Operator.LetBack(t.Context(), originapi.LetBack{Change: changeOf(t, c, "untouched")})
		require.Equal(t, http.StatusConflict, wire.Status(err))

		require.NoError(t, c.Operator.PurgeHeld(t.Context(), changeOf(t, c, "purged")))
		purge(t, c, "withdrawn again")
		for _, name := range []string{"withdrawn", "lifted", "lifted late"} {
			letBack(t, c, name)
		}
		purgeRoutinely(t, c)
		for _, name := range []string{"withdrawn", "lifted", "lifted late", "untouched"} {
			requireFilm(t, c, site, name, 1)
		}
		requireStates(t, c, map[string]originapi.State{"purged": originapi.Unknown, "withdrawn again": originapi.Unknown})
		_, objects := origintest.Draft("purged", 2, 3, 2000)
		missing, err := c.Operator.Missing(t.Context(), []title.Hash{objects[0].Hash})
		require.NoError(t, err)
		require.Len(t, missing, 1)
	})
}

func TestAWithdrawalThatWasLiftedClosesNothingWhicheverSiteIsHeardFirst(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		stale, fresh := enrolListSite(t, c, "stale"), enrolListSite(t, c, "fresh")
		publishSmall(c, 1, "lifted", "recut")
		save(t, c, saved)
		withdraw(t, c, "lifted", "recut")
		stale.meet()
		publishSmall(c, 1, "lifted")
		publishSmall(c, 2, "recut")
		fresh.meet()

		restoreInPlace(t, c, saved)
		stale.meet()
		purgeRoutinely(t, c)
		fresh.meet()
		requireHeld(t, c, heldAs{"recut": originapi.HeldRecalled})
		requireFilm(t, c, stale, "lifted", 1)
	})
}

func TestNothingIsPublishedBeforeTheHandBackAndALateOneDeletesNothing(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		site := enrolListSite(t, c, "quay")
		publishSmall(c, 1, "film")
		save(t, c, saved)
		publishSmall(c, 2, "film")
		publishSmall(c, 3, "film")
		purgeRoutinely(t, c)
		site.meet()

		restoreInPlace(t, c, saved)
		impatient := c.Client(c.Credential(trust.RolePublisher, "night"), 0)
		draft, objects := origintest.Draft("film", 2, 3, 2000)
		require.NoError(t, impatient.Upload(t.Context(), objects), "a mend needs this")
		_, err := impatient.Commit(t.Context(), draft, 1)
		require.ErrorContains(t, err, "restored")
		_, err = impatient.Claim(t.Context(), originapi.Claim{Name: "film", Holder: "night"})
		require.ErrorContains(t, err, "restored")
		reopen(c)
		publishSmall(c, 2, "film") // It gets the very tracks of a purged version.
		site.meet()
		purgeRoutinely(t, c)
		requireHeld(t, c, heldAs{"film": originapi.HeldReplaced})
		letBack(t, c, "film")
		requireFilm(t, c, site, "film", 2)
	})
}

func TestALateWordHoldsWhatWasMadeOfTheFilmMeanwhile(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		early, late := enrolListSite(t, c, "early"), enrolListSite(t, c, "late")
		names := []string{"raised, let back", "withdrawn, let back", "raised, reworded", "withdrawn, reworded"}
		for _, name := range names {
			describe(c, name, 0, "first")
		}
		save(t, c, saved)
		describe(c, names[0], 0, "second")
		describe(c, names[1], 0, "second")
		purgeRoutinely(t, c)
		early.meet()
		describe(c, names[0], 18, "second")
		describe(c, names[2], 18, "first")
		withdraw(t, c, names[1], names[3])
		late.meet()

		restoreInPlace(t, c, saved)
		early.meet()
		reopen(c)
		letBack(t, c, names[0])
		letBack(t, c, names[1])
		describe(c, names[2], 0, "third")
		describe(c, names[3], 0, "third")
		purgeRoutinely(t, c)
		late.meet()
		requireHeld(t, c, heldAs{names[0]: originapi.HeldRecalled, names[1]: originapi.HeldTakenDown, names[2]: originapi.HeldRecalled, names[3]: originapi.HeldTakenDown})

		entry, err := c.Operator.Title(t.Context(), names[0])
		require.NoError(t, err)
		_, err = c.Operator.ManifestToChange(t.Context(), entry.Manifest)
		require.Equal(t, http.StatusGone, wire.Status(err), "no publisher takes its rating over")
		require.True(t, letBack(t, c, names[0]).IsUnrated)
		require.Nil(t, requireFilm(t, c, late, names[0], 1).Details.Age)
		_, err = c.Operator.LetBack(t.Context(), originapi.LetBack{Change: changeOf(t, c, names[2]), Age: new(18)})
		require.NoError(t, err)
		require.Equal(t, 18, *requireFilm(t, c, late, names[2], 1).Details.Age)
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

func requireBothHeld(t *testing.T, c *origintest.Cluster) {
	c.Await(func() error {
		_, err := tryLookUp(t, c, "purged")
		return err
	})
	requireHeld(t, c, heldAs{"film": originapi.HeldReplaced, "purged": originapi.HeldTakenDown})
}

func TestNodesThatStartWithACopyOfTheListHoldItsTitlesWithNoStore(t *testing.T) {
	t.Parallel()
	c := restoreWithACopyOfTheList(t)
	for node := range c.Configs {
		c.Configs[node].WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasPrefix(r.URL.Path, "/peer/v1/titles") {
					http.Error(w, "not yet", http.StatusServiceUnavailable)
					return
				}
				next.ServeHTTP(w, r)
			})
		}
	}
	c.StartAll()
	requireBothHeld(t, c)
}

func TestANodeThatOnlyServesHandsItsListBackBeforeItAnswers(t *testing.T) {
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
		require.Equal(t, originapi.Withdrawn, first.State)
		requireBothHeld(t, c)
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
