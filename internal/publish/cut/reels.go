package cut

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

// reel is a file of an .ffconcat list, as it is by itself.
type reel struct {
	recording
	alone timeline
}

// readReels refuses a list unless each of its files would be published by itself, and has each of its
// streams where the list has one of the same kind. ffmpeg reads every file as if it had the first one's header.
func (r *recording) readReels(ctx context.Context, dir string) error {
	paths, err := Parts(ctx, r.path, r.Options)
	if err != nil {
		return err
	}
	known := map[int]stream{}
	for _, s := range r.kept() {
		known[s.Index] = s
	}
	var reels []reel
	for _, path := range paths {
		var part reel
		part.recording, err = probe(ctx, dir, path, r.Options)
		if err == nil {
			part.isReel = true
			part.alone, err = survey(ctx, dir, part.recording)
		}
		if err != nil {
			return fmt.Errorf("its part %s: %w", filepath.Base(path), err)
		}
		if difference := part.differenceFrom(*r, known); difference != "" {
			return unlikeError(*r, filepath.Base(path)+" has "+difference)
		}
		reels = append(reels, part)
	}
	r.reelFrames = framesOf(reels)
	if slices.ContainsFunc(reels, func(part reel) bool { return part.needsOwnEditing }) {
		r.reels = reels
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

// playedReels gives a list's reels in its order, each as often as it is played.
func (r recording) playedReels(ctx context.Context) (played []reel, err error) {
	paths, err := readParts(ctx, r, r.source())
	for _, path := range paths {
		at := slices.IndexFunc(r.reels, func(part reel) bool { return part.path == path })
		if at < 0 {
			return nil, errReadingsDiffer
		}
		played = append(played, r.reels[at])
	}
	return played, err
}

// reelShifts gives how far a list moves each reel that it plays, or nil if it plays only a part of one.
func (r recording) reelShifts(played []reel) (shifts []float64) {
	rest := r.airings[r.picture.Index].packets
	for _, part := range played {
		own := part.airings[r.picture.Index].packets
		if len(own) == 0 || len(own) > len(rest) {
			return nil
		}
		shifts = append(shifts, rest[0].shown-own[0].shown)
		rest = rest[len(own):]
	}
	if len(rest) > 0 {
		return nil
	}
	return shifts
}

// readReelSubtitles reads those of each file by itself, and moves them as the list moves its picture.
func readReelSubtitles(ctx context.Context, dir string, list recording, t timeline) (texts []text, err error) {
	played, err := list.playedReels(ctx)
	if err != nil {
		return nil, err
	}
	shifts := list.reelShifts(played)
	if shifts == nil {
		return nil, unlikeError(list, "one has a trim that would put its subtitles out of step")
	}
	cues := map[int][]cue{}
	for i, part := range played {
		own, err := readSubtitles(ctx, dir, part.recording, part.alone)
		if err != nil {
			return nil, err
		}
		shift := part.alone.origin + part.alone.start + shifts[i] - t.origin - t.start
		for _, subtitles := range own {
			for _, c := range subtitles.cues {
				cues[subtitles.Index] = append(cues[subtitles.Index], cue{c.shifted(shift), c.lines})
			}
		}
	}
	for _, s := range list.subtitles {
		texts = append(texts, text{s, cues[s.Index]})
	}
	return texts, nil
}

var durationLine = regexp.MustCompile(`(?m)^\s*duration\s`)

func statesDurations(list string) (bool, error) {
	text, err := os.ReadFile(list)
	return durationLine.Match(text), err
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
	sum    string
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

// language is empty if the stream names none.
func (s stream) language() string {
	if s.Tags.Language == "und" {
		return ""
	}
	return s.Tags.Language
}
