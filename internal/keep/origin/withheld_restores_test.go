package origin_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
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

func TestNoPublishBeforeTheHandBackLiftsALostEmbargoUnasked(t *testing.T) {
	t.Parallel()
	c, saved := origintest.Start(t, 1, nil), t.TempDir()
	site := enrolListSite(t, c, "quay")
	publishSmall(c, 1, "film", "withdrawn", "released")
	withdraw(t, c, "withdrawn")
	save(t, c, saved)
	for _, name := range []string{"film", "withdrawn", "released"} {
		redate(t, c, name, 1, originapi.Licence{From: new(time.Now().Add(time.Hour))})
	}
	site.meet()

	restoreInPlace(t, c, saved)
	until := new(time.Now().Add(48 * time.Hour))
	for name, dates := range map[string]originapi.Licence{"film": {Until: until}, "withdrawn": {}} {
		entry, err := c.Operator.Title(t.Context(), name)
		require.NoError(t, err)
		draft, _ := origintest.Draft(name, 1, 3, 2000)
		_, err = c.Operator.CommitOnce(t.Context(), draft, originapi.Commit{Change: originapi.Change{Name: name, Changes: entry.Changes}, Licence: dates})
		require.Equal(t, http.StatusConflict, wire.Status(err))
		require.ErrorContains(t, err, "give both its dates")
	}
	redate(t, c, "released", 1, originapi.Licence{From: new(time.Time), Until: until})
	site.meet()
	redate(t, c, "film", 1, originapi.Licence{Until: until})
	publishSmall(c, 1, "withdrawn")
	requireStates(t, c, map[string]originapi.State{"film": originapi.NotYetLicensed, "withdrawn": originapi.NotYetLicensed, "released": originapi.Live})
}
