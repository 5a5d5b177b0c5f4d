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

// dashManifest is what ffprobe doesn't tell of an MPD (ISO 23009-1).
type dashManifest struct {
	Duration string `xml:"mediaPresentationDuration,attr"`
	Periods  []struct {
		Sets []struct {
			Base            string               `xml:"BaseURL"`
			Template        dashTemplate         `xml:"SegmentTemplate"`
			Representations []dashRepresentation `xml:"Representation"`
		} `xml:"AdaptationSet"`
	} `xml:"Period"`
}

type dashRepresentation struct {
	Base      string        `xml:"BaseURL"`
	ID        string        `xml:"id,attr"`
	Bandwidth string        `xml:"bandwidth,attr"`
	Template  dashTemplate  `xml:"SegmentTemplate"`
	Segments  []dashSegment `xml:"SegmentList>SegmentURL"`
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

// dashNames is what a manifest says of its segments.
type dashNames struct {
	// beyond has those that ffmpeg will ask for although they lie beyond the end, and so need not be there.
	beyond []string
	// lists has those of each stream that names them one by one.
	lists [][]dashSegment
}

// checkAllRead refuses a stream of whose list ffmpeg has opened only a part. It skips as many segments as the list's
// startNumber, and may stop early. The manifest's or the period's BaseURL may put any folder before a segment's name.
func (n dashNames) checkAllRead(path string, opened []string) error {
	isRead := map[string]bool{}
	for _, part := range opened {
		for tail, more := filepath.Clean(part), true; more; _, tail, more = strings.Cut(tail, string(filepath.Separator)) {
			isRead[tail] = true
		}
	}
	for _, list := range n.lists {
		skipped := slices.DeleteFunc(slices.Clone(list), func(s dashSegment) bool {
			return isRead[filepath.Join(filepath.Dir(path), s.Media)] || isRead[filepath.Clean(s.Media)]
		})
		if len(skipped) > 0 && len(skipped) < len(list) {
			return fmt.Errorf("ffmpeg would skip the segment %s of %s: join each stream's files with cat, "+
				"then the streams with ffmpeg -i PICTURE -i SOUND -c copy film.mp4, and publish that", skipped[0].Media, path)
		}
	}
	return nil
}

// checkDASH refuses the packages that ffmpeg can't read whole. It passes any other text, since ffmpeg judges that.
func checkDASH(path string) (names dashNames, err error) {
	f, err := os.Open(path)
	if err != nil {
		return names, err
	}
	defer f.Close()
	var manifest dashManifest
	decoder := xml.NewDecoder(f)
	decoder.CharsetReader = charset.NewReaderLabel
	err = decoder.Decode(&manifest)
	if _, failed := errors.AsType[*fs.PathError](err); failed {
		return names, err
	}
	if len(manifest.Periods) > 1 {
		return names, fmt.Errorf("%s has several periods, and ffmpeg reads only one: publish the film as one video file", path)
	}
	for _, period := range manifest.Periods {
		for _, set := range period.Sets {
			for _, r := range set.Representations {
				if slices.ContainsFunc(r.Segments, func(s dashSegment) bool { return s.Range != "" }) {
					return names, fmt.Errorf("%s has its segments as ranges of one file, which ffmpeg can't read from a disk: "+
						"join its files with ffmpeg -i PICTURE -i SOUND -c copy film.mp4, and publish that", path)
				}
				names.beyond = append(names.beyond, r.beyond(set.Template, manifest.seconds())...)
				for i, s := range r.Segments {
					r.Segments[i].Media = strings.TrimSpace(set.Base) + strings.TrimSpace(r.Base) + s.Media
				}
				names.lists = append(names.lists, r.Segments)
			}
		}
	}
	return names, nil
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
