package publish

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

const rungPrefix = "rung-"

// listing writes the playlists of a package that gains rungs.
type listing struct {
	// top is the package's own entry playlist, which may be that of its one rendition, lead.
	top, lead *hls.Playlist
	// entry is the path of the new top playlist, and prefix begins the names of the new files.
	entry, prefix string
}

// newListing lengthens the prefix until no file of the title begins with it.
func newListing(m *title.Manifest, top, lead *hls.Playlist, prefix string) listing {
	l := listing{top: top, lead: lead, prefix: prefix}
	for slices.ContainsFunc(m.Files, func(f title.File) bool { return strings.HasPrefix(f.Path, l.beside(l.prefix)) }) {
		l.prefix = "x" + l.prefix
	}
	l.entry = l.top.Path
	if l.top == lead {
		l.entry = l.prefix + "top.m3u8"
	}
	return l
}

func (l listing) beside(name string) string { return path.Join(path.Dir(l.lead.Path), name) }

// mediaPlaylist is the lead's, with the rung's files. So its keys, breaks and other tags stay as they are.
func (l listing) mediaPlaylist(r *newRung) []byte {
	var out []string
	segments, gap := r.segments, false
	for _, line := range l.lead.Lines() {
		switch tag, _, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-BYTERANGE" || tag == "#EXT-X-MAP" || tag == "#EXT-X-BITRATE" || tag == "#EXT-X-PART":
		case hls.IsURI(line) && !gap:
			if segments[0].initURI != "" {
				at := len(out) - 1
				for !strings.HasPrefix(out[at], "#EXTINF") {
					at--
				}
				out = slices.Insert(out, at, `#EXT-X-MAP:URI="`+segments[0].initURI+`"`)
			}
			out = append(out, segments[0].uri)
			segments = segments[1:]
		default:
			gap = tag == "#EXT-X-GAP" || gap && !hls.IsURI(line)
			out = append(out, line)
		}
	}
	return []byte(strings.Join(out, "\n") + "\n")
}

// peakBitRate gives that of the busiest of the lead's segments, were they of these sizes.
func (l listing) peakBitRate(size func(index int) int64) (peak float64) {
	const shortest = 1.0 // A shorter segment is mostly its key frame.
	for i, s := range l.lead.Segments {
		peak = max(peak, 8*float64(size(i))/max(shortest, seconds(s)))
	}
	return peak
}

var sizeAttribute = regexp.MustCompile(`\s*\b(AVERAGE-BANDWIDTH|BANDWIDTH|RESOLUTION|SCORE|STABLE-VARIANT-ID)=("[^"]*"|[^,]*),?`)

// topPlaylist is the package's own, and then lists each rung as often as the lead, with the same sound and subtitles.
func (l listing) topPlaylist(rungs []*newRung) []byte {
	const variantTag = "#EXT-X-STREAM-INF:"
	leadPeak := l.peakBitRate(func(i int) int64 { return l.lead.Segments[i].Size })
	lines := l.top.Lines()
	variants := slices.DeleteFunc(slices.Clone(l.top.Renditions), func(r hls.Rendition) bool { return r.Role != hls.Variant })
	if l.top == l.lead {
		variants = []hls.Rendition{{Ref: hls.Ref{Path: l.lead.Path}}}
		lines = []string{"#EXTM3U", fmt.Sprintf("%sBANDWIDTH=%.0f", variantTag, leadPeak), hls.Escape(l.lead.Path)}
	}
	tags := slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return !strings.HasPrefix(line, variantTag) })
	for _, r := range rungs {
		peak := l.peakBitRate(func(i int) int64 { return int64(r.segments[i].Size) })
		for i, v := range variants {
			if v.Path != l.lead.Path {
				continue
			}
			var declared float64
			_, _ = fmt.Sscan(v.Bandwidth, &declared) // What it has beyond the lead's own is for its sound.
			rest := sizeAttribute.ReplaceAllString(strings.TrimPrefix(tags[i], variantTag), "")
			tag := fmt.Sprintf("%sBANDWIDTH=%.0f,RESOLUTION=%dx%d,%s", variantTag, peak+max(0, declared-leadPeak), r.width, r.height, rest)
			lines = append(lines, strings.TrimSuffix(tag, ","), hls.Escape(l.beside(r.name+".m3u8")))
		}
	}
	return []byte(strings.Join(lines, "\n") + "\n")
}
