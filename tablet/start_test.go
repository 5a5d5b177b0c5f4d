package tablet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/history"
)

// The link is the reference city's against its ladder: the largest rung takes all of the start-up time.
func TestAStartWithNoWiFiIsAsBoldAsAPlayerByItself(t *testing.T) {
	w := newWorld(t)
	w.ladder(2, 4)
	r := w.rider(withCellular(w), func(c *Config) { c.Physics.CellularLinkMbps = 0.08 })
	view, err := r.open(r.limit(), "film", 0)
	require.NoError(t, err)
	_, part, err := view.feedOf(view.edition.mainLadder()...).serve(r.limit(), 0, false)
	require.NoError(t, err)
	require.Equal(t, 1, part.Rung)
}

func TestNoGetBeginsThatAProbeWouldEnd(t *testing.T) {
	w := newWorld(t)
	w.ladder(8, 4)
	r := w.rider(withCellular(w), func(c *Config) { c.Physics.CellularLinkMbps = 0.32 })
	view, err := r.open(r.limit(), "film", 0)
	require.NoError(t, err)
	f := view.feedOf(view.edition.mainLadder()...)
	f.expectProbes()
	_, _, err = f.serve(r.limit(), 0, false)
	require.NoError(t, err)
	r.locked(func() { require.True(t, r.noted(history.FellBack) == 1 || !f.stream.hasJustBegun()) })
	r.until(func() bool { return r.noted(history.FellBack) > 1 })
}
