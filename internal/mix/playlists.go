package mix

import (
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/hls"
)

// Both kinds of playlist are the published ones with some lines changed, and are served from the same
// paths. So keys, sound, subtitles and tags that this package doesn't know stay as they are.

// Top gives the entry playlist, with only the variants that were put together. Their URIs get the
// queries that query gives for their positions. A variant that is sound alone is left out, since a
// player would flee to it whenever it is kept waiting.
func (t *Title) Top(query func(variant int) string) []byte {
	var out []string
	tagAt := 0
	for _, line := range lines(t.top) {
		if strings.HasPrefix(line, "#EXT-X-STREAM-INF") {
			tagAt = len(out)
		}
		if !isURI(line) {
			out = append(out, line)
			continue
		}
		ref, _ := hls.Resolve(t.top.Path, line) // It has been parsed before.
		variant := slices.IndexFunc(t.Variants, func(v *Variant) bool { return v.rungs[0].Playlist == ref.Path })
		if variant < 0 {
			out = slices.Delete(out, tagAt, tagAt+1)
		} else {
			out = append(out, withQuery(line, query(variant)))
		}
	}
	return join(out)
}

// Playlist gives the variant's media playlist. Each chunk's URI gets the query that query gives for
// its index. There are no byte ranges, since a chunk's size depends on its rung.
func (v *Variant) Playlist(query func(index int32) string) []byte {
	var out []string
	index, gap := int32(0), false
	for _, line := range lines(v.rungs[0].media) {
		switch tag, _, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-BYTERANGE":
			continue
		case tag == "#EXT-X-GAP":
			gap = true
		case isURI(line) && gap:
			gap = false
		case isURI(line):
			line = withQuery(line, query(index))
			index++
		}
		out = append(out, line)
	}
	return join(out)
}

func lines(p *hls.Playlist) (trimmed []string) {
	for line := range strings.Lines(string(p.Text)) {
		trimmed = append(trimmed, strings.TrimSpace(line))
	}
	return trimmed
}

func join(lines []string) []byte { return []byte(strings.Join(lines, "\n") + "\n") }

func isURI(line string) bool { return line != "" && line[0] != '#' }

func withQuery(uri, query string) string {
	end := strings.IndexAny(uri+"?", "?#")
	return uri[:end] + "?" + query
}
