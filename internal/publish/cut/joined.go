package cut

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
)

// Of videos that are joined end to end, ffmpeg gives the later ones on the first one's clock, or not at all.
// Only in a broadcast's formats does it move their times on.

func joinedError(path string) error {
	return fmt.Errorf("%s is several videos joined end to end, or its clock goes back, and only one part would be published: "+
		"publish the parts as an .ffconcat list", path)
}

// clock follows the times at which a stream's packets are decoded, which ffmpeg holds still while they lie in the past.
type clock struct {
	first, last float64
	// moved counts the packets that are later than all before. held counts the others since, and longestHeld is its most.
	moved, held, longestHeld int
}

func (c *clock) add(at float64) {
	if c.moved == 0 {
		c.first = at
	} else if at <= c.last {
		c.held++
		c.longestHeld = max(c.longestHeld, c.held)
		return
	}
	c.last, c.held = at, 0
	c.moved++
}

// goesBack reports whether more is lost than a recorder's slip explains.
func (c *clock) goesBack() bool {
	step := (c.last - c.first) / float64(max(1, c.moved-1))
	return float64(c.longestHeld)*step > lengthSlack
}

// checkOneHeader refuses a file with a second video that ffmpeg wouldn't read.
func checkOneHeader(r recording) error {
	joined, err := twice(func() (bool, error) { return hasSecondHeader(r) })
	if err == nil && joined {
		return joinedError(r.path)
	}
	return err
}

func hasSecondHeader(r recording) (bool, error) {
	f, err := os.Open(r.path)
	if err != nil {
		return false, err
	}
	defer f.Close()
	whole := io.NewSectionReader(f, 0, math.MaxInt64)
	switch r.format {
	case "mov,mp4,m4a,3gp,3g2,mj2":
		// Fragments may repeat their header, and an editor may leave an old one behind.
		headers := boxes.find(whole, "moov")
		isUnfragmented := func(moov *io.SectionReader) bool { return len(boxes.find(moov, "mvex")) == 0 }
		return len(headers) > 1 && slices.ContainsFunc(headers, isUnfragmented) && len(boxes.find(whole, "ftyp")) > 1, nil
	case "flv":
		return len(flvTags.find(whole, "FLV")) > 1, nil
	case "asf":
		return len(asfObjects.find(whole, asfHeader)) > 1, nil
	}
	return false, nil
}

// flvTags reads FLV's header, and its tags, each with the size that follows it.
var flvTags header = func(b []byte) (name string, head, body int64) {
	if string(b[:3]) == "FLV" {
		return "FLV", 13, 0
	}
	const kindBits, sound, picture, script = 0x1f, 8, 9, 18
	if kind := b[0] & kindBits; kind != sound && kind != picture && kind != script {
		return "", 0, 0
	}
	return "tag", 11, int64(number(b[1:4])) + 4
}

const asfHeader = "\x30\x26\xb2\x75\x8e\x66\xcf\x11\xa6\xd9\x00\xaa\x00\x62\xce\x6c"

var asfObjects header = func(b []byte) (name string, head, body int64) {
	return string(b[:16]), 24, int64(binary.LittleEndian.Uint64(b[16:])) - 24
}
