package publish

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// playlist is what publishing needs to know of an HLS playlist (RFC 8216): what it refers to.
// Everything else in it is left to the player, which gets the text unchanged.
type playlist struct {
	path string
	text []byte

	segments   []segment
	renditions []rendition
	files      []string // init segments, keys and whatever else a tag's URI names
	sideTrack  bool     // I-frames or thumbnails, which ordinary playback doesn't fetch
}

// segment is a stretch of a file. A size of wholeFile stands for all of it.
type segment struct {
	path         string
	offset, size int64
	micros       uint32
	encrypted    bool // as a whole, with AES-128
}

const wholeFile = -1

// rendition is a multivariant playlist's reference to a media playlist.
type rendition struct {
	path    string
	variant bool
	groups  []string // the groups that a variant uses, or the one that an alternative belongs to
}

// playlistParser holds the tags that apply to the next URI line.
type playlistParser struct {
	*playlist
	ended, encrypted, gap bool
	micros                uint32
	byteRange             string
	variant               *rendition
	last                  segment // even if it was a gap
}

func parsePlaylist(name string, text []byte) (*playlist, error) {
	lines := strings.Split(string(text), "\n")
	switch first := strings.TrimSpace(lines[0]); {
	case strings.HasPrefix(first, "\ufeff"):
		return nil, fmt.Errorf("%s starts with a byte-order mark, which players reject: save it as plain UTF-8", name)
	case !utf8.Valid(text):
		return nil, fmt.Errorf("%s is not UTF-8 text, as an HLS playlist must be", name)
	case first != "#EXTM3U":
		return nil, fmt.Errorf("%s is not an HLS playlist: its first line is not #EXTM3U", name)
	}
	p := playlistParser{playlist: &playlist{path: name, text: text}}
	for i, line := range lines {
		var err error
		switch line = strings.TrimSpace(line); {
		case strings.HasPrefix(line, "#EXT"):
			err = p.tag(line)
		case line != "" && line[0] != '#':
			err = p.uri(line)
		}
		if err != nil {
			return nil, fmt.Errorf("%s line %d: %w", name, i+1, err)
		}
	}
	return p.playlist, p.finish()
}

func (p *playlistParser) finish() error {
	switch {
	case p.micros != 0 || p.variant != nil:
		return fmt.Errorf("%s is cut short: its last entry has no URI", p.path)
	case len(p.segments) > 0 && len(p.renditions) > 0:
		return fmt.Errorf("%s lists both segments and playlists", p.path)
	case len(p.segments) == 0 && len(p.renditions) == 0:
		return fmt.Errorf("%s lists no segments and no playlists", p.path)
	case len(p.segments) > 0 && !p.ended:
		return fmt.Errorf("%s has no #EXT-X-ENDLIST, so it is live or cut short: only a finished playlist can be published", p.path)
	}
	return nil
}

func (p *playlistParser) tag(line string) error {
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
	case "#EXT-X-I-FRAMES-ONLY", "#EXT-X-IMAGES-ONLY":
		p.sideTrack = true
	case "#EXT-X-DEFINE":
		return errors.New("playlist variables (#EXT-X-DEFINE) are not supported")
	case "#EXT-X-STREAM-INF":
		p.variant = &rendition{variant: true}
		for _, kind := range []string{"AUDIO", "VIDEO", "SUBTITLES"} {
			p.variant.groups = append(p.variant.groups, kind+" "+attribute(value, kind))
		}
	case "#EXT-X-KEY":
		p.encrypted = attribute(value, "METHOD") == "AES-128"
		return p.reference(name, value)
	default:
		return p.reference(name, value)
	}
	return nil
}

func (p *playlistParser) duration(value string) error {
	if p.micros != 0 {
		return errors.New("the segment before this one has no URI")
	}
	text, _, _ := strings.Cut(value, ",")
	seconds, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil || !(seconds >= 0 && seconds <= 3600) {
		return fmt.Errorf("%.40q is not a segment's duration, from 0 to 3600 seconds", text)
	}
	p.micros = max(1, uint32(math.Round(seconds*1e6)))
	return nil
}

// reference follows the URI attribute of any tag, so that none is missed for being new or rare.
func (p *playlistParser) reference(tag, attributes string) error {
	uri := attribute(attributes, "URI")
	if uri == "" {
		return nil
	}
	target, err := p.resolve(uri)
	switch tag {
	case "#EXT-X-MEDIA":
		group := attribute(attributes, "TYPE") + " " + attribute(attributes, "GROUP-ID")
		p.renditions = append(p.renditions, rendition{path: target, groups: []string{group}})
	case "#EXT-X-I-FRAME-STREAM-INF", "#EXT-X-IMAGE-STREAM-INF":
		p.renditions = append(p.renditions, rendition{path: target})
	default:
		if errors.Is(err, errRemote) && tag != "#EXT-X-MAP" {
			return nil // a key server, for one, is the player's business
		}
		p.files = append(p.files, target)
	}
	return err
}

func (p *playlistParser) uri(line string) error {
	target, err := p.resolve(line)
	if err != nil {
		return err
	}
	if p.variant != nil {
		p.variant.path = target
		p.renditions, p.variant = append(p.renditions, *p.variant), nil
		return nil
	}
	if p.micros == 0 {
		return fmt.Errorf("%.80q has no #EXTINF or #EXT-X-STREAM-INF before it", line)
	}
	s := segment{path: target, size: wholeFile, micros: p.micros, encrypted: p.encrypted}
	if p.byteRange != "" {
		if s.offset, s.size, err = p.parseRange(target); err != nil {
			return err
		}
	}
	if !p.gap {
		p.segments = append(p.segments, s)
	}
	p.last, p.micros, p.byteRange, p.gap = s, 0, "", false
	return nil
}

// parseRange reads "size[@offset]". Without an offset, the range continues the previous segment's,
// which must be of the same file (RFC 8216, 4.3.2.2).
func (p *playlistParser) parseRange(target string) (offset, size int64, err error) {
	sizeText, offsetText, hasOffset := strings.Cut(p.byteRange, "@")
	if !hasOffset {
		offsetText = "0"
	}
	n, sizeErr := strconv.ParseUint(sizeText, 10, 44)
	at, offsetErr := strconv.ParseUint(offsetText, 10, 44)
	if sizeErr != nil || offsetErr != nil {
		return 0, 0, fmt.Errorf("%.40q is not a byte range", p.byteRange)
	}
	if hasOffset {
		return int64(at), int64(n), nil
	}
	if p.last.path == target && p.last.size != wholeFile {
		return p.last.offset + p.last.size, int64(n), nil
	}
	return 0, 0, fmt.Errorf("the byte range of %s has no offset, and doesn't follow a range of the same file", target)
}

var errRemote = errors.New("is on another server: every playlist and segment must be in the package")

// resolve turns a URI into a path from the package's root, as a player would.
func (p *playlist) resolve(uri string) (string, error) {
	if scheme.MatchString(uri) {
		return "", fmt.Errorf("%.120q %w", uri, errRemote)
	}
	u, err := url.Parse(uri)
	if err != nil {
		return "", fmt.Errorf("bad URI: %w", err)
	}
	target := path.Join(path.Dir(p.path), u.Path)
	if path.IsAbs(u.Path) || target == ".." || strings.HasPrefix(target, "../") {
		return "", fmt.Errorf("%.120q leaves the package", uri)
	}
	return target, nil
}

var (
	scheme        = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.-]*:|//)`)
	attributePair = regexp.MustCompile(`([A-Z0-9-]+)=(?:"([^"]*)"|([^",]*))`)
)

// attribute finds a value in an attribute list (RFC 8216, 4.2).
func attribute(list, name string) string {
	for _, pair := range attributePair.FindAllStringSubmatch(list, -1) {
		if pair[1] == name {
			return pair[2] + pair[3]
		}
	}
	return ""
}
