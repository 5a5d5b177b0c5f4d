package cut

import (
	"bytes"
	"errors"
	"fmt"
	"io"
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

// checkTail refuses a file in which another video begins after the last packet that ffmpeg reads.
func checkTail(r recording, airings map[int]airing) error {
	var last int64
	for _, a := range airings {
		for _, p := range a.packets {
			last = max(last, p.at)
		}
	}
	if last == 0 { // Its packets don't say where they are.
		return nil
	}
	f, err := os.Open(r.path)
	if err != nil {
		return err
	}
	defer f.Close()
	const window, overlap = 1 << 20, 16
	b, marks := make([]byte, window+overlap), openings(r)
	for at := last; ; at += window {
		n, err := f.ReadAt(b, at)
		switch {
		case slices.ContainsFunc(marks, func(mark string) bool { return bytes.Contains(b[:n], []byte(mark)) }):
			return joinedError(r)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}

// openings gives bytes with which videos begin, each too long to be met by chance.
func openings(r recording) []string {
	marks := []string{
		"\x42\x82\x88matroska", "\x42\x82\x84webm", "AVI LIST", "OggS\x00\x02\x00\x00",
		"FLV\x01\x01\x00\x00\x00\x09", "FLV\x01\x05\x00\x00\x00\x09",
		"\x30\x26\xb2\x75\x8e\x66\xcf\x11", // WMV
		"\xb7\xd8\x00\x20\x37\x49\xda\x11", // WTV
	}
	for i := range byte(16) {
		marks = append(marks, "\x00\x00\x00"+string([]byte{16 + 4*i})+"ftyp") // MP4, with so many brands
		if r.format != "mpegts" {
			marks = append(marks, "\x47\x40\x00"+string([]byte{0x10 + i})+"\x00\x00\xb0") // a broadcast's table of channels, with this count
		}
	}
	return marks
}
