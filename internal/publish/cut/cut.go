// Package cut has ffmpeg turn a video file into an HLS package. It surveys the file, converts each
// stream by itself, and then cuts the streams into a ladder of four rungs.
package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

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
		return cmp.Or(checkRoom(dir), blame(video, err))
	}
	p := packer{dir: dir, recording: r, timeline: t, format: format, rungs: ladder(), advance: advance}
	if err := p.pack(ctx); err != nil {
		return cmp.Or(checkRoom(dir), fmt.Errorf("cutting %s: %w", video, err))
	}
	return os.Rename(filepath.Join(dir, packageFolder), out)
}

// checkRoom tells whether a failure may come of a full disk. ffmpeg leaves some files empty or cut short without a word.
func checkRoom(dir string) error {
	err := os.WriteFile(filepath.Join(dir, "room"), make([]byte, 1<<20), 0o600)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fullDisk(dir)
	}
	return nil
}

func fullDisk(dir string) error { return fmt.Errorf("the disk under %s is full", dir) }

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
	if err == nil {
		err = checkZscale(ctx, r, t.source)
	}
	if err != nil {
		return r, t, err
	}
	encoded, err := convert(ctx, dir, r, t, advance)
	if err == nil {
		err = checkNoHoles(ctx, dir, r)
	}
	if err == nil {
		t.texts, err = readTexts(ctx, dir, r, t)
	}
	if err != nil {
		return r, t, err
	}
	r.sounds = slices.DeleteFunc(r.sounds, func(s stream) bool { return t.silent[s.Index] && !r.isPartOfASound(s) })
	if err := checkAccounts(ctx, dir, r, t, encoded); err != nil {
		return r, t, err
	}
	for _, sound := range r.splitSounds {
		if err := sound.join(ctx, dir, t.seconds()); err != nil {
			return r, t, err
		}
		r.sounds = without(r.sounds, sound.tracks[1:])
	}
	return r, t, nil
}

// readTexts gives the subtitles, and then the captions.
func readTexts(ctx context.Context, dir string, r recording, t timeline) ([]text, error) {
	subtitles, err := readSubtitles(ctx, dir, r, t)
	if err != nil || t.captionedFrames() == 0 {
		return subtitles, err
	}
	captions, err := readCaptions(ctx, dir, r, t)
	return append(subtitles, captions...), err
}
