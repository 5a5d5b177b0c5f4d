package cut

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
)

// checkReels refuses an .ffconcat list unless each of its files would be published by itself, and has each of its
// streams where the list has one of the same kind. ffmpeg reads every file as if it had the first one's header.
// It reports whether all the files record their lengths, and so are joined at the right times.
func checkReels(ctx context.Context, dir string, list recording) (measured bool, err error) {
	paths, err := Parts(ctx, list.path)
	if err != nil {
		return false, err
	}
	known := map[int]stream{}
	for _, s := range list.kept() {
		known[s.Index] = s
	}
	var reels []recording
	for _, path := range paths {
		reel, err := probe(ctx, dir, path)
		if err == nil {
			_, err = survey(ctx, dir, reel)
		}
		if err != nil {
			return false, fmt.Errorf("its part %s: %w", filepath.Base(path), err)
		}
		reels = append(reels, reel)
		if difference := reel.differenceFrom(list, known); difference != "" {
			return false, fmt.Errorf("the parts of %s are not alike: %s has %s. Convert them alike, or join them into one file with ffmpeg's concat filter",
				list.path, filepath.Base(path), difference)
		}
	}
	return !slices.ContainsFunc(reels, func(r recording) bool { return r.capture }), nil
}

// kept gives all the streams that are published.
func (r recording) kept() []stream { return slices.Concat(r.timed(), r.subtitles) }

// differenceFrom says what a reel has that its list would lose or misread, if anything. It adds the languages that
// only this reel names to the list's streams, which are known by index.
func (r recording) differenceFrom(list recording, known map[int]stream) string {
	if r.aperture != list.aperture {
		return "a turn or a crop that would be lost"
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
