package mix

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/media/hls"
)

const variantTag = "#EXT-X-STREAM-INF:"

// listing is a variant's two lines in the published entry playlist. A rendition may have several.
type listing struct {
	hls.Rendition
	tag, uri     string
	tagAt, uriAt int
	// variant is the position of the one that it is a rung of, or -1. isLead is set for the largest rung.
	variant int
	isLead  bool
}

func (t *Title) listings(text []string) (listings []listing) {
	parsed := slices.DeleteFunc(slices.Clone(t.top.Renditions), func(r hls.Rendition) bool { return r.Role != hls.Variant })
	tagAt := -1
	for at, line := range text {
		if strings.HasPrefix(line, variantTag) {
			tagAt = at
		}
		if !hls.IsURI(line) || tagAt < 0 || len(listings) == len(parsed) {
			continue
		}
		l := listing{Rendition: parsed[len(listings)], tag: text[tagAt], uri: line, tagAt: tagAt, uriAt: at}
		l.variant = t.variantWith(l.Path)
		l.isLead = l.variant >= 0 && t.Variants[l.variant].rungs[0].media.Path == l.Path
		listings = append(listings, l)
		tagAt = -1
	}
	return listings
}

// An offer is a playlist of sound or subtitles that a player can have with a variant.
type offer struct {
	variant  int
	playlist string
}

// offers gives the playlists of a listing's sound and subtitles.
func (t *Title) offers(l listing) (playlists []string) {
	for _, r := range t.top.Renditions {
		if (r.Role == hls.Audio || r.Role == hls.Subtitles) && slices.Contains(l.Groups, r.Groups[0]) {
			playlists = append(playlists, r.Path)
		}
	}
	return playlists
}

// offer notes those, and reports whether any is new with the listing's variant.
func (t *Title) offer(offered map[offer]bool, l listing) (isNew bool) {
	for _, playlist := range t.offers(l) {
		own := offer{l.variant, t.servedAs(playlist)}
		isNew = isNew || !offered[own]
		offered[own] = true
	}
	return isNew
}

func (l listing) bandwidth() int {
	n, _ := strconv.Atoi(l.Bandwidth) // One that can't be read comes last.
	return n
}

var attribute = regexp.MustCompile(`([A-Z0-9-]+)=(?:"[^"]*"|[^,]*)`)

// withGroupsOf gives the listing's tag with the sound and subtitles of another. The bandwidth stays, so
// that a player chooses between the two by what it can decode, and not by how long it is kept waiting.
func (l listing) withGroupsOf(other listing) string {
	isOthers := func(name string) bool { return name == string(hls.Audio) || name == string(hls.Subtitles) }
	var list []string
	for _, pair := range attribute.FindAllStringSubmatch(l.tag[len(variantTag):], -1) {
		if !isOthers(pair[1]) && pair[1] != "CODECS" {
			list = append(list, pair[0])
		}
	}
	if l.NamesPicture() && other.Codecs != "" { // A list that leaves a codec out is worse than none.
		rest := codecsThat(other.Rendition, func(r hls.Rendition) bool { return !r.NamesPicture() })
		codecs := append(codecsThat(l.Rendition, hls.Rendition.NamesPicture), rest...)
		list = append(list, fmt.Sprintf(`CODECS="%s"`, strings.Join(codecs, ",")))
	}
	for _, pair := range attribute.FindAllStringSubmatch(other.tag[len(variantTag):], -1) {
		if isOthers(pair[1]) {
			list = append(list, pair[0])
		}
	}
	return variantTag + strings.Join(list, ",")
}
