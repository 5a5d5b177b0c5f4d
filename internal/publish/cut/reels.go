package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
)

// reel is an entry of an .ffconcat list, with its file as that is by itself.
type reel struct {
	entry
	recording
	alone timeline
	// stretch is its time on the list's clock, which is shift ahead of the file's.
	stretch span
	shift   float64
}

// readReels refuses a list unless each of its files would be published by itself, and places them.
func (r *recording) readReels(ctx context.Context, dir string) error {
	entries, err := readList(r.path)
	if err != nil {
		return err
	}
	files := map[string]reel{}
	var end float64
	for i, e := range entries {
		part, isRead := files[e.name]
		if !isRead {
			part, err = readReel(ctx, dir, filepath.Join(filepath.Dir(r.path), e.name), r.Options)
		}
		if err != nil {
			return fmt.Errorf("its part %s: %w", e.name, err)
		}
		files[e.name] = part
		part.entry = e
		err = part.checkPoints()
		if err != nil {
			return err
		}
		r.statesDurations = r.statesDurations || e.duration != nil
		r.needsExactList = part.place(end, i == len(entries)-1) || r.needsExactList
		r.reels, end = append(r.reels, part), part.stretch.to
	}
	r.reelFrames = framesOf(r.reels)
	if !r.needsExactList {
		return nil
	}
	return writeExactList(dir, r.path, r.reels)
}

func readReel(ctx context.Context, dir, path string, options Options) (part reel, err error) {
	_, isText, err := sniff(path, options)
	if err != nil || isText {
		return part, cmp.Or(err, errors.New("it names other files, and a list may name only videos and stills"))
	}
	part.recording, err = probe(ctx, dir, path, options)
	if err != nil {
		return part, err
	}
	part.isReel = true
	part.alone, err = survey(ctx, dir, part.recording)
	return part, err
}

// chooseAsFirstReel gives a list the streams that its first file keeps. ffmpeg's own description of them lacks their roles.
func (r *recording) chooseAsFirstReel(d description) error {
	first := r.reels[0]
	if slices.ContainsFunc(first.kept(), func(s stream) bool { return s.Index >= len(d.Streams) }) {
		return errReadingsDiffer
	}
	r.picture = d.Streams[first.picture.Index]
	r.sounds, r.subtitles, r.splitSounds = slices.Clone(first.sounds), first.subtitles, first.splitSounds
	return nil
}

// checkReelsAlike refuses a list unless each file has each of its streams where the list has one of the same kind.
// ffmpeg reads every file as if it had the first one's header.
func (r recording) checkReelsAlike() error {
	known := map[int]stream{}
	for _, s := range r.kept() {
		known[s.Index] = s
	}
	for _, part := range r.reels {
		if difference := part.differenceFrom(r, known); difference != "" {
			return unlikeError(r, part.name+" has "+difference)
		}
	}
	return nil
}

// framesOf gives nil if a reel is a capture, whose ragged start comes out otherwise in a list.
func framesOf(reels []reel) frameSet {
	frames := frameSet{}
	for _, part := range reels {
		if part.capture {
			return nil
		}
		for _, f := range part.alone.source {
			frames.add(f)
		}
	}
	return frames
}

// reelsLeadIn reports a list whose clock goes back only for what leads up to the start of a trimmed file.
func (r recording) reelsLeadIn() bool { return r.reelFrames != nil && !r.statesDurations }

func unlikeError(list recording, how string) error {
	return fmt.Errorf("the parts of %s are not alike: %s. Convert them alike, or join them into one file with ffmpeg's concat filter", list.path, how)
}

// checkReelFrames refuses a list that shows a frame which none of its files has. Headers can differ in more ways
// than ffprobe tells, and a decoder with the wrong one need not complain.
func checkReelFrames(list recording, t timeline) error {
	shownUntil := t.start
	for _, f := range t.source {
		if list.reelFrames != nil && f.at > shownUntil && !list.reelFrames.has(f) {
			return unlikeError(list, fmt.Sprintf("the picture at %.1f s gets other pixels, colours or shape from the first part's header", f.at-t.start))
		}
		shownUntil = max(shownUntil, f.at)
	}
	return nil
}

// frameSet tells frames apart by all that decides how they are shown. It has the shapes of the pixels for each look.
type frameSet map[look][]float64

// look is a frame's pixels, and what they mean.
type look struct {
	sum    int64
	colour colour
}

func (f frame) look() look {
	c := *f.colour
	c.matrix = cmp.Or(scaleMatrices[c.matrix], c.matrix) // BT.601 has two names.
	return look{f.sum, c}
}

func (s frameSet) add(f frame) {
	pixel := cmp.Or(f.shape.pixel, 1)
	if !slices.Contains(s[f.look()], pixel) {
		s[f.look()] = append(s[f.look()], pixel)
	}
}

func (s frameSet) has(f frame) bool {
	return slices.ContainsFunc(s[f.look()], func(pixel float64) bool { return math.Abs(cmp.Or(f.shape.pixel, 1)/pixel-1) <= stretchSlack })
}

// kept gives all the streams that are published.
func (r recording) kept() []stream { return slices.Concat(r.timed(), r.subtitles) }

// differenceFrom says what a reel has that its list would lose or misread, if anything. It adds the languages that
// only this reel names to the list's streams, which are known by index.
func (r recording) differenceFrom(list recording, known map[int]stream) string {
	if r.aperture != list.aperture {
		return "a turn or a crop that would be lost"
	}
	if r.editing != "" {
		return "a trim that would put it out of step"
	}
	for _, s := range r.kept() {
		first, found := known[s.Index]
		if !found || first.Kind != s.Kind {
			return fmt.Sprintf("%s as stream %d, and the first part has not", s.Kind, s.Index)
		}
		first.Tags.Language = cmp.Or(first.language(), s.language())
		known[s.Index] = first
		traits := [][3]string{
			{"coding", s.Codec, first.Codec},
			{"unit of time", s.TimeBase, first.TimeBase},
			{"language", cmp.Or(s.language(), first.language()), first.language()},
			{"role", s.role(), first.role()},
			{"speakers", r.speakersOf(s), list.speakersOf(s)},
		}
		if s.Codec == "vorbis" { // Its packets mean nothing without the codebooks there.
			traits = append(traits, [3]string{"Vorbis header", s.Header, first.Header})
		}
		if !r.isBroadcast() { // whose packets say these themselves
			traits = append(traits, [3]string{"sample rate", s.SampleRate, first.SampleRate},
				[3]string{"count of channels", fmt.Sprint(s.Channels), fmt.Sprint(first.Channels)})
		}
		for _, trait := range traits {
			if trait[1] != trait[2] {
				return fmt.Sprintf("the %s %s in stream %d, and another part has %s", trait[0], trait[1], s.Index, trait[2])
			}
		}
	}
	return ""
}

func (s stream) role() string {
	switch {
	case s.isPicture():
		return "main"
	case s.Disposition.Commentary != 0:
		return "commentary"
	case s.Disposition.Described != 0:
		return "description"
	case s.Disposition.Forced != 0 && s.Kind == "subtitle":
		return "forced"
	}
	return "main"
}

// speakersOf names those of a track that is part of a sound.
func (r recording) speakersOf(track stream) string {
	for _, sound := range r.splitSounds {
		at := slices.IndexFunc(sound.tracks, func(s stream) bool { return s.Index == track.Index })
		if at >= 0 {
			return strings.Join(sound.speakers[at], "+")
		}
	}
	return "of a whole sound"
}

// language is empty if the stream names none.
func (s stream) language() string {
	if s.Tags.Language == "und" {
		return ""
	}
	return s.Tags.Language
}
