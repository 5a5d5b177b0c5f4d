package mix

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/hls"
)

// Both kinds of playlist are the published ones with some lines changed, and are served from the same
// paths. So keys, sound, subtitles and tags that this package doesn't know stay as they are.

// Top gives the entry playlist, with only the variants that were put together. Their URIs get the
// queries that query gives for their positions. A variant that is sound alone is left out, since a
// player would flee to it whenever it is kept waiting.
//
// Sound or subtitles that are listed only with a smaller rung are offered with its whole ladder, unless they
// are mixed with what that has.
//
// An entry that is a media playlist stays one. A chunk's query is then its variant's, a dot, and its index.
func (t *Title) Top(query func(variant int) string) []byte {
	if len(t.top.Segments) > 0 {
		return t.Variants[0].Playlist(func(index int32) string { return fmt.Sprintf("%s.%d", query(0), index) })
	}
	text := t.top.Lines()
	listings := t.listings(text)
	offered, leads := map[offer]bool{}, map[int]listing{}
	dropped := map[int]bool{}
	var kept []listing
	for _, l := range leadsFirst(listings) {
		lead, hasLead := leads[l.variant]
		isNew := l.variant >= 0 && t.offer(offered, l)
		hasMixedSound := slices.ContainsFunc(t.offers(l), func(playlist string) bool { return t.soundWith(playlist) != nil })
		switch {
		case l.isLead && (!hasLead || isNew || !hasMixedSound):
			text[l.uriAt] = withQuery(l.uri, query(t.Variants[l.variant].position))
			if !hasLead {
				leads[l.variant] = l
			}
		case hasLead && isNew:
			text[l.tagAt], text[l.uriAt] = lead.withGroupsOf(l), withQuery(lead.uri, query(t.Variants[l.variant].position))
		default:
			dropped[l.tagAt], dropped[l.uriAt] = true, true
			continue
		}
		kept = append(kept, l)
	}
	t.settleRivals(text, dropped, kept)
	t.pointAtSounds(text, dropped, kept, query)
	if t.hasNoCaptions(listings) {
		for _, l := range listings {
			text[l.tagAt] = strings.TrimRight(text[l.tagAt], ", \t") + "," + captionsAttribute + "=NONE"
		}
	}
	return joinKept(text, dropped)
}

func joinKept(text []string, dropped map[int]bool) []byte {
	var out []string
	for at, line := range text {
		if !dropped[at] {
			out = append(out, line)
		}
	}
	return join(out)
}

// leadsFirst sorts listings so that the one which first offers a sound has the best of it.
func leadsFirst(listings []listing) []listing {
	bestFirst := slices.SortedStableFunc(slices.Values(listings), func(a, b listing) int { return cmp.Compare(b.bandwidth(), a.bandwidth()) })
	others := slices.DeleteFunc(slices.Clone(bestFirst), func(l listing) bool { return l.isLead })
	return append(slices.DeleteFunc(bestFirst, func(l listing) bool { return !l.isLead }), others...)
}

const captionsAttribute = "CLOSED-CAPTIONS"

// hasNoCaptions reports a title that has none, and whose playlist is silent on them. Unless it is told, Shaka
// looks for them in three chunks before it starts, and later plays those in whichever rung they came.
func (t *Title) hasNoCaptions(listings []listing) bool {
	declares := func(l listing) bool { return strings.Contains(l.tag, captionsAttribute+"=") }
	mayHave := func(v *Variant) bool {
		return slices.ContainsFunc(v.listed, func(r *rung) bool { return !r.finding.NoCaptions })
	}
	return !slices.ContainsFunc(listings, declares) && !slices.ContainsFunc(t.Variants, mayHave)
}

// Playlist gives the variant's media playlist. Each chunk's URI gets the query that query gives for
// its index. There are no byte ranges, since a chunk's size depends on its rung.
func (v *Variant) Playlist(query func(index int32) string) []byte {
	var out []string
	index, gap := int32(0), false
	for _, line := range v.lines() {
		switch tag, _, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-BYTERANGE":
			continue
		case tag == "#EXT-X-MAP" && v.Init(index) != nil:
			line = tag + `:URI="` + withQuery(v.rungs[0].media.Segments[index].Init.URI, query(index)+InitSuffix) + `"`
		case tag == "#EXT-X-GAP":
			gap = true
		case hls.IsURI(line) && gap:
			gap = false
		case hls.IsURI(line):
			line = withQuery(line, query(index))
			index++
		}
		out = append(out, line)
	}
	return join(out)
}

func join(lines []string) []byte { return []byte(strings.Join(lines, "\n") + "\n") }

func withQuery(uri, query string) string {
	end := strings.IndexAny(uri+"?", "?#")
	return uri[:end] + "?" + query
}
