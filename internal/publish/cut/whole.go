package cut

import (
	"errors"
	"fmt"
	"regexp"

	"velmora.example/roadside.git/internal/media/hls"
)

// lengthSlack is by how many seconds a whole file's header may overstate its length, as some recorders' do.
const lengthSlack = 2

// checkWhole refuses a recording of which ffmpeg has found only a part, without complaint. The last stream ends at end.
func checkWhole(r recording, p packets, frames []frame, end float64) error {
	if r.format == "dash" && !r.Capture { // ffmpeg ends a stream without a word at a segment that is empty or missing.
		for i := range r.timed() {
			end = min(end, p.ends[i])
		}
	}
	if end+longestHold(frames) < r.length-lengthSlack {
		return damage{fmt.Errorf("it ends after %.1f s, and its header gives %.1f s: is it only half copied?", end, r.length)}
	}
	if r.format == "dash" && r.length > 0 && p.ends[0] > r.length+hls.RoundingSlack {
		return misread(r, r.picture, fmt.Sprintf("would last %.1f s, and the manifest ends it after %.1f s", p.ends[0], r.length))
	}
	return checkBlanks(r, p)
}

// checkBlanks refuses uncompressed frames that are all zeros, as an unfinished copy leaves them. In most YUV no picture is.
// Otherwise that is black, and counts only at the end of the file.
func checkBlanks(r recording, p packets) error {
	switch {
	case p.hasBlank && r.picture.zerosAreGreen():
		return damage{errors.New("frames of it are nothing but zeros: is it only half copied?")}
	case p.hasBlank && r.endsInZeros && !r.Capture:
		return cutShort("it ends in frames that are nothing but zeros")
	}
	return nil
}

// checkLastFrames refuses a broadcast that is cut between two packets, where its picture shows that.
func checkLastFrames(r recording, picture airing) error {
	decoderIsMute := r.picture.Codec == "hevc" // It doesn't complain of half a frame.
	if !r.Capture && (picture.lacksLastFrames() || r.transport.EndsFull && decoderIsMute) {
		return cutShort("its last frames are not all there")
	}
	return nil
}

var yuvFormat = regexp.MustCompile(`^(a?yuv|yuyv|yvyu|uyvy|uyyvyy|y21)`)

// zerosAreGreen reports whether a picture is YUV with unsigned chroma. QuickTime's yuv2 and yuv4 store it signed.
func (s stream) zerosAreGreen() bool {
	return yuvFormat.MatchString(s.PixelFormat) && s.Tag != "yuv2" && s.Codec != "yuv4"
}

// longestHold gives the most seconds for which a frame is shown. A file may not say how long its last one is.
func longestHold(frames []frame) (seconds float64) {
	for i := 1; i < len(frames); i++ {
		seconds = max(seconds, frames[i].at-frames[i-1].at)
	}
	return seconds
}
