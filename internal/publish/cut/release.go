package cut

import (
	"context"
	"fmt"
	"strings"
)

// checkRelease tells whether a refusal comes of an ffmpeg that is too new, and not of the video.
func checkRelease(ctx context.Context, dir string, refusal error) (tooNew error) {
	if !Refused(refusal) {
		return nil
	}
	hear := func(line string) {
		if isTooNew(line) {
			tooNew = fmt.Errorf("cutting a video file needs ffmpeg 5.1 to 6.1, and the one on PATH is 7 or later; %w", refusal)
		}
	}
	_ = job{program: "ffmpeg", arguments: words("-version"), output: hear}.run(ctx, dir) // Without an answer, the refusal stands.
	return tooNew
}

// isTooNew reads a line of ffmpeg's versions. It goes by a library's, since a build from git has no number of its own.
func isTooNew(line string) bool {
	const filtersOfSeven = 10
	var major int
	_, err := fmt.Sscanf(strings.TrimSpace(line), "libavfilter %d.", &major)
	return err == nil && major >= filtersOfSeven
}
