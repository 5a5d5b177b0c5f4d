package cut

import (
	"cmp"
	"context"
	"fmt"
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

// Build tells the ffmpeg on PATH from others. It is empty if there is none.
func Build(ctx context.Context) string {
	var text strings.Builder
	hear := func(line string) { text.WriteString(line) }
	_ = job{program: "ffmpeg", arguments: words("-version"), output: hear}.run(ctx, "") // The runs that matter report any trouble.
	return text.String()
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

// checkPixels refuses a picture whose pixels change shape at one size, for an ffmpeg that takes up a new shape only with a new size.
// Its ffprobe still tells them apart.
func (v release) checkPixels(ctx context.Context, dir string, r recording) error {
	if v < ffmpegSix {
		return nil
	}
	var width, height string
	var changes bool
	least, most := map[string]float64{}, map[string]float64{}
	hear := func(line string) {
		switch key, value, _ := strings.Cut(line, "="); key {
		case "width":
			width = value
		case "height":
			height = value
		case "sample_aspect_ratio":
			size, pixel := width+"x"+height, cmp.Or(fraction(strings.Replace(value, ":", "/", 1)), 1)
			least[size], most[size] = min(cmp.Or(least[size], pixel), pixel), max(most[size], pixel)
			changes = changes || most[size] > least[size]*(1+stretchSlack)
		}
	}
	arguments := words("-skip_frame nokey -select_streams %d -show_entries frame=width,height,sample_aspect_ratio", r.picture.Index)
	err := job{program: "ffprobe", arguments: append(arguments, r.source()...), output: hear, overruns: r.overruns()}.run(ctx, dir)
	if err == nil && changes {
		return fmt.Errorf("the pixels of %s change shape, as from 4:3 to 16:9, and ffmpeg 6 would squeeze a part of it: publish it with ffmpeg 5.1", r.path)
	}
	return err
}
