package cut

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/net/html/charset"
)

// dashManifest is what ffprobe doesn't tell of an MPD (ISO 23009-1).
type dashManifest struct {
	Periods []struct {
		Segments []dashSegment `xml:"AdaptationSet>Representation>SegmentList>SegmentURL"`
	} `xml:"Period"`
}

type dashSegment struct {
	Range string `xml:"mediaRange,attr"`
}

// checkDASH refuses the packages that ffmpeg can't read whole. It passes any other text, since ffmpeg judges that.
func checkDASH(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	var manifest dashManifest
	decoder := xml.NewDecoder(f)
	decoder.CharsetReader = charset.NewReaderLabel
	err = decoder.Decode(&manifest)
	if _, failed := errors.AsType[*fs.PathError](err); failed {
		return err
	}
	isRange := func(s dashSegment) bool { return s.Range != "" }
	switch periods := manifest.Periods; {
	case len(periods) > 1:
		return fmt.Errorf("%s has several periods, and ffmpeg reads only one: publish the film as one video file", path)
	case len(periods) == 1 && slices.ContainsFunc(periods[0].Segments, isRange):
		return fmt.Errorf("%s has its segments as ranges of one file, which ffmpeg can't read from a disk: "+
			"join its files with ffmpeg -i PICTURE -i SOUND -c copy film.mp4, and publish that", path)
	}
	return nil
}
