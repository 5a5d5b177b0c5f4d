package container

import (
	"math"
	"slices"
)

// StepSlack is the seconds by which streams may be out of step, before a viewer notices.
const StepSlack = 0.125

// A delay is what a track's edit list adds to the times in its segments, in seconds.
type delay struct {
	// empty is the edit with which it begins, and net that less what the next one skips.
	empty, net float64
}

func (t track) readDelay(moov []byte) delay {
	edits := fullBox(find(t.trak, "edts", "elst"))
	edits.next(4) // their count
	length, from := edits.time(), edits.time()
	timescale := afterDates(find(moov, "mvhd"))
	isEmpty := from == math.MaxUint64 || edits.version == 0 && from == math.MaxUint32
	if !isEmpty || timescale == 0 {
		return delay{}
	}
	edits.next(4) // its rate
	edits.time()  // the next one's length
	empty, skipped := float64(length)/float64(timescale), float64(edits.time())/float64(t.timescale)
	return delay{empty, max(empty-skipped, 0)}
}

// EditedApart gives the seconds by which edit lists alone put one track after another, which hls.js ignores.
// Packagers allow for reordered frames in either part of a delay, so both must differ.
func EditedApart(inits []Init) float64 {
	var empty, net []float64
	for _, init := range inits {
		for _, t := range init.tracks {
			empty, net = append(empty, t.delay.empty), append(net, t.delay.net)
		}
	}
	if len(empty) == 0 {
		return 0
	}
	return min(slices.Max(empty)-slices.Min(empty), slices.Max(net)-slices.Min(net))
}
