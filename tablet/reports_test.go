package tablet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

// requireRefusals waits until the history has them, and gives their incidents.
func (w *world) requireRefusals(count int) []fleetapi.Incident {
	time.Sleep(2 * time.Minute)
	found, err := w.town.fleet.Incidents(w.Context(), fleetapi.Search{})
	require.NoError(w, err)
	sum := 0
	for _, i := range found.Rows {
		sum += i.Count
	}
	require.Equal(w, count, sum)
	return found.Rows
}

func TestATabletThatStopsInOrderLosesNoReport(t *testing.T) {
	for name, isSent := range map[string]func(*world, *rider) bool{
		"at a site":     func(_ *world, r *rider) bool { r.goToSite(); return true },
		"with no modem": func(*world, *rider) bool { return false },
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				w, spool := newTown(t), t.TempDir()
				w.film(1, 4)
				w.realSite()
				r := w.rider(withSpool(spool))
				isSent := isSent(w, r)
				time.Sleep(20 * time.Second)
				r.reported() // The next is not due.
				r.reporter.CountRefusal()
				refused := time.Now()
				r.halt()
				if isSent {
					w.requireRefusals(1)
				}
				time.Sleep(5 * time.Minute)
				w.rider(withSpool(spool)).goToSite()
				require.WithinDuration(t, refused, w.requireRefusals(1)[0].From, time.Second)
			})
		})
	}
}
