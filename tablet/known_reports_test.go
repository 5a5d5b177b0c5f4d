package tablet

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/known"
)

func TestKnownIssueATabletThatLosesPowerLosesItsLastReportUnnamed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		w.film(1, 4)
		w.realSite()
		time.Sleep(time.Minute)
		r := w.rider(withSpool(t.TempDir()))
		r.reporter.CountRefusal()
		refused := time.Now()
		time.Sleep(time.Minute)
		w.rider(withSpool(r.copied())).goToSite() // The first never meets a site.
		time.Sleep(2 * time.Minute)
		found, err := w.town.fleet.Incidents(t.Context(), fleetapi.Search{})
		require.NoError(t, err)
		isNamed := slices.ContainsFunc(found.Missing, func(g fleetapi.Gap) bool { return !g.From.After(refused) && !g.To.Before(refused) })
		known.Bug(t, len(found.Rows) > 0 || isNamed, "the history lacks the refusal, and does not name its time")
	})
}
