package cut

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// tenths gives a frame for each tenth of a second.
func tenths(from, to, lasts float64) (frames []span) {
	for at := from; at < to; at += 0.1 {
		frames = append(frames, span{at, at + lasts})
	}
	return frames
}

func TestAnAccountAllowsALongFilmNoMoreThanAShortOne(t *testing.T) {
	for _, length := range []float64{10, 7200} {
		film, all, holed := span{0, length}, tenths(0, length, 0), slices.Concat(tenths(0, 4, 0), tenths(5, length, 0))
		for want, a := range map[string]account{
			"^$":                {given: all, decoded: all, converted: film},
			"would lack":        {given: all, decoded: holed, converted: film},
			"belongs elsewhere": {given: holed, decoded: all, converted: film},
			"would begin":       {given: all, decoded: all, converted: span{0.5, length}},
			"would end":         {given: all, decoded: all, converted: span{0, length - 0.5}},
		} {
			a.stream, a.isAllTimed = stream{Kind: "video", Width: 2, Codec: "h264"}, true
			require.Regexp(t, want, a.discrepancy(film, false))
		}
	}
}

func TestASoundMayDriftALittleButNotSlip(t *testing.T) {
	for name, c := range map[string]struct {
		frames []span
		lost   float64
	}{
		"a pause":                         {slices.Concat(tenths(0, 4, 0.1), tenths(9, 20, 0.1)), 0},
		"a recorder's drift in two hours": {tenths(0, 7200, 0.10001), 0},
		"a slip":                          {slices.Concat(tenths(0, 3.95, 0.1), tenths(3.5, 20, 0.1)), 0.5},
		"a wrong sample rate":             {tenths(0, 100, 0.109), 9},
	} {
		lost, _ := lateSound(c.frames)
		require.InDelta(t, c.lost, lost, 0.11, name)
	}
}
