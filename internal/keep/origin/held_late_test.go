package origin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestNoRecallSinceTheRestoreHidesOneThatALateSiteKnows(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		site, want := enrolListSite(t, c, "late"), heldAs{}
		for _, name := range []string{"brought back", "raised less", "embargoed"} {
			want[name] = originapi.HeldRecalled
			describe(c, name, 0, "first")
		}
		redate(t, c, "embargoed", 1, originapi.Licence{From: new(time.Now().Add(time.Hour))})
		describe(c, "embargoed", 0, "first")
		save(t, c, saved)
		for name := range want {
			describe(c, name, 18, "first")
		}
		site.meet()

		restoreInPlace(t, c, saved)
		reopen(c)
		withdraw(t, c, "brought back")
		describe(c, "brought back", 0, "second") // A list with no ages takes the backup's over.
		describe(c, "embargoed", 0, "second")
		describe(c, "raised less", 6, "second")
		site.meet()
		requireHeld(t, c, want)
	})
}

func TestAClosedOriginTakesOnlyStricterDates(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		enrolListSite(t, c, "gone")
		soon, later := new(time.Now().Add(time.Hour)), new(time.Now().Add(9*time.Hour))
		redate(t, c, "film", 1, originapi.Licence{Until: later})
		save(t, c, saved)
		restoreInPlace(t, c, saved)
		commit := func(seed uint64, dates originapi.Licence) error {
			draft, _ := origintest.Draft("film", seed, 3, 2000)
			_, err := c.Client(c.Credential(trust.RolePublisher, "night"), 0).CommitOnce(t.Context(), draft, originapi.Commit{Change: changeOf(t, c, "film"), Licence: dates})
			return err
		}
		require.ErrorContains(t, commit(1, originapi.Licence{Until: later}), "restored")
		require.ErrorContains(t, commit(1, originapi.Licence{From: soon, Until: new(time.Time)}), "restored")
		require.ErrorContains(t, commit(2, originapi.Licence{From: soon}), "restored")
		require.NoError(t, commit(1, originapi.Licence{From: soon}))
		reopen(c)
		purgeRoutinely(t, c)
		requireStates(t, c, map[string]originapi.State{"film": originapi.NotYetLicensed})
	})
}
