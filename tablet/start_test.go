package tablet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/history"
)

// aloneOn opens a ladder on a tablet that has only a cellular link, which it takes to have the given rate.
func aloneOn(t *testing.T, mbps float64) (*rider, servedFeed) {
	w := newWorld(t)
	w.ladder(8, 4)
	r := w.rider(withCellular(w), func(c *Config) { c.Physics.CellularLinkMbps = mbps })
	view, err := r.open(r.limit(), "film", 0)
	require.NoError(t, err)
	view.opening.Lookup = 0 // It would depend on the machine.
	return r, view.lockedFeed(view.edition.MainLadder()...)
}

func TestAStartWithNoWiFiTakesTheBestRungThatComesQuickly(t *testing.T) {
	// A rung takes 0.56 s at the first rate of each pair, and 0.63 s at the second.
	for mbps, rung := range map[float64]int{0.32: 0, 0.28: 1, 0.16: 1, 0.14: 2, 0.08: 2} {
		t.Run(fmt.Sprint(mbps), func(t *testing.T) {
			r, f := aloneOn(t, mbps)
			_, part, err := f.serve(r.limit(), 0, false)
			require.NoError(t, err)
			require.Equal(t, rung, part.Rung)
		})
	}
}

func TestNoGetBeginsThatAProbeWouldEnd(t *testing.T) {
	r, f := aloneOn(t, 0.32)
	f.ExpectProbes()
	_, _, err := f.serve(r.limit(), 0, false)
	require.NoError(t, err)
	r.locked(func() { require.True(t, r.noted(history.FellBack) == 1 || !f.loader.hasJustBegun()) })
	r.until(func() bool { return r.noted(history.FellBack) > 1 })
}

func TestTheWaitForATitleToOpenCountsTowardsItsStart(t *testing.T) {
	r, f := aloneOn(t, 0.32)
	f.view.opening.Lookup = 1.5
	_, part, err := f.serve(r.limit(), 0, false)
	require.NoError(t, err)
	require.Equal(t, 2, part.Rung)
}
