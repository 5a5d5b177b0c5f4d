package tablet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The link is the reference city's against its ladder: the largest rung takes all of the start-up time.
func TestAStartWithNoWiFiIsAsBoldAsAPlayerByItself(t *testing.T) {
	w := newWorld(t)
	var rungs []int
	for _, probes := range []bool{false, true} {
		w.ladder(2, 4)
		r := w.rider(withCellular(w), func(c *Config) { c.Physics.CellularLinkMbps = 0.08 })
		view, err := r.open(r.limit(), "film", 0)
		require.NoError(t, err)
		f := view.feedOf(view.edition.mainLadder()...)
		if probes {
			f.expectProbes()
		}
		_, part, err := f.serve(r.limit(), 0, false)
		require.NoError(t, err)
		rungs = append(rungs, part.Rung)
	}
	require.Equal(t, []int{1, 2}, rungs)
}
