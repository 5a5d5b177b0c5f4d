package cut

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"
	"os"
	"strings"
)

// aperture is what a container says of how to show a picture, which ffmpeg is kept from applying: before 7.1 it doesn't read it.
type aperture struct {
	// left, right, top and bottom are the pixels to cut off.
	left, right, top, bottom int
	// aspect is that of the rest, or 0 if its pixels keep their shape.
	aspect float64
	turn   orientation
}

func (a aperture) filters() (filters []string) {
	if a.left+a.right+a.top+a.bottom == 0 {
		return nil
	}
	filters = append(filters, fmt.Sprintf("crop=iw-%d:ih-%d:%d:%d", a.left+a.right, a.top+a.bottom, a.left, a.top))
	if a.aspect != 0 {
		filters = append(filters, fmt.Sprintf("setdar=%f:max=10000", a.aspect))
	}
	return filters
}

// crop gives the shape in which those filters leave a frame. They keep whole samples of colour.
func (a aperture) crop(s shape, pixelFormat string) shape {
	if a.filters() == nil {
		return s
	}
	s.width, s.height = s.width-a.left-a.right, s.height-a.top-a.bottom
	if strings.Contains(pixelFormat, "42") {
		s.width &^= 1
	}
	if strings.Contains(pixelFormat, "420") {
		s.height &^= 1
	}
	if a.aspect != 0 {
		s.pixel = a.aspect * float64(s.height) / float64(max(s.width, 1))
	}
	return s
}

// readAperture reads that of a file's picture, which comes after so many others.
func readAperture(path, format string, picture stream, after int) (a aperture, err error) {
	file, err := os.Open(path)
	if err != nil {
		return a, err
	}
	defer file.Close()
	whole := io.NewSectionReader(file, 0, math.MaxInt64)
	switch format {
	case matroskaFormat:
		a = matroskaAperture(whole, picture, after)
	case mp4Format:
		a = cleanAperture(whole, picture, after)
	}
	if min(a.left, a.right, a.top, a.bottom) < 0 || a.left+a.right >= picture.Width || a.top+a.bottom >= picture.Height {
		return aperture{turn: a.turn}, nil // as players do
	}
	return a, nil
}

// A header tells the name of the element that some bytes begin with, and the sizes of its head and body.
type header func(b []byte) (name string, head, body int64)

// find gives the bodies of the elements at a path. It passes over what it can't read, since ffmpeg judges the file.
func (read header) find(in *io.SectionReader, path ...string) (found []*io.SectionReader) {
	if len(path) == 0 {
		return []*io.SectionReader{in}
	}
	for at := int64(0); at >= 0; {
		const longestHead = 24
		b := make([]byte, longestHead)
		n, _ := in.ReadAt(b, at)
		name, head, body := read(b)
		if head == 0 || head > int64(n) || body < 0 {
			break
		}
		if name == path[0] {
			found = append(found, read.find(io.NewSectionReader(in, at+head, body), path[1:]...)...)
		}
		at += head + body
	}
	return found
}

// value gives the first bytes of the first element at a path.
func (read header) value(in *io.SectionReader, path ...string) []byte {
	const longestValue = 32
	for _, body := range read.find(in, path...) {
		b := make([]byte, longestValue)
		n, _ := body.ReadAt(b, 0)
		return b[:n]
	}
	return nil
}

// ebml reads Matroska's headers (RFC 8794), and names an element by its ID in hexadecimal.
var ebml header = func(b []byte) (name string, head, body int64) {
	idBytes := bits.LeadingZeros8(b[0]) + 1
	if idBytes > 4 || b[idBytes] == 0 {
		return "", 0, 0
	}
	sizeBytes := bits.LeadingZeros8(b[idBytes]) + 1
	size := number(b[idBytes:][:sizeBytes]) &^ (1 << (7 * sizeBytes))
	if size == 1<<(7*sizeBytes)-1 { // It was written live, and goes on to the end.
		size = toTheEnd
	}
	return fmt.Sprintf("%X", b[:idBytes]), int64(idBytes + sizeBytes), int64(size)
}

// boxes reads MP4's headers (ISO 14496-12, 4.2).
var boxes header = func(b []byte) (name string, head, body int64) {
	name, size := string(b[4:8]), int64(number(b[:4]))
	switch {
	case size == 0 && name == "mdat":
		return name, 8, toTheEnd
	case size == 1:
		return name, 16, int64(number(b[8:16])) - 16
	}
	return name, 8, size - 8
}

func number(b []byte) (n uint64) {
	for _, c := range b {
		n = n<<8 | uint64(c)
	}
	return n
}

func matroskaAperture(file *io.SectionReader, picture stream, after int) aperture {
	const segment, tracks, entry, video, projection, roll = "18538067", "1654AE6B", "AE", "E0", "7670", "7675"
	const cropLeft, cropRight, cropTop, cropBottom, displayWidth, displayHeight = "54CC", "54DD", "54BB", "54AA", "54B0", "54BA"
	pictures := ebml.find(file, segment, tracks, entry, video)
	if after >= len(pictures) {
		return aperture{}
	}
	whole := func(id string) int { return int(int32(number(ebml.value(pictures[after], id)))) }
	a := aperture{left: whole(cropLeft), right: whole(cropRight), top: whole(cropTop), bottom: whole(cropBottom)}
	// The display's size is that after cropping, but tools that add a crop often leave it as it was.
	wide, high := whole(displayWidth), whole(displayHeight)
	if wide > 0 && high > 0 && wide*picture.Height != high*picture.Width {
		a.aspect = float64(wide) / float64(high)
	}
	var degrees float64 // against the clock
	switch b := ebml.value(pictures[after], projection, roll); len(b) {
	case 4:
		degrees = float64(math.Float32frombits(binary.BigEndian.Uint32(b)))
	case 8:
		degrees = math.Float64frombits(binary.BigEndian.Uint64(b))
	}
	a.turn = map[float64]orientation{
		90: {transposed: true, upsideDown: true}, -90: {transposed: true, mirrored: true}, 180: {mirrored: true, upsideDown: true},
	}[180-math.Mod(540-degrees, 360)]
	return a
}

// cleanAperture reads a clap box (ISO 14496-12, 12.1.4): a size, and how far its centre is from the picture's.
func cleanAperture(file *io.SectionReader, picture stream, after int) aperture {
	// The boxes of a track's first sample description come after these bytes of its stsd box.
	const handlerAt, entriesAt, boxesAt, clapBytes = 8, 8, 86, 32
	var descriptions []*io.SectionReader
	for _, media := range boxes.find(file, "moov", "trak", "mdia") {
		if bytes.Index(boxes.value(media, "hdlr"), []byte("vide")) == handlerAt {
			descriptions = append(descriptions, boxes.find(media, "minf", "stbl", "stsd")...)
		}
	}
	if after >= len(descriptions) {
		return aperture{}
	}
	clap := boxes.value(io.NewSectionReader(descriptions[after], entriesAt+boxesAt, descriptions[after].Size()), "clap")
	if len(clap) < clapBytes {
		return aperture{}
	}
	field := func(i int) float64 {
		return float64(int32(number(clap[8*i:][:4]))) / float64(max(1, number(clap[8*i+4:][:4])))
	}
	margin := func(whole int, kept, offset float64) int { return int(math.Round((float64(whole)-kept)/2 + offset)) }
	return aperture{
		left: margin(picture.Width, field(0), field(2)), right: margin(picture.Width, field(0), -field(2)),
		top: margin(picture.Height, field(1), field(3)), bottom: margin(picture.Height, field(1), -field(3)),
	}
}
