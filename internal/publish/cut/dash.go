package cut

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html/charset"
)

// dashExtensions are those of the files that ffmpeg may open for a manifest. Its own list lacks CMAF's and WebVTT's.
const dashExtensions = "aac,m4a,m4s,m4v,m4f,mov,mp4,webm,ts,cmfv,cmfa,cmft,vtt,webvtt"

// dashManifest is what ffprobe doesn't tell of an MPD (ISO 23009-1).
type dashManifest struct {
	Type     string `xml:"type,attr"`
	Duration string `xml:"mediaPresentationDuration,attr"`
	Periods  []struct {
		Sets []struct {
			dashLevel
			Representations []dashRepresentation `xml:"Representation"`
		} `xml:"AdaptationSet"`
	} `xml:"Period"`
	representations []dashRepresentation
}

// dashLevel is what a set may say for all of its representations.
type dashLevel struct {
	Base       string       `xml:"BaseURL"`
	MediaType  string       `xml:"mimeType,attr"`
	Template   dashTemplate `xml:"SegmentTemplate"`
	Protection []struct{}   `xml:"ContentProtection"`
}

type dashRepresentation struct {
	dashLevel
	ID        string        `xml:"id,attr"`
	Bandwidth string        `xml:"bandwidth,attr"`
	Segments  []dashSegment `xml:"SegmentList>SegmentURL"`
	set       *dashLevel
}

// dashTemplate has a Duration if it numbers segments of one length, and doesn't list them.
type dashTemplate struct {
	Media     string `xml:"media,attr"`
	Start     string `xml:"startNumber,attr"`
	Duration  string `xml:"duration,attr"`
	Timescale string `xml:"timescale,attr"`
}

type dashSegment struct {
	Media string `xml:"media,attr"`
	Range string `xml:"mediaRange,attr"`
}

// checkAllRead refuses a stream of whose list ffmpeg has opened only a part. It skips as many segments as the list's
// startNumber, and may stop early. The manifest's or the period's BaseURL may put any folder before a segment's name.
func (m dashManifest) checkAllRead(path string, opened []string) error {
	isRead := map[string]bool{}
	for _, part := range opened {
		for tail, more := filepath.Clean(part), true; more; _, tail, more = strings.Cut(tail, string(filepath.Separator)) {
			isRead[tail] = true
		}
	}
	for _, r := range m.representations {
		list, base := r.Segments, strings.TrimSpace(r.set.Base)+strings.TrimSpace(r.Base)
		skipped := slices.DeleteFunc(slices.Clone(list), func(s dashSegment) bool {
			return isRead[filepath.Join(filepath.Dir(path), base+s.Media)] || isRead[filepath.Clean(base+s.Media)]
		})
		if len(skipped) > 0 && len(skipped) < len(list) {
			return fmt.Errorf("ffmpeg would skip the segment %s of %s: join each stream's files with cat, "+
				"then the streams with ffmpeg -i PICTURE -i SOUND -c copy film.mp4, and publish that", base+skipped[0].Media, path)
		}
	}
	return nil
}

// readDASH refuses the packages that ffmpeg can't read whole. It passes any other text, since ffmpeg judges that.
func readDASH(path string) (m dashManifest, err error) {
	f, err := os.Open(path)
	if err != nil {
		return m, err
	}
	defer f.Close()
	decoder := xml.NewDecoder(f)
	decoder.CharsetReader = charset.NewReaderLabel
	err = decoder.Decode(&m)
	_, failed := errors.AsType[*fs.PathError](err)
	switch {
	case failed:
		return m, err
	case len(m.Periods) == 0:
		return m, nil
	case len(m.Periods) > 1:
		return m, fmt.Errorf("%s has several periods, and ffmpeg reads only one: publish the film as one video file", path)
	case strings.ContainsAny(path, "#?"):
		return m, fmt.Errorf("ffmpeg takes the # or ? in %s for the end of an address: rename it, or link to its folder", path)
	case m.Type == "dynamic":
		return m, fmt.Errorf("%s is live, or still being written: publish it once its type is static", path)
	}
	for _, set := range m.Periods[0].Sets {
		for _, r := range set.Representations {
			if len(set.Protection)+len(r.Protection) > 0 {
				return m, encryptedError(path)
			}
			if slices.ContainsFunc(r.Segments, func(s dashSegment) bool { return s.Range != "" }) {
				return m, fmt.Errorf("%s has its segments as ranges of one file, which ffmpeg can't read from a disk: "+
					"join its files with ffmpeg -i PICTURE -i SOUND -c copy film.mp4, and publish that", path)
			}
			r.set = &set.dashLevel
			m.representations = append(m.representations, r)
		}
	}
	return m, nil
}

// inOneSet reports whether the manifest says that two representations are one picture.
func (m dashManifest) inOneSet(a, b string) bool {
	sets := map[string]*dashLevel{}
	for _, r := range m.representations {
		sets[r.ID] = r.set
	}
	return a != b && sets[a] != nil && sets[a] == sets[b]
}

// unreadText names the subtitles that ffmpeg has passed over without a word.
func (m dashManifest) unreadText(streams []stream) (names []string) {
	for _, r := range m.representations {
		mediaType := cmp.Or(r.MediaType, r.set.MediaType)
		isRead := slices.ContainsFunc(streams, func(s stream) bool { return s.Tags.ID == r.ID })
		if !isRead && (strings.HasPrefix(mediaType, "application/") || strings.HasPrefix(mediaType, "text/")) {
			names = append(names, fmt.Sprintf("representation %s (%s)", r.ID, mediaType))
		}
	}
	return names
}

// beyond names the segments that ffmpeg will ask for although they lie beyond the end, and so need not be there.
func (m dashManifest) beyond() (names []string) {
	for _, r := range m.representations {
		names = append(names, r.beyond(r.set.Template, m.seconds())...)
	}
	return names
}

var (
	isoDuration = regexp.MustCompile(`^P(?:0Y)?(?:0M)?(?:(\d+)D)?T(?:(\d+)H)?(?:(\d+)M)?(?:([\d.]+)S)?$`)
	dashNumber  = regexp.MustCompile(`\$Number(%0\d\d?d)?\$`)
)

// seconds gives the film's length, or 0.
func (m dashManifest) seconds() float64 {
	parts := isoDuration.FindStringSubmatch(m.Duration)
	if parts == nil {
		return 0
	}
	return ((fraction(parts[1])*24+fraction(parts[2]))*60+fraction(parts[3]))*60 + fraction(parts[4])
}

// beyond names the segment after the last, if the segments are numbered and not listed. Its set's template fills in its own.
func (r dashRepresentation) beyond(set dashTemplate, seconds float64) []string {
	const rounding = 0.0999 // A film's length is written in tenths of a second, so it is off by less than one.
	own := r.Template
	each := fraction(cmp.Or(own.Duration, set.Duration) + "/" + cmp.Or(own.Timescale, set.Timescale, "1"))
	name := strings.NewReplacer("$RepresentationID$", r.ID, "$Bandwidth$", r.Bandwidth).Replace(cmp.Or(own.Media, set.Media))
	field := dashNumber.FindStringSubmatch(name)
	if each <= 0 || seconds == 0 || field == nil {
		return nil
	}
	var names []string
	for _, length := range []float64{seconds - rounding, seconds + rounding} {
		number := fraction(cmp.Or(own.Start, set.Start, "1")) + math.Ceil(length/each)
		names = append(names, strings.ReplaceAll(name, field[0], fmt.Sprintf(cmp.Or(field[1], "%d"), int64(number))))
	}
	return names
}
