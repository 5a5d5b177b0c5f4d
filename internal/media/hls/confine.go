package hls

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
)

// A passenger's player must call nobody but the tablet and the title's key server. Any other server would learn who
// watches what, over cellular that nothing counts, and could send the player to bytes that nobody has verified.

var (
	// address matches the start of what a player could fetch from another server.
	address = regexp.MustCompile(`(?i)^\s*([a-z][a-z0-9+.-]*:)?//`)
	// locator matches the names of attributes whose values are addresses.
	locator = regexp.MustCompile(`(?i)UR[IL]`)

	// unconfinedTags name a key server, or hold text that no player follows.
	unconfinedTags = []string{"#EXTINF", "#EXT-X-BYTERANGE", "#EXT-X-KEY", "#EXT-X-SESSION-KEY", "#EXT-X-DEFINE"}
	// listingTags are needed to play, so they lose only an attribute. Parse has seen to their own URIs.
	listingTags = []string{variantTag, "#EXT-X-MEDIA", "#EXT-X-I-FRAME-STREAM-INF", "#EXT-X-IMAGE-STREAM-INF", "#EXT-X-MAP"}
)

// A Confinement takes out of one playlist whatever would send a player to another server, other than for a key.
type Confinement struct {
	// Path is the playlist's, in its package.
	Path string
	// Expand fills in a line's variables.
	Expand func(line string) string
	// Read gives a file of the package, or false if that is not at hand.
	Read func(path string) ([]byte, bool)
}

// Apply gives the text that players get, and the names of the tags that it has changed or left out. All other bytes stay.
func (c Confinement) Apply(text []byte) (confined []byte, tags []string) {
	var out strings.Builder
	for raw := range strings.Lines(string(text)) {
		line := strings.TrimSpace(raw)
		tag, _, _ := strings.Cut(line, ":")
		if !strings.HasPrefix(tag, "#EXT") || slices.Contains(unconfinedTags, tag) {
			out.WriteString(raw)
			continue
		}
		line = c.Expand(line)
		kept := c.tag(line)
		switch {
		case kept == line:
			out.WriteString(raw)
			continue
		case kept != "":
			out.WriteString(kept + "\n")
		}
		if !slices.Contains(tags, tag) {
			tags = append(tags, tag)
		}
	}
	if tags == nil {
		return text, nil
	}
	return []byte(out.String()), tags
}

// tag gives "" for one that is of no use without its address.
func (c Confinement) tag(line string) string {
	tag, list, _ := strings.Cut(line, ":")
	values, isList := attributes(list)
	isListing := slices.Contains(listingTags, tag)
	if !isList && !isListing && strings.Contains(list, "://") { // Such as VLC's options.
		return ""
	}
	var kept []string
	pairs := attributePair.FindAllStringSubmatch(list, -1) // Players differ on which of two with one name counts.
	for _, pair := range pairs {
		name, value := pair[1], pair[2]+strings.TrimSpace(pair[3])
		use, isURI := useOf(tag, name, values)
		isOwn := isURI && !isListing || tag == "#EXT-X-SESSION-DATA" && name == "VALUE"
		isLeaving := address.MatchString(value) && (isOwn || locator.MatchString(name) || strings.HasPrefix(name, "X-"))
		switch {
		case isOwn && (isLeaving || isURI && c.leaves(value, use)):
			return ""
		case !isLeaving:
			kept = append(kept, pair[0])
		}
	}
	if len(kept) == len(pairs) {
		return line
	}
	return tag + ":" + strings.Join(kept, ",")
}

// leaves reports a URI that leads out of the package, at once or through a list in it, or of which that can't be told.
func (c Confinement) leaves(uri string, use Use) bool {
	ref, err := Resolve(c.Path, uri)
	if err != nil || variableUse.MatchString(uri) {
		return true
	}
	if uri == "" || use != JSON && use != AssetList {
		return false
	}
	var list any
	text, isAtHand := c.Read(ref.Path)
	return !isAtHand || json.Unmarshal([]byte(strings.TrimPrefix(string(text), "\ufeff")), &list) != nil || namesServer(ref.Path, "", list)
}

// namesServer searches a member of the JSON in a file. A steering manifest names a server by its HOST alone.
func namesServer(file, member string, value any) bool {
	switch value := value.(type) {
	case string:
		_, err := Resolve(file, value)
		return member == "HOST" || address.MatchString(value) || strings.HasSuffix(member, "URI") && err != nil
	case []any:
		return slices.ContainsFunc(value, func(element any) bool { return namesServer(file, member, element) })
	case map[string]any:
		for name, inner := range value {
			if namesServer(file, name, inner) {
				return true
			}
		}
	}
	return false
}
