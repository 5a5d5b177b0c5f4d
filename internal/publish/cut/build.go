package cut

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
)

// listed gives what ffmpeg prints for an option such as -version. It is empty if there is no ffmpeg.
func listed(ctx context.Context, option string) string {
	var text strings.Builder
	hear := func(line string) { text.WriteString(line) }
	_ = job{program: "ffmpeg", arguments: []string{option}, output: hear}.run(ctx, "") // The runs that matter report any trouble.
	return text.String()
}

// Build tells the ffmpeg on PATH from others. It is empty if there is none.
func Build(ctx context.Context) string { return listed(ctx, "-version") }

// HasEncoders reports whether there is an ffmpeg on PATH that can make any last resort.
func HasEncoders(ctx context.Context) bool {
	_, err := exec.LookPath("ffprobe")
	encoders := listed(ctx, "-encoders")
	return err == nil && strings.Contains(encoders, " libx264 ") && strings.Contains(encoders, " libx265 ")
}

// checkZscale refuses colours that the ffmpeg on PATH has no filter for.
func checkZscale(ctx context.Context, r recording, frames []frame) error {
	needsZscale := func(f frame) bool { return !f.colour.isPlain() }
	if slices.ContainsFunc(frames, needsZscale) && !strings.Contains(listed(ctx, "-filters"), " zscale ") {
		return fmt.Errorf("%s has HDR or a wide gamut, and the ffmpeg on PATH has no zscale filter to convert that: use one that is built with libzimg, as Debian's is", r.path)
	}
	return nil
}
