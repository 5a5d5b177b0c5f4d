package origin_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/withheld"
)

func TestABackupOfALostVersionUndoesNoLaterTakedown(t *testing.T) {
	t.Parallel()
	c, older, newer := origintest.Start(t, 1, nil), t.TempDir(), t.TempDir()
	site := enrolListSite(t, c, "quay")
	recut := []string{"withdrawn", "purged", "back again", "untouched", "published since", "purged and published since"}
	publishSmall(c, 1, append(recut, "tidied")...)
	save(t, c, older)
	publishSmall(c, 2, recut...)
	save(t, c, newer)
	restoreInPlace(t, c, older)
	site.meet()
	withdraw(t, c, "withdrawn", "back again", "published since")
	purge(t, c, "purged")
	purge(t, c, "purged and published since")
	publishSmall(c, 1, "back again")
	_, err := c.Operator.Purge(t.Context(), "tidied")
	require.NoError(t, err)
	site.meet()

	want := map[string]originapi.State{
		"withdrawn": originapi.Withdrawn, "purged": originapi.Withdrawn, "back again": originapi.Live, "untouched": originapi.Live, "tidied": originapi.Live,
	}
	restoreInPlace(t, c, newer)
	site.meet()
	publishSmall(c, 3, "published since", "purged and published since")
	site.meet()
	requireStates(t, c, want)
	requireStates(t, c, map[string]originapi.State{"published since": originapi.Live, "purged and published since": originapi.Live})

	restoreInPlace(t, c, newer)
	site.meet()
	requireStates(t, c, want)
	publishSmall(c, 2, "withdrawn", "purged")
	site.meet()
	requireStates(t, c, map[string]originapi.State{"withdrawn": originapi.Live, "purged": originapi.Live})
}

func TestARestoreKeepsTheDatesOfAPurgedTitle(t *testing.T) {
	t.Parallel()
	c, saved := origintest.Start(t, 1, nil), t.TempDir()
	site := enrolListSite(t, c, "quay")
	publishSmall(c, 1, "postponed", "ended", "recut", "undated")
	save(t, c, saved)
	publishSmall(c, 1, "lost")
	for _, name := range []string{"postponed", "recut", "lost"} {
		redate(t, c, name, 1, originapi.Licence{From: new(time.Now().Add(time.Hour))})
	}
	redate(t, c, "ended", 1, originapi.Licence{Until: new(time.Now().Add(-time.Hour))})
	for _, name := range []string{"postponed", "ended", "recut", "undated", "lost"} {
		purge(t, c, name)
	}
	site.meet()

	for range 2 { // The second time, the site has only what the first restored origin listed.
		restoreInPlace(t, c, saved)
		site.meet()
	}
	publishSmall(c, 1, "postponed", "ended", "undated", "lost")
	publishSmall(c, 2, "recut")
	requireStates(t, c, map[string]originapi.State{
		"postponed": originapi.NotYetLicensed, "recut": originapi.NotYetLicensed, "lost": originapi.NotYetLicensed,
		"ended": originapi.NoLongerLicensed, "undated": originapi.Live,
	})
	redate(t, c, "lost", 1, originapi.Licence{From: new(time.Time)})
	publishSmall(c, 1, "lost")
	requireStates(t, c, map[string]originapi.State{"lost": originapi.Live})
}

func TestNoChangeBeforeTheHandBackLiftsALostEmbargoUnasked(t *testing.T) {
	t.Parallel()
	c, saved := origintest.Start(t, 1, nil), t.TempDir()
	site := enrolListSite(t, c, "quay")
	publishSmall(c, 1, "nightly", "film", "withdrawn", "released", "taken down", "purged", "late")
	withdraw(t, c, "withdrawn")
	save(t, c, saved)
	publishSmall(c, 1, "lost")
	for _, name := range []string{"nightly", "film", "withdrawn", "released", "taken down", "purged", "late", "lost"} {
		redate(t, c, name, 1, originapi.Licence{From: new(time.Now().Add(time.Hour))})
	}
	site.meet()

	restoreInPlace(t, c, saved)
	withdraw(t, c, "taken down")
	purge(t, c, "purged")
	reopen(c)
	redate(t, c, "nightly", 1, originapi.Licence{}) // A publisher's nightly run is no word on the dates.
	until := new(time.Now().Add(48 * time.Hour))
	redate(t, c, "film", 1, originapi.Licence{Until: until})
	publishSmall(c, 1, "withdrawn")
	redate(t, c, "released", 1, originapi.Licence{From: new(time.Time), Until: until})
	redate(t, c, "late", 1, originapi.Licence{Until: until})
	publishSmall(c, 2, "lost")
	require.NoError(t, site.CatchUp(t.Context(), site.origin))
	late, err := tryLookUp(t, c, "late")
	require.NoError(t, err)
	require.Equal(t, withheld.IsEarly, site.Bars(late.Grant(late.Tracks[0]), late.At), "the site keeps the start beside a later end")

	site.meet()
	publishSmall(c, 1, "taken down", "purged")
	for _, name := range []string{"nightly", "taken down", "purged", "late", "lost"} {
		requireStates(t, c, map[string]originapi.State{name: originapi.NotYetLicensed})
	}
	requireStates(t, c, map[string]originapi.State{"film": originapi.NotYetLicensed, "withdrawn": originapi.NotYetLicensed, "released": originapi.Live})
}

func TestATakedownReachesABackupThatSharesNoVersion(t *testing.T) {
	t.Parallel()
	c, older, newer := origintest.Start(t, 1, nil), t.TempDir(), t.TempDir()
	site, tomorrow := enrolListSite(t, c, "quay"), originapi.Licence{From: new(time.Now().Add(24 * time.Hour))}
	want := map[string]originapi.State{
		"withdrawn": originapi.Withdrawn, "recut": originapi.Withdrawn, "purged under embargo": originapi.Withdrawn,
		"postponed": originapi.Withdrawn, "published afresh": originapi.Withdrawn,
	}
	save(t, c, older)
	for name := range want {
		publishSmall(c, 2, name)
	}
	save(t, c, newer)
	restoreInPlace(t, c, older)
	site.meet()
	publishSmall(c, 1, "withdrawn", "recut", "published afresh") // Its rating may be stricter than the lost version's.
	redate(t, c, "postponed", 1, tomorrow)
	redate(t, c, "purged under embargo", 1, tomorrow)
	withdraw(t, c, "withdrawn", "recut")
	purge(t, c, "purged under embargo")
	publishSmall(c, 3, "recut")
	site.meet()

	restoreInPlace(t, c, newer)
	site.meet()
	requireStates(t, c, want)
	require.True(t, letBack(t, c, "postponed").IsUnderEmbargoAt(time.Now()))
}

func TestATitleThatARestoreLostCanBePurged(t *testing.T) {
	t.Parallel()
	c, saved := origintest.Start(t, 1, nil), t.TempDir()
	site := enrolListSite(t, c, "quay")
	save(t, c, saved)
	begun := map[string]withheld.Grant{}
	for _, name := range []string{"unlisted", "postponed", "spared"} {
		publishSmall(c, 1, name)
		found, err := tryLookUp(t, c, name)
		require.NoError(t, err)
		begun[name] = found.Grant(found.Tracks[0])
	}
	redate(t, c, "postponed", 1, originapi.Licence{From: new(time.Now().Add(time.Hour))})
	site.meet()
	purgeLost := func(name string, isUnrecorded bool) error {
		return c.Operator.PurgeEach(t.Context(), []string{name}, isUnrecorded, func(string, originapi.Title) {})
	}
	require.Equal(t, http.StatusNotFound, wire.Status(purgeLost("mistyped", true)), "no restore has lost anything")

	restoreInPlace(t, c, saved)
	site.meet()
	require.ErrorContains(t, purgeLost("unlisted", false), "--unrecorded")
	require.NoError(t, purgeLost("unlisted", true))
	require.NoError(t, purgeLost("postponed", false))
	site.meet()
	for name, grant := range begun {
		require.Equal(t, name != "spared", site.Ends(grant), name)
	}
	require.False(t, site.Ends(withheld.Grant{Title: withheld.MarkOf("postponed")}), "the list confirms a guess at a name under embargo")
	publishSmall(c, 1, "unlisted", "postponed")
	requireStates(t, c, map[string]originapi.State{"unlisted": originapi.Live, "postponed": originapi.NotYetLicensed})
}

func TestAPurgeHoldsAfterItHasLeftTheList(t *testing.T) {
	t.Parallel()
	c, records, _ := withFaultyCatalogue(t)
	site, saved := enrolListSite(t, c, "quay"), t.TempDir()
	publishSmall(c, 1, "purged", "kept")
	save(t, c, saved)
	grantOf := func(name string) withheld.Grant {
		found, err := tryLookUp(t, c, name)
		require.NoError(t, err)
		return found.Grant(found.Tracks[0])
	}
	purged, kept := grantOf("purged"), grantOf("kept")
	purge(t, c, "purged")
	require.NoError(t, records.Sync(t.Context()))
	records.Present = func() (earliest, latest time.Time) {
		return time.Now().Add(48 * time.Hour), time.Now().Add(48 * time.Hour)
	}
	require.NoError(t, records.Withheld.ForgetOldPurges(t.Context(), 0))
	publishSmall(c, 1, "later")
	later := grantOf("later")
	require.NoError(t, records.Sync(t.Context()))
	_, _, entries := records.Withheld.After(c.Authority, 0)
	require.Len(t, entries, 1, "the horizon is all that is left")

	site.meet()
	require.True(t, site.Ends(purged))
	require.False(t, site.Ends(kept) || site.Ends(later))
	for range 2 { // The second time, the site has only what the first restored origin listed.
		restoreInPlace(t, c, saved)
		site.meet()
		requireHeld(t, c, heldAs{"purged": originapi.HeldForgotten})
		require.True(t, site.Ends(purged))
		require.False(t, site.Ends(kept) || site.Ends(later))
	}

	// Its last day may have left the list too.
	entry, err := c.Operator.Title(t.Context(), "purged")
	require.NoError(t, err)
	draft, _ := origintest.Draft("purged", 1, 3, 2000)
	_, err = c.Operator.Commit(t.Context(), draft, 1)
	require.ErrorContains(t, err, "--until none")
	_, err = c.Operator.LetBack(t.Context(), originapi.LetBack{Change: originapi.Change{Name: "purged", Changes: entry.Changes}})
	require.ErrorContains(t, err, "--until none")
	redate(t, c, "purged", 1, originapi.Licence{Until: new(time.Time)})
	requireFilm(t, c, site, "purged", 1)
}

func TestADeviceFromAnotherClusterWithTheSameKeysChangesNothingAtTheOrigin(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	site, inService := enrolListSite(t, c, "quay"), c.Configs[0].Dir
	publishSmall(c, 1, "film")
	c.Stop(0)
	c.Configs[0].Dir = t.TempDir()
	c.StartAll()
	publishSmall(c, 1, "film")
	purge(t, c, "film")
	site.meet()

	c.Stop(0)
	c.Configs[0].Dir = inService
	c.StartAll()
	require.ErrorContains(t, site.origin.Return(t.Context(), originapi.Return{Parts: site.After(withheld.Version{})}), "another cluster")
	film, err := tryLookUp(t, c, "film")
	require.NoError(t, err)
	site.Join(film.List.Cluster)
	site.meet()
	require.Equal(t, withheld.Open, site.Bars(film.Grant(film.Tracks[0]), film.At))
	require.NoError(t, c.Ready(0))
}

// remake commits other bytes as the remake of a title's version, as "roadside last-resort" does.
func remake(t *testing.T, c *origintest.Cluster, of originapi.Title) error {
	draft, objects := origintest.Draft(of.Name, 100+of.Version, 3, 2000)
	require.NoError(t, c.Operator.Upload(t.Context(), objects))
	request := originapi.Commit{Change: originapi.Change{Name: of.Name, Changes: of.Changes}, Forecast: 1, RemakeOf: of.Manifest}
	_, err := c.Operator.CommitOnce(t.Context(), draft, request)
	return err
}

func remakeAll(t *testing.T, c *origintest.Cluster) {
	titles, err := c.Operator.Titles(t.Context())
	require.NoError(t, err)
	for _, entry := range titles {
		require.NoError(t, remake(t, c, entry))
	}
}

func TestARemakeBeforeTheHandBackOpensNothing(t *testing.T) {
	t.Parallel()
	for name, isRestoredAgain := range map[string]bool{"one restore": false, "a second restore before the hand-back": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, saved, remade := origintest.Start(t, 1, nil), t.TempDir(), t.TempDir()
			site := enrolListSite(t, c, "quay")
			publishSmall(c, 1, "withdrawn", "purged", "replaced", "recut", "postponed", "untouched")
			save(t, c, saved)
			withdraw(t, c, "withdrawn", "recut")
			purge(t, c, "purged")
			publishSmall(c, 2, "replaced", "recut")
			_, err := c.Operator.Purge(t.Context(), "replaced")
			require.NoError(t, err)
			redate(t, c, "postponed", 1, originapi.Licence{From: new(time.Now().Add(time.Hour))})
			site.meet()

			restoreInPlace(t, c, saved)
			reopen(c)
			remakeAll(t, c)
			begun, err := tryLookUp(t, c, "purged")
			require.NoError(t, err)
			_, err = c.Operator.Purge(t.Context(), "replaced") // It must not pass for the purge that was lost.
			require.NoError(t, err)
			if isRestoredAgain {
				save(t, c, remade)
				restoreInPlace(t, c, remade)
			}
			site.meet()
			requireStates(t, c, map[string]originapi.State{"postponed": originapi.NotYetLicensed, "untouched": originapi.Live})
			requireHeld(t, c, heldAs{
				"withdrawn": originapi.HeldTakenDown, "purged": originapi.HeldTakenDown, "recut": originapi.HeldRecalled, "replaced": originapi.HeldReplaced,
			})
			require.True(t, site.Ends(begun.Grant(begun.Tracks[0])), "a view of the remake ends with its original's purge")
		})
	}
}

func TestARemakeClosesNothingAfterARestore(t *testing.T) {
	t.Parallel()
	c, older, newer := origintest.Start(t, 1, nil), t.TempDir(), t.TempDir()
	site := enrolListSite(t, c, "quay")
	publishSmall(c, 1, "tidied")
	redate(t, c, "premiere", 1, originapi.Licence{From: new(time.Now().Add(time.Hour))})
	save(t, c, older)
	begun, err := tryLookUp(t, c, "tidied")
	require.NoError(t, err)
	remakeAll(t, c)
	site.meet()
	restoreInPlace(t, c, older)
	site.meet()
	want := map[string]originapi.State{"premiere": originapi.NotYetLicensed, "tidied": originapi.Live}
	requireStates(t, c, want)

	remakeAll(t, c)
	save(t, c, newer)
	_, err = c.Operator.Purge(t.Context(), "tidied")
	require.NoError(t, err)
	site.meet()
	require.False(t, site.Ends(begun.Grant(begun.Tracks[0])), "the film is the same")
	for _, saved := range []string{newer, older} {
		restoreInPlace(t, c, saved)
		site.meet()
		requireStates(t, c, want)
	}
}

func TestARemakeThatARestoreOvertookIsRefused(t *testing.T) {
	t.Parallel()
	c, saved := origintest.Start(t, 1, nil), t.TempDir()
	publishSmall(c, 1, "film")
	save(t, c, saved)
	publishSmall(c, 2, "film")
	read, err := c.Operator.Title(t.Context(), "film")
	require.NoError(t, err)
	restoreInPlace(t, c, saved)
	withdraw(t, c, "film") // The count of changes is now the one that was read.
	require.Equal(t, http.StatusPreconditionFailed, wire.Status(remake(t, c, read)))
}

func TestARestoreLowersNoRating(t *testing.T) {
	t.Parallel()
	c, saved := origintest.Start(t, 1, nil), t.TempDir()
	site := enrolListSite(t, c, "quay")
	rate := func(name string, age *int) {
		draft, objects := origintest.Draft(name, 1, 3, 2000)
		draft.Details.Age = age
		c.Publish(draft, objects)
	}
	ages := map[string][2]*int{
		"raised": {new(0), new(18)}, "remade": {new(0), new(18)}, "no longer rated": {new(12), nil}, "lowered": {new(18), new(12)}, "rated at last": {nil, new(18)},
	}
	for name, age := range ages {
		rate(name, age[0])
	}
	save(t, c, saved)
	for name, age := range ages {
		rate(name, age[1])
	}
	site.meet()
	requireStates(t, c, map[string]originapi.State{"raised": originapi.Live})

	restoreInPlace(t, c, saved)
	reopen(c)
	entry, err := c.Operator.Title(t.Context(), "remade")
	require.NoError(t, err)
	draft, _ := origintest.Draft("remade", 1, 3, 2000) // Its first track is then that of the lost version.
	draft.Details.Age = new(1)
	_, err = c.Operator.CommitOnce(t.Context(), draft, originapi.Commit{Change: originapi.Change{Name: "remade", Changes: entry.Changes}, RemakeOf: entry.Manifest})
	require.NoError(t, err)
	site.meet()
	requireStates(t, c, map[string]originapi.State{
		"raised": originapi.Withdrawn, "remade": originapi.Withdrawn, "no longer rated": originapi.Withdrawn, "lowered": originapi.Live, "rated at last": originapi.Live,
	})
}

func TestATitleThatARestoreHasLostTellsOfItsTakedown(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		site := enrolListSite(t, c, "quay")
		save(t, c, saved)
		publishSmall(c, 1, "withdrawn", "purged", "only lost")
		publishSmall(c, 2, "only lost")
		withdraw(t, c, "withdrawn")
		purge(t, c, "purged")
		site.meet()
		restoreInPlace(t, c, saved)
		site.meet()
		for name, want := range map[string]bool{"withdrawn": true, "purged": true, "only lost": false, "new": false} {
			entry, err := c.Operator.Title(t.Context(), name)
			require.NoError(t, err)
			require.Equal(t, want, entry.TakenDown, name)
		}
	})
}
