package cut

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// An AVI says when each frame is decoded, and not when it is shown. If frames are stored out of order, ffmpeg shows each
// at the time of the packet that brings it out of the decoder. That is some frames late, however long those last.
// Some writers make up for that and others don't, and the file doesn't say which.

const (
	// lagFrames is the most frames by which a picture is late.
	lagFrames = 3
	// stretchFrames is how many frames in a row show a rate. Fewer are a late start, or a gap.
	stretchFrames = 4
)

// checkLag refuses an AVI whose lag may be large, or may change with its frame rate.
func checkLag(r recording) error {
	if r.format != "avi" || r.picture.Delay == 0 {
		return nil
	}
	var rate string
	switch packets := r.airings[r.picture.Index].packets; {
	case lagFrames*rateSpread(packets) > stepSlack:
		rate = "a changing frame rate"
	case openingLag(packets, r.picture.Delay) > stepSlack:
		rate = "a low frame rate at its start"
	default:
		return nil
	}
	frames := "B-frames"
	if strings.HasPrefix(r.picture.Codec, "mpeg") && r.picture.Codec != "mpeg4" { // These hold one back even if none is out of order.
		frames = "MPEG frames that the decoder holds back,"
	}
	return fmt.Errorf("%s has %s and %s, and AVI doesn't say when such frames are shown: "+
		"export the film again as a plain MP4, and publish that", r.path, frames, rate)
}

// openingLag gives the seconds by which the whole picture is late if its writer, like ffmpeg, has not made up for the delay.
// That is how long the first frames last. Such a writer then has the same steps twice, while a late start has its step once.
func openingLag(packets []airedPacket, delay int) float64 {
	if len(packets) <= 2*delay {
		return 0
	}
	return min(packets[delay].decoded-packets[0].decoded, packets[2*delay].decoded-packets[delay].decoded)
}

// rateSpread gives the seconds by which every frame of the slowest stretch outlasts every frame of the fastest.
func rateSpread(packets []airedPacket) float64 {
	var lengths []float64
	slowest, fastest := 0.0, math.Inf(1)
	for i := 1; i < len(packets); i++ {
		lengths = append(lengths, packets[i].decoded-packets[i-1].decoded)
		if len(lengths) < stretchFrames {
			continue
		}
		slowest = max(slowest, slices.Min(lengths))
		fastest = min(fastest, slices.Max(lengths))
		lengths = lengths[1:]
	}
	return max(0, slowest-fastest)
}
