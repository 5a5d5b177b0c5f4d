package container

import "math"

// delay gives the seconds by which a track's edit list puts it off: an empty edit, less what the next one skips.
func (t track) delay(moov []byte) float64 {
	edits := fullBox(find(t.trak, "edts", "elst"))
	edits.next(4) // their count
	length, from := edits.time(), edits.time()
	timescale := afterDates(find(moov, "mvhd"))
	isEmpty := from == math.MaxUint64 || edits.version == 0 && from == math.MaxUint32
	if !isEmpty || timescale == 0 {
		return 0
	}
	edits.next(4) // its rate
	edits.time()  // the next one's length
	skipped := float64(edits.time()) / float64(t.timescale)
	return max(float64(length)/float64(timescale)-skipped, 0)
}
