package mix

import (
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/hls"
	"velmora.example/roadside.git/internal/title"
)

// Ladders gives a title's ladders, each in one language. An earlier release's findings may have several in one.
func Ladders(m *title.Manifest) (ladders []title.Ladder) {
	top := m.Playlist(m.Entry)
	for _, found := range m.Ladders() {
		positions := map[string]int{}
		for _, r := range found {
			var language string
			media := m.Playlist(r.Playlist)
			if media != nil && len(found) > 1 {
				language = readRung(m, r.Track, media).language(top)
			}
			at, known := positions[language]
			if !known {
				at, positions[language] = len(ladders), len(ladders)
				ladders = append(ladders, nil)
			}
			ladders[at] = append(ladders[at], r)
		}
	}
	return ladders
}

// language is all that the manifest says of the languages in a rendition's own chunks. It is only for comparing.
// MPEG-TS may also name one in each chunk, which is part of the chunk's coding.
func (r *rung) language(top *hls.Playlist) string {
	var said []string
	for _, a := range top.Alternatives {
		inChunks := a.Path == "" || a.Path == r.media.Path
		isListed := func(v hls.Rendition) bool {
			return v.Role == hls.Variant && v.Path == r.media.Path && slices.Contains(v.Groups, a.Group)
		}
		switch {
		case !inChunks || !slices.ContainsFunc(top.Renditions, isListed):
		case a.Role == hls.Audio: // A commentary differs from the film's own sound only by its name.
			said = append(said, strings.ToLower(a.Language)+"/"+a.Name)
		case a.Language != "":
			said = append(said, strings.ToLower(a.Language))
		}
	}
	slices.Sort(said)
	for _, s := range r.media.Segments {
		said = append(said, r.inits[s.Init].languages)
	}
	return strings.Join(slices.Compact(said), "\n")
}
