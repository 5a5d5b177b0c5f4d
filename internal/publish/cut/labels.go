package cut

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/hls"
)

// MissingLabel names a mark or a name that a cut of the video has now, and that an earlier cut's top playlist lacks.
// It gives "" if there is none, or if the streams can't be paired with the playlist's renditions.
func MissingLabel(ctx context.Context, video, top string) string {
	if _, isText, err := sniff(video, Options{}); err != nil || isText || !strings.Contains(top, "#EXT-X-MEDIA:") {
		return ""
	}
	d, err := describe(ctx, "", input(video))
	if err == nil && d.Format.Name == mp4Format {
		err = d.nameTracks(video)
	}
	if err != nil { // A machine may mend or re-date a title with no ffmpeg.
		return ""
	}
	for _, group := range [][2]string{{"audio", "TYPE=AUDIO,"}, {"subtitle", "TYPE=SUBTITLES,"}} {
		streams := slices.DeleteFunc(slices.Clone(d.Streams), func(s stream) bool { return s.Kind != group[0] })
		if len(streams) != strings.Count(top, "#EXT-X-MEDIA:"+group[1]) {
			continue
		}
		for _, s := range streams {
			if missing := s.labelMissingIn(top); missing != "" {
				return missing
			}
		}
	}
	return ""
}

func (s stream) labelMissingIn(top string) string {
	switch {
	case s.Kind == "audio" && !strings.Contains(top, s.mark()):
		return "the mark of a commentary or a description"
	case s.trackName != "" && !strings.Contains(top, `NAME="`+s.ownName()):
		return fmt.Sprintf("the track name %q", s.ownName())
	}
	return ""
}

// mark gives the attribute of a sound that is not the film's own, or "".
func (s stream) mark() string {
	switch {
	case s.Disposition.Commentary != 0:
		return hls.Commentary
	case s.Disposition.Described != 0:
		return hls.Described
	}
	return ""
}

func (s stream) ownName() string {
	return cmp.Or(hls.Quotable(s.Tags.Title), hls.Quotable(s.Tags.Name), hls.Quotable(s.trackName))
}
