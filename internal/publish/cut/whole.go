package cut

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
)

// lengthSlack is by how many seconds a whole file's header may overstate its length, as some recorders' do.
const lengthSlack = 2

// checkWhole refuses a recording of which ffmpeg has found only a part, without complaint. The last stream ends at end.
func checkWhole(r recording, p packets, frames []frame, end float64) error {
	if p.clock.goesBack() && r.reelFrames == nil {
		return joinedError(r)
	}
	if r.longest > 0 && end > r.longest {
		return fmt.Errorf("%s is several videos joined end to end, and ffmpeg would add a frozen stretch to them: "+
			"publish the parts as an .ffconcat list", r.path)
	}
	if r.format == "dash" { // ffmpeg ends a stream without a word at a segment that is empty or missing.
		for i := range r.timed() {
			end = min(end, p.ends[i])
		}
	}
	if end+longestHold(frames) < r.length-lengthSlack {
		return damage{fmt.Errorf("it ends after %.1f s, and its header gives %.1f s: is it only half copied?", end, r.length)}
	}
	return checkBlanks(r, p)
}

// checkBlanks refuses uncompressed frames that are all zeros, as an unfinished copy leaves them. In most YUV no picture is.
// Otherwise that is black, so they must be a good part of the film, and the file must end in them.
func checkBlanks(r recording, p packets) error {
	const longestFadeOut = 0.1 // of the film
	if !p.hasBlank {
		return nil
	}
	blankEnd := p.ends[0] - p.filledUntil
	if r.picture.zerosAreGreen() || blankEnd > max(lengthSlack, longestFadeOut*p.ends[0]) && endsInZeros(r.path) {
		return damage{errors.New("frames of it are nothing but zeros: is it only half copied?")}
	}
	return nil
}

var yuvFormat = regexp.MustCompile(`^(a?yuv|yuyv|yvyu|uyvy|uyyvyy|y21)`)

// zerosAreGreen reports whether a picture is YUV with unsigned chroma. QuickTime's yuv2 and yuv4 store it signed.
func (s stream) zerosAreGreen() bool {
	return yuvFormat.MatchString(s.PixelFormat) && s.Tag != "yuv2" && s.Codec != "yuv4"
}

func endsInZeros(path string) bool {
	tail := make([]byte, leastBlankBytes)
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	size, _ := f.Seek(0, io.SeekEnd)
	_, err = f.ReadAt(tail, size-leastBlankBytes)
	return err == nil && len(bytes.Trim(tail, "\x00")) == 0
}

// longestHold gives the most seconds for which a frame is shown. A file may not say how long its last one is.
func longestHold(frames []frame) (seconds float64) {
	for i := 1; i < len(frames); i++ {
		seconds = max(seconds, frames[i].at-frames[i-1].at)
	}
	return seconds
}
