package mix

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// Ladders gives a title's ladders, each in one language. An earlier release's findings may have several in one.
func Ladders(m *title.Manifest) (ladders []title.Ladder) {
	top := m.Playlist(m.Entry)
	for _, found := range m.Ladders() {
		positions, first := map[speech]int{}, len(ladders)
		for _, r := range found {
			var spoken speech
			media := opening(m, top, r.Playlist)
			if media != nil && len(found) > 1 {
				spoken = readRung(m, r.Track, media).speech(top)
			}
			at, known := positions[spoken]
			if r.LastResort { // No playlist says what it speaks.
				at, known = first, true
			}
			if !known {
				at, positions[spoken] = len(ladders), len(ladders)
				ladders = append(ladders, nil)
			}
			ladders[at] = append(ladders[at], r)
		}
	}
	return ladders
}

// opening gives a media playlist up to the first segment of its last init section, or nil. The rest says no
// more of its languages, and would take an origin node minutes to parse for a whole catalogue.
func opening(m *title.Manifest, top *hls.Playlist, name string) *hls.Playlist {
	text, _ := m.Inline(hls.Range{Ref: hls.Ref{Path: name}, Size: hls.WholeFile})
	end := max(bytes.LastIndex(text, []byte("#EXT-X-MAP")), 0)
	uri := segmentLine.FindIndex(text[end:])
	if uri == nil {
		return m.Playlist(name)
	}
	p, err := hls.ParseUnder(top, name, slices.Concat(text[:end+uri[1]], []byte("\n#EXT-X-ENDLIST\n")))
	if err != nil {
		return m.Playlist(name)
	}
	return p
}

var segmentLine = regexp.MustCompile(`\n[ \t]*[^#\s][^\r\n]*`)

// speech is all that the manifest says of what is spoken in a rendition's own chunks. It is only for comparing.
// MPEG-TS may also name a language in each chunk, which is part of the chunk's coding.
type speech struct {
	languages string
	// names are those of its sound. A commentary differs from the film's own sound only by that.
	names string
}

func (r *rung) speech(top *hls.Playlist) speech {
	var said, names []string
	for _, a := range top.Alternatives {
		inChunks := a.Path == "" || a.Path == r.media.Path
		isListed := func(v hls.Rendition) bool {
			return v.Role == hls.Variant && v.Path == r.media.Path && slices.Contains(v.Groups, a.Group)
		}
		switch {
		case !inChunks || !slices.ContainsFunc(top.Renditions, isListed):
		case a.Role == hls.Audio:
			said, names = append(said, strings.ToLower(a.Language)), append(names, a.Name)
		case a.Language != "":
			said = append(said, strings.ToLower(a.Language))
		}
	}
	slices.Sort(said)
	slices.Sort(names)
	for _, s := range r.media.Segments {
		said = append(said, r.inits[s.Init].languages)
	}
	return speech{strings.Join(slices.Compact(said), "\n"), strings.Join(slices.Compact(names), ", ")}
}
