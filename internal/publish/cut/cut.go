// Package cut has ffmpeg turn a video file into an HLS package. It surveys the file, converts each
// stream by itself, and then cuts the streams into a ladder of four rungs.
package cut

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/media/container"
)

// Recipe names the way that videos are cut. Changing it makes a new version of every video that is published again.
const Recipe = "4"

// chunkSeconds suits the short contacts between a vehicle and an access point.
const chunkSeconds = 4

// damage is a fault of the video file that ffmpeg didn't report itself.
type damage struct{ error }

// Video cuts the video file into the folder out, which appears only when it is complete. Its chunks are MP4 or TS. It tells
// advance of each further second of video in each of its passes.
func Video(ctx context.Context, video, out string, format container.Format, options Options, advance func(int64)) error {
	video, err := filepath.Abs(video)
	if err != nil {
		return err
	}
	dir := out + ".partial"
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(filepath.Join(dir, packageFolder), 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	r, t, err := prepare(ctx, dir, video, options, advance)
	if err != nil {
		return blame(video, err)
	}
	p := packer{dir: dir, recording: r, timeline: t, format: format, rungs: ladder(), advance: advance}
	if err := p.pack(ctx); err != nil {
		return fmt.Errorf("cutting %s: %w", video, err)
	}
	return os.Rename(filepath.Join(dir, packageFolder), out)
}

// blame names the video in an error that is its fault.
func blame(video string, err error) error {
	if _, failed := errors.AsType[unread](err); failed {
		return fmt.Errorf("%s is damaged, or could not be read to its end; %w", video, err)
	}
	_, damaged := errors.AsType[damage](err)
	if Refused(err) || damaged {
		return fmt.Errorf("%s is damaged, or not a video; %w", video, err)
	}
	return err
}

// prepare leaves the converted streams in dir.
func prepare(ctx context.Context, dir, video string, options Options, advance func(int64)) (recording, timeline, error) {
	r, err := probe(ctx, dir, video, options)
	if err != nil {
		return r, timeline{}, err
	}
	t, err := survey(ctx, dir, r)
	if r.parts != nil && t.rate != nil && (err != nil || lateFrames(r, t) != nil) {
		copied, whole, ok, failure := rejoin(ctx, dir, r, len(t.source))
		if ok || failure != nil {
			r, t, err = copied, whole, failure
		}
	}
	if err != nil {
		return r, t, err
	}
	err = convert(ctx, dir, r, t, advance)
	r.sounds = slices.DeleteFunc(r.sounds, func(s stream) bool { return t.silent[s.Index] })
	return r, t, err
}
