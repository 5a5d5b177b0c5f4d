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

// checkReels refuses an .ffconcat list unless each of its files would be published by itself, and has each of its
// streams where the list has one of the same kind. ffmpeg reads every file as if it had the first one's header.
// It gives their frames, or nil if one is a capture, whose ragged start comes out otherwise in a list.
func checkReels(ctx context.Context, dir string, list recording) (frames frameSet, err error) {
	paths, err := Parts(ctx, list.path, list.Options)
	if err != nil {
		return nil, err
	}
	known := map[int]stream{}
	for _, s := range list.kept() {
		known[s.Index] = s
	}
	frames = frameSet{}
	var hasCapture bool
	for _, path := range paths {
		reel, err := probe(ctx, dir, path, list.Options)
		var alone timeline
		if err == nil {
			reel.isReel = true
			alone, err = survey(ctx, dir, reel)
		}
		if err != nil {
			return nil, fmt.Errorf("its part %s: %w", filepath.Base(path), err)
		}
		hasCapture = hasCapture || reel.capture
		for _, f := range alone.source {
			frames.add(f)
		}
		if difference := reel.differenceFrom(list, known); difference != "" {
			return nil, unlikeError(list, filepath.Base(path)+" has "+difference)
		}
	}
	if hasCapture {
		return nil, nil
	}
	return frames, nil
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
	if r.needsOwnEditing {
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
