package cut

import (
	"fmt"
	"math"
	"strings"
)

// An AVI says when each frame is decoded, and not when it is shown. If frames are stored out of order, ffmpeg shows each
// at the time of the packet that brings it out of the decoder. That is some frames late, however long those last.

const (
	// unnoticedLag is a little over three frames of a film. So much is left alone, so that such files are cut as they always were.
	unnoticedLag = 0.13
	// lagFrames is by how many frames writers differ in where they store one.
	lagFrames = 3
)

// findLag gives the seconds by which ffmpeg shows the whole picture late. The writer is the program that the file names.
func findLag(r recording, writer string) (float64, error) {
	packets, delay := r.airings[r.picture.Index].packets, r.picture.Delay
	if r.format != "avi" || delay == 0 || len(packets) <= 2*delay {
		return 0, nil
	}
	unclear := fmt.Errorf("%s has B-frames and a changing frame rate, and AVI doesn't say when such frames are shown: "+
		"export the film again as a plain MP4, and publish that", r.path)
	// ffmpeg stores each packet where it is decoded, which keeps the lag the same throughout. Xvid hides those times from it.
	keepsItsLag := strings.HasPrefix(writer, "Lavf") && (r.picture.Codec != "mpeg4" || r.picture.Tag == "FMP4")
	if !keepsItsLag && changesItsRate(packets[1:]) {
		return 0, unclear
	}
	// An encoder begins as far ahead as its first frames last. A longer wait is a picture that begins late.
	lag := packets[delay].decoded - packets[0].decoded
	firstFrames := packets[2*delay].decoded - packets[delay].decoded
	switch {
	case min(lag, firstFrames) <= unnoticedLag:
		return 0, nil
	case math.Abs(lag-firstFrames) > unnoticedLag:
		return 0, unclear
	}
	return lag, nil
}

// changesItsRate reports a stretch whose frames last much longer or shorter than the first ones. A lone gap is none.
func changesItsRate(packets []airedPacket) bool {
	lagAt := func(i int) float64 { return packets[i+lagFrames].decoded - packets[i].decoded }
	var inARow int
	for i := range len(packets) - lagFrames {
		inARow++
		if math.Abs(lagAt(i)-lagAt(0)) <= stepSlack {
			inARow = 0
		}
		if inARow > 2*lagFrames {
			return true
		}
	}
	return false
}

// onTime gives the filters that take the lag out of the decoded picture.
func (r recording) onTime() []string {
	if r.lag == 0 {
		return nil
	}
	return []string{fmt.Sprintf("setpts=round(PTS-%f/TB)", r.lag)}
}
