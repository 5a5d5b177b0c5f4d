package cut

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"

	"velmora.example/roadside.git/internal/media/container"
)

// A file is one container, from its first byte to its last. ffmpeg passes over what follows the container, and over a
// last part that is cut short, so the container's own sizes are followed here.

// extent is how far a file's container reaches.
type extent struct {
	// end lies beyond the file if its last unit is cut short.
	end int64
	// index is how many more bytes may be the container's.
	index int64
	// open is set if nothing says where the container ends, and unfinished if the file shows that more was to come.
	open       bool
	unfinished string
}

// toTheEnd is the size of a unit that was written live, and doesn't say where it ends.
const toTheEnd = math.MaxInt64 / 2

// framing is how a format divides a file into units.
type framing struct {
	header header
	// opening names the unit with which a file begins. After any other, it begins another video.
	opening string
}

const mp4Format, matroskaFormat = "mov,mp4,m4a,3gp,3g2,mj2", "matroska,webm"

var framings = map[string]framing{
	mp4Format:      {header: boxes},
	matroskaFormat: {header: matroskaUnit, opening: "1A45DFA3"},
	"ogg":          {header: oggPage, opening: "first"},
	"asf":          {header: asfObject, opening: "\x30\x26\xb2\x75"},
	"mxf":          {header: mxfTriplet, opening: "\x0d\x01\x02\x01\x01\x02"},
	"wtv":          {header: wtvFile, opening: "wtv"},
	"flv":          {header: flvTag, opening: "FLV"},
	"avi":          {header: riffChunk}, // ffmpeg plays on through a second one.
	"mpeg":         {header: programUnit},
}

var (
	boxName = regexp.MustCompile(`^[ -~]{4}$`)
	// segmentParts are the IDs of what a Matroska file, its segment and its clusters hold (RFC 9559, 5.1).
	segmentParts = regexp.MustCompile(`^(1A45DFA3|18538067|114D9B74|1549A966|1654AE6B|1F43B675|1C53BB6B|1941A469|1043A770|1254C367|EC|BF|E7|A7|AB|A3|A0)$`)
)

func matroskaUnit(b []byte) (name string, head, body int64) {
	name, head, body = ebml(b)
	switch {
	case !segmentParts.MatchString(name):
		return "", 0, 0
	case body == toTheEnd: // Its parts follow.
		return "live", head, 0
	}
	return name, head, body
}

// oggPage reads RFC 3533, 6. It names a page by its place in its stream.
func oggPage(b []byte) (name string, head, body int64) {
	const flagsAt, countAt, lacesAt, first, last = 5, 26, 27, 2, 4
	if string(b[:4]) != "OggS" {
		return "", 0, 0
	}
	laces := b[lacesAt:][:b[countAt]]
	for _, lace := range laces {
		body += int64(lace)
	}
	return map[byte]string{first: "first", last: "last"}[b[flagsAt]&(first|last)], int64(lacesAt + len(laces)), body
}

const asfHeadBytes = 24

// asfObject names a WMV's header, data and indexes by how their GUIDs begin.
func asfObject(b []byte) (name string, head, body int64) {
	const emptyData = 50
	name, size := string(b[:4]), int64(binary.LittleEndian.Uint64(b[16:]))
	switch name {
	case "\x36\x26\xb2\x75":
		if size <= emptyData {
			return name, asfHeadBytes, toTheEnd
		}
	case "\x30\x26\xb2\x75", "\x90\x08\x00\x33", "\xd3\x29\xe2\xd6", "\xf8\x03\xb1\xfe", "\xd0\x3f\xb7\x3c":
	default:
		return "", 0, 0
	}
	return name, asfHeadBytes, size - asfHeadBytes
}

// mxfTriplet reads a key and a length (SMPTE 336).
func mxfTriplet(b []byte) (name string, head, body int64) {
	const lengthAt, long = 16, 0x80
	if string(b[:4]) != "\x06\x0e\x2b\x34" {
		return "", 0, 0
	}
	name = string(b[8:14])
	if b[lengthAt] < long {
		return name, lengthAt + 1, int64(b[lengthAt])
	}
	digits := b[lengthAt+1:][:b[lengthAt]-long]
	return name, int64(lengthAt + 1 + len(digits)), int64(number(digits))
}

// wtvFile reads the size of a whole recording of Windows Media Center.
func wtvFile(b []byte) (name string, head, body int64) {
	const sectorsAt, sector = 0x5c, 4096
	return "wtv", sector, sector * (int64(binary.LittleEndian.Uint32(b[sectorsAt:])) - 1)
}

func flvTag(b []byte) (name string, head, body int64) {
	const sound, picture, script, backPointer = 8, 9, 18, 4
	if string(b[:3]) == "FLV" {
		return "FLV", int64(number(b[5:9])), backPointer
	}
	if b[0] != sound && b[0] != picture && b[0] != script {
		return "", 0, 0
	}
	return "", 11, int64(number(b[1:4])) + backPointer
}

func riffChunk(b []byte) (name string, head, body int64) {
	size := int64(binary.LittleEndian.Uint32(b[4:]))
	switch name = string(b[:4]); {
	case name != "RIFF" && name != "JUNK":
		return "", 0, 0
	case size == 0 || size == math.MaxUint32:
		return name, 8, toTheEnd
	}
	return name, 8, size + size%2
}

// programUnit reads the packs and packets of MPEG-PS (ISO 13818-1, 2.5.3), and the few zeros that a Video CD has between them.
func programUnit(b []byte) (name string, head, body int64) {
	const endCode, pack, mostZeros = 0xb9, 0xba, 32
	zeros := int64(bytes.Index(b[:mostZeros], []byte{0, 0, 1}))
	if zeros < 0 || !isZeros(b[:zeros]) {
		return "", 0, 0
	}
	switch b = b[zeros:]; {
	case b[3] < endCode:
		return "", 0, 0
	case b[3] == endCode:
		return "", zeros + 4, 0
	case b[3] == pack && b[4]>>6 == 1:
		return "", zeros + 14, int64(b[13] & 7)
	case b[3] == pack: // of MPEG-1
		return "", zeros + 12, 0
	}
	return "", zeros + 6, int64(number(b[4:6]))
}

// endsMP4 reports whether a box is no more of the MP4 that has had those seen. Only fragments may repeat their header.
func endsMP4(name, previous string, seen map[string]int, overruns bool) bool {
	inFragments := seen["moof"] > 0 && seen["mfra"] == 0
	switch name {
	case "ftyp", "moov":
		return seen["moov"] > 0 && !inFragments
	case "mdat":
		return seen["moof"] > 0 && seen["ftyp"] > 1 && previous != "moof"
	case "moof":
		return seen["mfra"] > 0
	}
	return overruns || !boxName.MatchString(name)
}

// walk follows a file's units from a byte on, for as long as they are its container's.
func walk(file *io.SectionReader, format string, from int64) (extent, error) {
	const longestHead, void, mxfFooter = 288, "EC", "\x0d\x01\x02\x01\x01\x04"
	f, e := framings[format], extent{end: from}
	b, seen, previous := make([]byte, longestHead), map[string]int{}, ""
	for e.end < file.Size() {
		clear(b)
		if _, err := file.ReadAt(b, e.end); err != nil && !errors.Is(err, io.EOF) {
			return e, unread{err}
		}
		name, head, body := f.header(b)
		isUnit := head > 0 && body >= 0 && body <= toTheEnd
		opensAnother := f.opening != "" && name == f.opening && seen[name] > 0 && previous != "first"
		if !isUnit || opensAnother || format == mp4Format && endsMP4(name, previous, seen, e.end+head+body > file.Size()) {
			break
		}
		if name == void && previous == "live" {
			e.unfinished = "its index was never written"
		}
		seen[name]++
		previous, e.end = name, e.end+head+body
	}
	e.open = format == "ogg" || format == "mpeg" || format == "flv" || seen["live"] > 0 || seen["moof"] > 0 && seen["mfra"] == 0
	switch {
	case seen["first"] > seen["last"]:
		e.unfinished = "a stream of it has no last page"
	case format == "mxf" && seen[mxfFooter] == 0:
		e.open, e.unfinished = true, "it has no footer"
	case seen["moof"] > 0 && seen["mfra"]+seen["sidx"] == 0:
		e.unfinished = "its fragments have no index"
	}
	return e, nil
}

// smallTag is the most that may follow a container unasked, besides zeros. ID3v1 has 128 bytes, or 355.
const smallTag = 512

// findExtent goes by the container's units if it can follow them, and otherwise by the packets that ffmpeg has read.
func findExtent(file *io.SectionReader, r recording, airings map[int]airing, filled int64) (e extent, err error) {
	if lastStartCode, isBare := lastStartCodes[r.format]; isBare {
		return bareExtent(file, lastStartCode)
	}
	if r.format == "gif" {
		return gifExtent(file)
	}
	const indexBytes = 8 // for a packet
	var from, lastEnd, packets int64 = math.MaxInt64, 0, 0
	for _, a := range airings {
		for _, p := range a.packets {
			from, lastEnd, packets = min(from, cmp.Or(p.at, from)), max(lastEnd, p.at+p.size), packets+1
		}
	}
	if r.format != "mpeg" { // which may begin anywhere
		from = 0
	}
	if framings[r.format].header != nil {
		e, err = walk(file, r.format, from)
	}
	lacksIndex := r.format == "asf" || r.format == "avi" && filled < lastEnd+smallTag // ffmpeg skips zeros in these.
	e.open = e.open || lacksIndex && r.endsInZeros && e.end-filled >= leastBlankBytes
	if e.end == 0 || e.end >= toTheEnd {
		e = extent{end: lastEnd, index: indexBytes * packets, open: r.capture || r.endsInZeros}
	}
	return e, err
}

// checkExtent refuses a file that is less or more than one container. It may give the byte at which reading must stop.
func checkExtent(r *recording, airings map[int]airing) (stop int64, err error) {
	file, closeFile, err := openWhole(r.path)
	if err != nil {
		return 0, err
	}
	defer closeFile()
	filled, err := filledUntil(file)
	if err != nil {
		return 0, unread{err}
	}
	r.endsInZeros = file.Size()-filled >= leastBlankBytes
	var e extent
	if r.format == "mpegts" {
		r.transport, err = container.ScanTS(file)
		e = extent{end: r.transport.End, open: true, unfinished: r.transport.Unfinished}
	} else {
		e, err = findExtent(file, *r, airings, filled)
	}
	if err != nil {
		return 0, unread{err}
	}
	switch {
	case e.end > file.Size():
		e.unfinished = "it ends in the middle of a packet"
	case e.open && r.endsInZeros:
		e.unfinished = "it ends in zeros"
	}
	r.open = e.open
	hasTail := filled-e.end > e.index+smallTag
	switch {
	case hasTail && !r.IgnoreTrailingBytes:
		return 0, fmt.Errorf("%s is damaged at byte %d, or is several videos joined end to end: %d bytes follow the end of its container. "+
			"Publish the parts as an .ffconcat list, or give --ignore-trailing-bytes to leave those bytes out", r.path, e.end, file.Size()-e.end)
	case e.unfinished != "" && !e.open:
		return 0, damage{fmt.Errorf("%s: is it only half copied?", e.unfinished)}
	case e.unfinished != "" && !r.Capture:
		return 0, cutShort(e.unfinished)
	case hasTail:
		stop = e.end
	}
	if check := innerChecks[r.format]; check != nil {
		if err := check(file, min(e.end, filled)); err != nil {
			return 0, err
		}
	}
	return stop, nil
}

// cutShort is the error of a file that may be half copied, or may be a capture.
func cutShort(sign string) error {
	return damage{fmt.Errorf("%s, so it is cut short: is it only half copied, or still being written? If it is a capture that stops there, give --capture", sign)}
}

func openWhole(path string) (file *io.SectionReader, closeFile func(), err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	size, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, nil, errors.Join(err, f.Close())
	}
	return io.NewSectionReader(f, 0, size), func() { f.Close() }, nil
}

func isZeros(b []byte) bool { return len(bytes.TrimRight(b, "\x00")) == 0 }

func filledBytes(path string) (int64, error) {
	file, closeFile, err := openWhole(path)
	if err != nil {
		return 0, err
	}
	defer closeFile()
	return filledUntil(file)
}

// filledUntil gives a file's size without the zeros at its end.
func filledUntil(file *io.SectionReader) (int64, error) {
	b := make([]byte, 1<<16)
	for end := file.Size(); end > 0; end -= int64(len(b)) {
		b = b[:min(end, int64(len(b)))]
		from := end - int64(len(b))
		_, err := file.ReadAt(b, from)
		if err != nil || !isZeros(b) {
			return from + int64(len(bytes.TrimRight(b, "\x00"))), err
		}
	}
	return 0, nil
}
