// Package dash reads a DASH manifest (ISO 23009-1), and describes its CMAF segments as HLS, so that they can be
// published as they are. It does no I/O.
package dash

import (
	"cmp"
	"encoding/xml"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/html/charset"
)

// Manifest is an MPD.
type Manifest struct {
	Type      string       `xml:"type,attr"`
	Duration  string       `xml:"mediaPresentationDuration,attr"`
	Base      BaseURLs     `xml:"BaseURL"`
	Essential []Descriptor `xml:"EssentialProperty"`
	Periods   []Period     `xml:"Period"`
}

// BaseURLs are places that have the same files, such as mirrors.
type BaseURLs []string

// First gives the one that players take, or "".
func (b BaseURLs) First() string { return strings.TrimSpace(cmp.Or(b...)) }

// Period is a stretch of the film with one choice of streams.
type Period struct {
	Level
	Start    string `xml:"start,attr"`
	Duration string `xml:"duration,attr"`
	Sets     []*Set `xml:"AdaptationSet"`
}

// Set is one picture, sound or text, in any number of sizes.
type Set struct {
	Level
	Language        string           `xml:"lang,attr"`
	Label           string           `xml:"Label"`
	Roles           []Descriptor     `xml:"Role"`
	Viewpoints      []Descriptor     `xml:"Viewpoint"`
	Accessibility   []Descriptor     `xml:"Accessibility"`
	Supplemental    []Descriptor     `xml:"SupplementalProperty"`
	Representations []Representation `xml:"Representation"`
}

// Level is what a period or a set may say for all of its representations.
type Level struct {
	Base       BaseURLs     `xml:"BaseURL"`
	Link       string       `xml:"href,attr"`
	Essential  []Descriptor `xml:"EssentialProperty"`
	MediaType  string       `xml:"mimeType,attr"`
	Codecs     string       `xml:"codecs,attr"`
	Width      string       `xml:"width,attr"`
	Height     string       `xml:"height,attr"`
	Template   Segments     `xml:"SegmentTemplate"`
	List       Segments     `xml:"SegmentList"`
	Indexed    Segments     `xml:"SegmentBase"`
	Protection []Descriptor `xml:"ContentProtection"`
}

// Representation is one stream.
type Representation struct {
	Level
	ID        string `xml:"id,attr"`
	Bandwidth string `xml:"bandwidth,attr"`
	Set       *Set   `xml:"-"`
}

// Descriptor is a value under a scheme. Only one of protection has the rest.
type Descriptor struct {
	Scheme string `xml:"schemeIdUri,attr"`
	Value  string `xml:"value,attr"`
	KeyID  string `xml:"default_KID,attr"`
	Header string `xml:"pssh"`
	// PlayReady is the data of that system's header, without the box around it.
	PlayReady string `xml:"pro"`
}

// Segments is any of the three ways to say where a stream's segments are.
type Segments struct {
	Timescale string `xml:"timescale,attr"`
	Offset    string `xml:"presentationTimeOffset,attr"`
	Shown     string `xml:"presentationDuration,attr"`
	Link      string `xml:"href,attr"`
	// Duration is that of each segment, unless there is a Timeline.
	Duration string `xml:"duration,attr"`
	Timeline []Run  `xml:"SegmentTimeline>S"`
	// Media, InitName, Start and End are a template's.
	Media    string `xml:"media,attr"`
	InitName string `xml:"initialization,attr"`
	Start    string `xml:"startNumber,attr"`
	End      string `xml:"endNumber,attr"`
	// Init and URLs are a list's.
	Init struct {
		Source string `xml:"sourceURL,attr"`
		Range  string `xml:"range,attr"`
	} `xml:"Initialization"`
	URLs []SegmentURL `xml:"SegmentURL"`
}

// Run is segments of one length.
type Run struct {
	Time     string `xml:"t,attr"`
	Duration string `xml:"d,attr"`
	Repeats  string `xml:"r,attr"`
	Number   string `xml:"n,attr"`
	Parts    string `xml:"k,attr"`
}

// SegmentURL is an entry of a list.
type SegmentURL struct {
	Media string `xml:"media,attr"`
	Range string `xml:"mediaRange,attr"`
}

// Read gives as much as it has read, also with an error. Other XML has no periods.
func Read(text io.Reader) (m Manifest, err error) {
	decoder := xml.NewDecoder(text)
	decoder.CharsetReader = charset.NewReaderLabel
	err = decoder.Decode(&m)
	return m, err
}

// Streams gives the first period's representations, each with all that it inherits but its BaseURL.
func (m Manifest) Streams() (streams []Representation) {
	if len(m.Periods) == 0 {
		return nil
	}
	for _, set := range m.Periods[0].Sets {
		for _, r := range set.Representations {
			r.Set = set
			r.inherit(set.Level)
			r.inherit(m.Periods[0].Level)
			streams = append(streams, r)
		}
	}
	return streams
}

// isPreview reports thumbnails, and streams for fast play.
func (r Representation) isPreview() bool {
	return strings.HasPrefix(r.MediaType, "image/") || hasScheme(r.Essential, "/trickmode")
}

// IsText reports subtitles of any kind.
func (r Representation) IsText() bool {
	return strings.HasPrefix(r.MediaType, "application/") || strings.HasPrefix(r.MediaType, "text/")
}

// IsSound reports sound in any container.
func (r Representation) IsSound() bool { return strings.HasPrefix(r.MediaType, "audio/") }

// addressing gives that one of the three ways which the stream uses.
func (r Representation) addressing() Segments {
	switch {
	case r.Template.Media != "":
		return r.Template
	case len(r.List.URLs) > 0:
		return r.List
	}
	return r.Indexed
}

// offset gives the second, on the stream's own clock, at which the film begins.
func (r Representation) offset() float64 {
	return number(r.addressing().Offset) / r.addressing().scale()
}

// IsProtected reports whether it declares DRM.
func (m Manifest) IsProtected() bool {
	return slices.ContainsFunc(m.Streams(), func(r Representation) bool { return len(r.Protection) > 0 })
}

func (l *Level) inherit(above Level) {
	l.MediaType, l.Codecs = cmp.Or(l.MediaType, above.MediaType), cmp.Or(l.Codecs, above.Codecs)
	l.Width, l.Height = cmp.Or(l.Width, above.Width), cmp.Or(l.Height, above.Height)
	l.Protection = slices.Concat(l.Protection, above.Protection)
	l.Essential = slices.Concat(l.Essential, above.Essential)
	l.Template.inherit(above.Template)
	l.List.inherit(above.List)
	l.Indexed.inherit(above.Indexed)
}

func (s *Segments) inherit(above Segments) {
	s.Timescale, s.Offset, s.Duration = cmp.Or(s.Timescale, above.Timescale), cmp.Or(s.Offset, above.Offset), cmp.Or(s.Duration, above.Duration)
	s.Media, s.InitName, s.Start = cmp.Or(s.Media, above.Media), cmp.Or(s.InitName, above.InitName), cmp.Or(s.Start, above.Start)
	s.Shown, s.Link, s.End = cmp.Or(s.Shown, above.Shown), cmp.Or(s.Link, above.Link), cmp.Or(s.End, above.End)
	s.Init = cmp.Or(s.Init, above.Init)
	if s.Timeline == nil {
		s.Timeline = above.Timeline
	}
}

var isoDuration = regexp.MustCompile(`^P(?:0Y)?(?:0M)?(?:(\d+)D)?(?:T(?:(\d+)H)?(?:(\d+)M)?(?:([\d.]+)S)?)?$`)

// Seconds gives the film's length, or 0.
func (m Manifest) Seconds() float64 {
	all := secondsIn(m.Duration)
	if len(m.Periods) != 1 {
		return all
	}
	afterStart := max(all-secondsIn(m.Periods[0].Start), 0)
	own := secondsIn(m.Periods[0].Duration)
	return min(cmp.Or(afterStart, own), cmp.Or(own, afterStart))
}

func secondsIn(duration string) float64 {
	parts := isoDuration.FindStringSubmatch(duration)
	if parts == nil {
		return 0
	}
	return ((number(parts[1])*24+number(parts[2]))*60+number(parts[3]))*60 + number(parts[4])
}

// number and whole give 0 for any other text.
func number(text string) float64 {
	n, _ := strconv.ParseFloat(strings.TrimSpace(text), 64)
	return n
}

func whole(text string) int64 {
	n, _ := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
	return n
}

func hasScheme(descriptors []Descriptor, ending string) bool {
	return slices.ContainsFunc(descriptors, func(d Descriptor) bool { return strings.HasSuffix(strings.ToLower(d.Scheme), ending) })
}
