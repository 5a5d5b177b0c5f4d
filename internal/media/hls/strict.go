package hls

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Browsers' players pass over slips at which ExoPlayer (Media3's HlsPlaylistParser) gives up on a title.
// A slip with one meaning is respelled here, and any other is a fault.

const variantTag = "#EXT-X-STREAM-INF"

var (
	someText  = regexp.MustCompile(`.`)
	integer   = regexp.MustCompile(`^(\d{1,9}|1\d{9})\b`) // It must fit 31 bits.
	decimal   = regexp.MustCompile(`^-?(\d+\.?\d*|\.\d+)$`)
	moment    = regexp.MustCompile(`^\d{4}-\d\d-\d\d[Tt]\d\d:\d\d:\d\d([.,]\d+)?([Zz]|[+-]\d\d?(:?\d\d)?)?$`)
	anyMoment = regexp.MustCompile(`^$|` + moment.String())
	captions  = regexp.MustCompile(`^(CC|SERVICE)\d+$`)
	channels  = regexp.MustCompile(`^\d+(/|$)`)
)

// needs gives the form of each attribute that a tag must have. The name "" stands for a tag's whole value.
type needs map[string]*regexp.Regexp

// strictForms has the tags that ExoPlayer reads. It takes any tag that begins with one of these for that one.
var strictForms = map[string]needs{
	"#EXTINF":                       {},
	"#EXT-X-BYTERANGE":              {"": someText},
	"#EXT-X-VERSION":                {"": integer},
	"#EXT-X-TARGETDURATION":         {"": integer},
	"#EXT-X-MEDIA-SEQUENCE":         {"": regexp.MustCompile(`^\d{1,18}$`)},
	"#EXT-X-DISCONTINUITY-SEQUENCE": {"": regexp.MustCompile(`^\d{1,9}$`)},
	"#EXT-X-PLAYLIST-TYPE":          {"": someText},
	"#EXT-X-PROGRAM-DATE-TIME":      {"": moment},
	variantTag:                      {"BANDWIDTH": integer},
	"#EXT-X-I-FRAME-STREAM-INF":     {"BANDWIDTH": integer, "URI": someText},
	"#EXT-X-MEDIA":                  {"GROUP-ID": someText, "TYPE": regexp.MustCompile(`^(AUDIO|VIDEO|SUBTITLES|CLOSED-CAPTIONS)$`)},
	"#EXT-X-MAP":                    {"URI": someText},
	"#EXT-X-KEY":                    {"METHOD": someText},
	"#EXT-X-SESSION-KEY":            {},
	"#EXT-X-DEFINE":                 {},
	"#EXT-X-START":                  {"TIME-OFFSET": decimal},
	"#EXT-X-PART":                   {"DURATION": decimal, "URI": someText},
	"#EXT-X-PART-INF":               {"PART-TARGET": decimal},
	"#EXT-X-PRELOAD-HINT":           {"TYPE": regexp.MustCompile(`^(PART|MAP)$`), "URI": someText},
	"#EXT-X-RENDITION-REPORT":       {"URI": someText},
	"#EXT-X-DATERANGE":              {},
	"#EXT-X-SKIP":                   {},
}

var (
	// mediaTags make ExoPlayer take a multivariant playlist for a media playlist, or one of them for #EXT-X-MEDIA.
	mediaTags = strings.Fields("#EXT-X-TARGETDURATION #EXT-X-MEDIA-SEQUENCE #EXT-X-KEY #EXT-X-BYTERANGE #EXT-X-DISCONTINUITY #EXT-X-ENDLIST")
	// vitalTags stay whatever their faults, since other players need them.
	vitalTags = []string{variantTag, "#EXT-X-TARGETDURATION", "#EXT-X-MEDIA-SEQUENCE", "#EXT-X-KEY", "#EXT-X-MAP", "#EXT-X-DEFINE"}

	quotedAttributes = strings.Fields("URI GROUP-ID NAME LANGUAGE INSTREAM-ID CHANNELS CODECS AUDIO VIDEO SUBTITLES BYTERANGE KEYFORMAT VALUE IMPORT ID")
	bareAttributes   = strings.Fields("BANDWIDTH RESOLUTION TYPE DEFAULT AUTOSELECT FORCED METHOD IV TIME-OFFSET DURATION PART-TARGET")
)

// Lines gives the playlist's lines, trimmed, expanded and respelled, for one who writes another like it.
func (p *Playlist) Lines() []string { return p.respell().lines }

// StrictText gives a text that ExoPlayer reads as other players read Text. It is Text itself if that will do.
func (p *Playlist) StrictText() []byte {
	r := p.respell()
	if !r.changed {
		return p.Text
	}
	return []byte(strings.Join(r.lines, "\n") + "\n")
}

// StrictFault is Flaw for the first slip that can't be respelled. Lines and StrictText make the best of those too.
func (p *Playlist) StrictFault() error { return p.respell().fault }

type respelling struct {
	*Playlist
	line    int
	lines   []string
	changed bool
	fault   error

	variantAt int // in lines, of a variant's tag that awaits its URI, or else 0
	lacksIV   bool
	unnamed   map[Alternative]int
}

func (p *Playlist) respell() *respelling {
	r := &respelling{Playlist: p, unnamed: map[Alternative]int{}}
	for raw := range strings.Lines(string(p.Text)) {
		r.line++
		line := p.Expand(strings.TrimSpace(raw))
		respelled := line
		if strings.HasPrefix(line, "#EXT") {
			respelled = r.tag(line)
		}
		r.changed = r.changed || respelled != line
		r.add(respelled)
	}
	return r
}

// add keeps a variant's tag right before its URI, since ExoPlayer takes whatever follows the tag for that.
func (r *respelling) add(line string) {
	switch {
	case strings.HasPrefix(line, variantTag):
		r.variantAt = len(r.lines)
	case IsURI(line):
		r.variantAt = 0
	case r.variantAt > 0 && line != "":
		r.lines = slices.Insert(r.lines, r.variantAt, line)
		r.variantAt++
		r.changed = true
		return
	}
	r.lines = append(r.lines, line)
}

// tag gives "" for one that is left out.
func (r *respelling) tag(line string) string {
	tag, value, _ := strings.Cut(line, ":")
	needed, isKnown := strictForms[tag]
	switch {
	case len(r.Renditions) > 0 && slices.Contains(mediaTags, tag), !isKnown && beginsAsKnown(tag):
		return ""
	case !isKnown:
		return line
	case tag == "#EXTINF":
		return tag + ":" + respellDuration(value)
	}
	values := map[string]string{"": strings.TrimSpace(value)}
	if needed[""] != nil {
		line = tag + ":" + values[""]
	} else if value != "" {
		values, _ = attributes(value)
		line = tag + ":" + respellAttributes(value)
	}
	if missing := r.missingAttribute(tag, values); missing != "" {
		line = strings.TrimRight(line, ", \t") + "," + missing
	}
	isSound := r.check(tag, values, needed) && r.check(tag, values, r.furtherNeeds(tag, values))
	if !isSound && !slices.Contains(vitalTags, tag) {
		return ""
	}
	return line
}

func beginsAsKnown(tag string) bool {
	for known := range strictForms {
		if strings.HasPrefix(tag, known) {
			return true
		}
	}
	return false
}

func (r *respelling) check(tag string, values map[string]string, needed needs) bool {
	for _, name := range slices.Sorted(maps.Keys(needed)) {
		if !needed[name].MatchString(values[name]) {
			fault := fmt.Errorf("%s line %d: ExoPlayer refuses a title whose %s has no valid %s", r.Path, r.line, tag, cmp.Or(name, "value"))
			r.fault = cmp.Or(r.fault, fault)
			return false
		}
	}
	return true
}

// furtherNeeds gives those that follow from a tag's other attributes, or from the tags before it.
func (r *respelling) furtherNeeds(tag string, values map[string]string) needs {
	switch {
	case tag == "#EXT-X-KEY":
		r.lacksIV = values["METHOD"] == "AES-128" && cmp.Or(values["KEYFORMAT"], "identity") == "identity" && values["IV"] == ""
	case tag == "#EXT-X-MAP" && r.lacksIV:
		return needs{"IV in the #EXT-X-KEY before it": someText}
	case tag == "#EXT-X-MEDIA" && values["TYPE"] == "CLOSED-CAPTIONS":
		return needs{"INSTREAM-ID": captions}
	case tag == "#EXT-X-DEFINE" && values["NAME"] != "":
		return needs{"VALUE": someText}
	case tag == "#EXT-X-DATERANGE" && values["CLASS"] == "com.apple.hls.interstitial":
		return needs{"ID": someText, "START-DATE": anyMoment, "END-DATE": anyMoment}
	}
	return nil
}

// missingAttribute gives what must be added to a tag's list, if anything.
func (r *respelling) missingAttribute(tag string, values map[string]string) string {
	switch {
	case tag == variantTag && values["BANDWIDTH"] == "": // That is a fault too, so this is only for what is already published.
		return "BANDWIDTH=" + cmp.Or(values["AVERAGE-BANDWIDTH"], "1")
	case tag == "#EXT-X-MEDIA" && values["NAME"] == "":
		own := Alternative{Group: Group{Role(values["TYPE"]), values["GROUP-ID"]}, Name: cmp.Or(values["LANGUAGE"], "Track")}
		r.unnamed[own]++
		if r.unnamed[own] > 1 {
			return fmt.Sprintf(`NAME="%s %d"`, own.Name, r.unnamed[own])
		}
		return `NAME="` + own.Name + `"`
	}
	return ""
}

// respellDuration writes one such as " 4", "+4" or "4e0" in plain figures.
func respellDuration(value string) string {
	text, name, _ := strings.Cut(value, ",")
	if decimal.MatchString(strings.TrimRight(text, " ")) && text[0] != '-' {
		return value
	}
	seconds, _ := strconv.ParseFloat(strings.TrimSpace(text), 64) // Parse has read it.
	return strconv.FormatFloat(max(seconds, 0), 'f', -1, 64) + "," + name
}

// respellAttributes gives quotes to just the values that take them, and leaves out those that say nothing.
func respellAttributes(list string) string {
	var pairs []string
	changed := false
	for _, match := range attributePair.FindAllStringSubmatch(list, -1) {
		pair, name, value := match[0], match[1], match[2]+strings.TrimSpace(match[3])
		isQuoted := slices.Contains(quotedAttributes, name)
		switch {
		case isQuoted && value == "" && name != "VALUE", name == "CHANNELS" && !channels.MatchString(value):
			changed = true
			continue
		case isQuoted:
			pair = name + `="` + value + `"`
		case slices.Contains(bareAttributes, name):
			pair = name + "=" + value
		}
		changed = changed || pair != strings.TrimSpace(match[0])
		pairs = append(pairs, pair)
	}
	if !changed {
		return list
	}
	return strings.Join(pairs, ",")
}
