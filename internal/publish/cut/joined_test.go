package cut

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASlipWithinARecordingMaySetItsClockBack(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		runs [][2]int // of frames, at 25 a second
		back bool
	}{
		"a slip":               {[][2]int{{0, 100}, {75, 200}}, false},
		"jitter at both ends":  {[][2]int{{0, 2}, {1, 100}, {98, 100}}, false},
		"a burst at the start": {[][2]int{{0, 1}, {0, 1}, {0, 1}, {0, 1}, {0, 100}}, false},
		"a long step back":     {[][2]int{{0, 200}, {140, 300}}, true},
		"a short second video": {[][2]int{{0, 100}, {0, 5}}, true},
		"a short first video":  {[][2]int{{0, 5}, {0, 100}}, true},
	} {
		var times clock
		for _, run := range c.runs {
			for frame := run[0]; frame < run[1]; frame++ {
				times.add(float64(frame) / 25)
			}
		}
		require.Equal(t, c.back, times.goesBack(), name)
	}
}
