package cut

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
)

// Of videos that are joined end to end, ffmpeg gives the later ones on the first one's clock, or not at all.
// Only in a broadcast's formats does it move their times on. So each picture that it gives must have a time of its
// own, and what it leaves unread must be no video.

func joinedError(r recording) error {
	if r.format == "concat" {
		return fmt.Errorf("the clock of %s goes back, and only a part would be published: copy each of its files with ffmpeg -c copy first", r.path)
	}
	return fmt.Errorf("%s is several videos joined end to end, or its clock goes back, and only one part would be published: "+
		"publish the parts as an .ffconcat list", r.path)
}

// clock follows the times at which a stream's packets are decoded, which ffmpeg holds still while they lie in the past.
type clock struct {
	first, last float64
	// moved counts the packets that are later than all before. held counts the others since, and longestHeld is its most.
	moved, held, longestHeld int
	// restarted is set once the clock has gone back by most of the way that it had come.
	restarted bool
}

// jitter is how many packets in a row may be stamped too early with no break in the recording.
const jitter = 2

func (c *clock) add(at float64) {
	if c.moved == 0 {
		c.first = at
	} else if at <= c.last {
		c.held++
		c.longestHeld = max(c.longestHeld, c.held)
		c.restarted = c.restarted || min(c.held, c.moved) > jitter && 2*c.held > c.moved
		return
	}
	c.last, c.held = at, 0
	c.moved++
}

// goesBack reports whether more is lost than a recorder's slip explains. A slip is a short step back within the
// recording, which then goes on past where it was.
func (c *clock) goesBack() bool {
	step := (c.last - c.first) / float64(max(1, c.moved-1))
	return c.restarted || c.held > jitter || float64(c.longestHeld)*step > lengthSlack
}

// longestInTurn gives the most seconds that a broadcast's parts last, one after another, or 0 if it has only one.
// A part begins where the picture's clock goes back. ffmpeg may move the clock on twice there, which adds a frozen stretch.
func longestInTurn(r recording, airings map[int]airing) float64 {
	var starts []int64
	picture := airings[r.picture.Index].packets
	for i := 1; i < len(picture); i++ {
		// ffprobe may make up the last packet's time of decoding.
		if min(picture[i].decoded, picture[i].shown+lengthSlack) < picture[i-1].decoded {
			starts = append(starts, picture[i].at)
		}
	}
	if len(starts) == 0 {
		return 0
	}
	parts := make([]float64, len(starts)+1)
	for _, s := range r.timed() {
		own, packets := make([]float64, len(parts)), airings[s.Index].packets
		for i := 1; i < len(packets); i++ {
			part, _ := slices.BinarySearch(starts, packets[i].at)
			own[part] += max(0, packets[i].decoded-packets[i-1].decoded)
			parts[part] = max(parts[part], own[part])
		}
	}
	steps := airings[r.picture.Index].steps()
	seconds, lastFrame := lengthSlack*float64(len(starts)), max(0, steps[len(steps)/2])
	for _, part := range parts {
		seconds += part + lastFrame
	}
	return seconds
}

// span is the bytes of a file from one place up to another.
type span struct{ from, to int64 }

// seams gives the places where another video would begin unnoticed: before each picture whose time has passed, and after
// the last packet that ffmpeg reads. A packet at 0 has the file's own opening, or doesn't say where it is.
func seams(r recording, airings map[int]airing) (spans []span) {
	picture := airings[r.picture.Index].packets
	for i := 1; i < len(picture); i++ {
		if picture[i].decoded <= picture[i-1].decoded || picture[i].shown <= picture[0].shown {
			spans = append(spans, span{picture[i-1].at, picture[i].at})
		}
	}
	var last int64
	for index, a := range airings {
		if r.format == "mpeg" && index != r.picture.Index { // Of MPEG-TS that follows, ffmpeg reads the sound alone.
			continue
		}
		for _, p := range a.packets {
			last = max(last, p.at)
		}
	}
	return slices.DeleteFunc(append(spans, span{last, math.MaxInt64}), func(s span) bool { return s.from == 0 })
}

// checkSeams refuses a file in which another video begins at a seam.
func checkSeams(r recording, airings map[int]airing) error {
	f, err := os.Open(r.path)
	if err != nil {
		return err
	}
	defer f.Close()
	const window, overlap = 1 << 20, 32
	b, marks := make([]byte, window+overlap), openings(r)
	for _, s := range seams(r, airings) {
		for at := s.from; at < s.to; at += window {
			n, err := f.ReadAt(b[:min(window+overlap, s.to-at)], at)
			isMarked := slices.ContainsFunc(marks, func(mark string) bool { return bytes.Contains(b[:n], []byte(mark)) })
			if isMarked || r.format != "mpeg" && opensProgramStream(b[:n]) {
				return joinedError(r)
			}
			if errors.Is(err, io.EOF) {
				break
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// opensProgramStream reports whether the bytes have a pack header of MPEG-PS with a system header straight after it.
// Their codes alone won't do: an MP4's tables count through both.
func opensProgramStream(b []byte) bool {
	const mpeg1Bytes, mpeg2Bytes = 8, 10 // of a pack header after its code, without stuffing
	for _, pack := range bytes.Split(b, []byte("\x00\x00\x01\xba"))[1:] {
		at := bytes.Index(pack, []byte("\x00\x00\x01\xbb"))
		isMPEG1 := at == mpeg1Bytes && pack[0]&0xf1 == 0x21
		isMPEG2 := at >= mpeg2Bytes && pack[0]&0xc4 == 0x44 && at == mpeg2Bytes+int(pack[mpeg2Bytes-1]&7)
		if isMPEG1 || isMPEG2 {
			return true
		}
	}
	return false
}

// openings gives bytes with which videos begin, each too long to be met by chance.
func openings(r recording) []string {
	marks := []string{
		"\x42\x82\x88matroska", "\x42\x82\x84webm", "AVI LIST", "OggS\x00\x02\x00\x00",
		"FLV\x01\x01\x00\x00\x00\x09", "FLV\x01\x05\x00\x00\x00\x09",
		"\x30\x26\xb2\x75\x8e\x66\xcf\x11",                         // WMV
		"\xb7\xd8\x00\x20\x37\x49\xda\x11",                         // WTV
		"\x06\x0e\x2b\x34\x02\x05\x01\x01\x0d\x01\x02\x01\x01\x02", // MXF
	}
	if r.format == "gif" {
		marks = append(marks, "\x00;GIF8") // after the end of the first
	}
	for i := range byte(16) {
		marks = append(marks, "\x00\x00\x00"+string([]byte{16 + 4*i})+"ftyp") // MP4, with so many brands
		if r.format != "mpegts" {
			marks = append(marks, "\x47\x40\x00"+string([]byte{0x10 + i})+"\x00\x00\xb0") // a broadcast's table of channels, with this count
		}
	}
	return marks
}
