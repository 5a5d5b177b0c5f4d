package hls

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// parser holds what the tags so far say of the next URI line.
type parser struct {
	*Playlist
	line int

	next      Segment
	gap       bool
	byteRange string
	variant   *Rendition
	last      Segment // even if it was a gap

	ended     bool
	keyIsNew  bool // no segment has come since the last key
	hasGroups map[Group]bool
	imports   map[string]string
}

// Parse reads the playlist that is at name in its package. See also Playlist.Flaw.
func Parse(name string, text []byte) (*Playlist, error) { return ParseUnder(nil, name, text) }

// ParseUnder is Parse for a playlist that may import variables from top, which lists it. Top may be nil.
func ParseUnder(top *Playlist, name string, text []byte) (*Playlist, error) {
	lines := strings.Split(string(text), "\n")
	first := strings.TrimSpace(lines[0])
	switch {
	case strings.HasPrefix(first, "\ufeff"):
		return nil, fmt.Errorf("%s starts with a byte-order mark, which HLS forbids and mpv rejects: save it as plain UTF-8", name)
	case !utf8.Valid(text) || strings.Contains(first, "\x00"):
		return nil, fmt.Errorf("%s is not UTF-8 text, as an HLS playlist must be", name)
	case strings.HasPrefix(first, "#EXTM3U\r"):
		return nil, fmt.Errorf("%s ends its lines with CR alone: save it with LF or CRLF", name)
	case first != "#EXTM3U":
		return nil, fmt.Errorf("%s is not an HLS playlist: its first line is not #EXTM3U", name)
	}
	p := parser{Playlist: &Playlist{Path: name, Text: text, Windowed: true}, hasGroups: map[Group]bool{}}
	if top != nil {
		p.imports = top.variables
	}
	if strings.TrimSuffix(lines[0], "\r") != first {
		p.line = 1
		p.flaw("#EXTM3U has a space beside it, so hls.js takes the file for something else")
	}
	for i, raw := range lines {
		p.line = i + 1
		line := strings.Trim(raw, " \t\r")
		if at := strings.IndexFunc(line, endsALine); at >= 0 {
			p.flaw("it has the control character %U, at which some players end a line", []rune(line[at:])[0])
		}
		var err error
		switch {
		case strings.HasPrefix(line, "#EXT"):
			p.checkSpelling(raw)
			err = p.tag(p.expand(strings.TrimSpace(line)))
		case strings.HasPrefix(strings.ToUpper(line), "#EXT-X-"):
			p.flaw("players take %.40q for a comment: a tag is written in capitals", line)
		case strings.TrimSpace(line) != "" && line[0] != '#':
			err = p.uri(p.expand(line))
		}
		if err != nil {
			return nil, fmt.Errorf("%s line %d: %w", name, p.line, err)
		}
	}
	return p.Playlist, p.finish()
}

// endsALine is true of the characters that HLS forbids within a line, but for a tab, and of those that JavaScript takes for its end.
func endsALine(r rune) bool {
	return unicode.IsControl(r) && r != '\t' || r == '\u2028' || r == '\u2029'
}

func (p *parser) flaw(format string, args ...any) {
	if p.Flaw == nil {
		p.Flaw = fmt.Errorf("%s line %d: %s", p.Path, p.line, fmt.Sprintf(format, args...))
	}
}

func (p *parser) checkSpelling(tag string) {
	if tag[0] != '#' {
		p.flaw("the tag is indented, so players take it for a URI")
	}
}

func (p *parser) finish() error {
	switch {
	case p.next.Micros != 0 || p.variant != nil:
		return fmt.Errorf("%s is cut short: its last entry has no URI%s", p.Path, hashHint)
	case len(p.Segments) > 0 && len(p.Renditions) > 0:
		return fmt.Errorf("%s lists both segments and playlists", p.Path)
	case len(p.Segments) == 0 && len(p.Renditions) == 0:
		return fmt.Errorf("%s lists no segments and no playlists", p.Path)
	case len(p.Segments) > 0 && !p.ended:
		return fmt.Errorf("%s has no #EXT-X-ENDLIST, so it is live or cut short: only a finished playlist can be published", p.Path)
	}
	if p.Flaw == nil {
		p.Flaw = p.checkVariants()
	}
	return nil
}

func (p *parser) checkVariants() error {
	variants := 0
	for _, r := range p.Renditions {
		if r.Role != Variant {
			continue
		}
		variants++
		for _, g := range r.Groups {
			if !p.hasGroups[g] {
				return fmt.Errorf("%s: %s uses the %s group %q, which no #EXT-X-MEDIA defines", p.Path, r.Path, g.Role, g.ID)
			}
		}
	}
	if len(p.Renditions) > 0 && variants == 0 {
		return fmt.Errorf("%s has no #EXT-X-STREAM-INF, so there is nothing to play", p.Path)
	}
	return nil
}

const hashHint = " (a line that begins with # is a comment: escape it as %23 in a name)"

func (p *parser) tag(line string) error {
	name, value, _ := strings.Cut(line, ":")
	switch name {
	case "#EXTINF":
		return p.duration(value)
	case "#EXT-X-BYTERANGE":
		p.byteRange = value
	case "#EXT-X-ENDLIST":
		p.ended = true
	case "#EXT-X-GAP":
		p.gap = true
	case "#EXT-X-DISCONTINUITY":
		p.next.Break = true
	case "#EXT-X-I-FRAMES-ONLY", "#EXT-X-IMAGES-ONLY":
		p.SideTrack = true
	case "#EXT-X-PLAYLIST-TYPE":
		p.Windowed = false
	case "#EXT-X-TARGETDURATION":
		p.HasTargetDuration = true
	case "#EXT-X-MEDIA-SEQUENCE":
		var err error
		p.next.Sequence, err = strconv.ParseUint(strings.TrimSpace(value), 10, 64)
		if err != nil {
			p.flaw("%.40q is not a sequence number", value)
		}
	case "#EXT-X-SKIP":
		p.flaw("#EXT-X-SKIP stands for segments that are left out: publish the full playlist")
	default:
		return p.tagWithAttributes(name, value)
	}
	return nil
}

func (p *parser) duration(value string) error {
	if p.next.Micros != 0 {
		return errors.New("the segment before this one has no URI" + hashHint)
	}
	text, _, _ := strings.Cut(value, ",")
	seconds, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil || !(seconds >= 0 && seconds <= 3600) {
		return fmt.Errorf("%.40q is not a segment's duration, from 0 to 3600 seconds", text)
	}
	_, fraction, _ := strings.Cut(strings.TrimSpace(text), ".")
	p.Decimals = max(p.Decimals, len(fraction))
	p.next.Micros = max(1, uint32(math.Round(seconds*1e6)))
	return nil
}

func (p *parser) uri(line string) error {
	ref, err := Resolve(p.Path, line)
	if err != nil {
		return err
	}
	if p.variant != nil {
		p.variant.Ref = ref
		p.Renditions = append(p.Renditions, *p.variant)
		p.variant = nil
		return nil
	}
	if p.next.Micros == 0 {
		return fmt.Errorf("%.80q has no #EXTINF or #EXT-X-STREAM-INF before it", line)
	}
	s := p.next
	s.Start = p.Duration
	s.Range, err = parseRange(ref, p.byteRange, p.last.Range)
	if err != nil {
		return err
	}
	if !p.gap {
		p.Segments = append(p.Segments, s)
	}
	p.Duration += time.Duration(s.Micros) * time.Microsecond
	p.last = s
	p.next = Segment{Sequence: s.Sequence + 1, Break: p.gap, Key: s.Key, Init: s.Init}
	p.byteRange = ""
	p.gap = false
	p.keyIsNew = false
	return nil
}

// parseRange reads "size[@offset]", or nothing for the whole file. Without an offset, the range
// continues the previous one, which must be of the same file (RFC 8216, 4.3.2.2).
func parseRange(ref Ref, text string, previous Range) (Range, error) {
	if text == "" {
		return Range{Ref: ref, Size: WholeFile}, nil
	}
	sizeText, offsetText, hasOffset := strings.Cut(text, "@")
	if !hasOffset {
		offsetText = "0"
	}
	size, sizeErr := strconv.ParseUint(sizeText, 10, 44)
	offset, offsetErr := strconv.ParseUint(offsetText, 10, 44)
	switch {
	case sizeErr != nil || offsetErr != nil:
		return Range{}, fmt.Errorf("%.40q is not a byte range", text)
	case hasOffset:
		return Range{Ref: ref, Offset: int64(offset), Size: int64(size)}, nil
	case previous.Path == ref.Path && previous.Size != WholeFile:
		return Range{Ref: ref, Offset: previous.Offset + previous.Size, Size: int64(size)}, nil
	}
	return Range{}, fmt.Errorf("the byte range of %s has no offset, and doesn't follow a range of the same file", ref.Path)
}
