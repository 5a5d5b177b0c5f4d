package cut

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
)

// release is the major version of an ffmpeg's filters, since a build from git has no number of its own. It is 0 if unknown.
type release int

const ffmpegSix, ffmpegSeven release = 9, 10

// releaseOnPath asks ffmpeg.
func releaseOnPath(ctx context.Context, dir string) (found release) {
	hear := func(line string) { found = max(found, releaseIn(line)) }
	_ = job{program: "ffmpeg", arguments: words("-version"), output: hear}.run(ctx, dir) // The runs that matter report any trouble.
	return found
}

// releaseIn reads a line of ffmpeg's versions.
func releaseIn(line string) (found release) {
	_, _ = fmt.Sscanf(strings.TrimSpace(line), "libavfilter %d.", &found) // Other lines leave it 0.
	return found
}

// checkRelease tells whether a refusal comes of an ffmpeg that is too new, and not of the video.
func checkRelease(ctx context.Context, dir string, refusal error) error {
	if Refused(refusal) && releaseOnPath(ctx, dir).isTooNew() {
		return fmt.Errorf("cutting a video file needs ffmpeg 5.1 to 6.1, and the one on PATH is 7 or later; %w", refusal)
	}
	return nil
}

func (v release) isTooNew() bool { return v >= ffmpegSeven }

// checkPixels refuses a picture whose pixels change shape, for an ffmpeg that gives all frames the shape of the first.
// Its ffprobe still tells them apart.
func (v release) checkPixels(ctx context.Context, dir string, r recording) error {
	if v < ffmpegSix {
		return nil
	}
	least, most := math.Inf(1), 0.0
	hear := func(line string) {
		ratio, isShape := strings.CutPrefix(line, "sample_aspect_ratio=")
		if pixel := fraction(strings.Replace(ratio, ":", "/", 1)); isShape {
			least, most = min(least, cmp.Or(pixel, 1)), max(most, cmp.Or(pixel, 1))
		}
	}
	arguments := words("-skip_frame nokey -select_streams %d -show_entries frame=sample_aspect_ratio", r.picture.Index)
	err := job{program: "ffprobe", arguments: append(arguments, r.source()...), output: hear, overruns: r.overruns()}.run(ctx, dir)
	if err == nil && most > least*(1+stretchSlack) {
		return fmt.Errorf("the pixels of %s change shape, as from 4:3 to 16:9, and ffmpeg 6 would squeeze a part of it: publish it with ffmpeg 5.1", r.path)
	}
	return err
}
