package container

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

// An AV1 key frame in MP4 always follows its sequence header (AV1 in ISOBMFF, 2.4), so a chunk states its own size, as
// those of H.264 and HEVC do once they are restated. The sections below are those of the AV1 specification.

// HasAV1 reports an init section with a picture in AV1.
func (i Init) HasAV1() bool {
	return slices.ContainsFunc(i.order, func(id uint64) bool { return i.tracks[id].coding == "av01" })
}

// The kinds of unit (6.2.2), and of metadata (6.7.1).
const (
	obuSequence, obuFrameHeader, obuMetadata, obuFrame = 1, 3, 5, 6
	av1LightLevel, av1Mastering, av1Registered         = 1, 2, 4
)

// describeAV1 reads a segment's first sample, and reports whether that has a sequence header and then a frame.
func (s *stream) describeAV1(sample []byte) bool {
	const hasExtension, hasSize, providerBytes = 4, 2, 3
	var q sequence
	var layers uint64
	told := map[uint64]string{}
	for f := (fields{rest: sample}); len(f.rest) > 0; {
		header := f.next(1)
		if header&hasExtension != 0 {
			f.next(1)
		}
		size := uint64(len(f.rest))
		if header&hasSize != 0 {
			size = f.leb128()
		}
		body := fields{rest: f.take(size)}
		if f.short {
			return false
		}
		switch header >> 3 & 0xf {
		case obuSequence:
			q, layers = readAV1Sequence(&bitFields{rest: body.rest})
		case obuMetadata:
			kind := body.leb128()
			if kind == av1Registered { // It changes with each picture.
				body.rest = body.rest[:min(len(body.rest), providerBytes)]
			}
			told[kind] += string(body.rest)
		case obuFrameHeader, obuFrame:
			if q.width == 0 {
				return false
			}
			const shownKeyFrame = 0b0001 // not an existing frame, of the key frame's type, and shown at once (5.9.2)
			s.fresh = body.next(1)>>4 == shownKeyFrame && !body.short
			s.describeSequence(q)
			s.add("layers", layers)
			s.add("HDR metadata", told[av1Mastering], told[av1LightLevel])
			s.add("closed captions or dynamic HDR metadata", told[av1Registered])
			return true
		}
	}
	return false
}

// leb128 reads a number in groups of seven bits, the lowest first (4.10.5).
func (f *fields) leb128() (n uint64) {
	const mostBytes = 8
	for i := range mostBytes {
		b := f.next(1)
		n |= b & 0x7f << (7 * i)
		if b&0x80 == 0 {
			break
		}
	}
	return n
}

// bitFields reads zeros once it has been cut short.
type bitFields struct {
	rest  []byte
	at    int
	short bool
}

func (f *bitFields) next(count int) uint64 {
	n, err := bits.ReadBits(f.rest, &f.at, count)
	f.short = f.short || err != nil
	return n
}

func (f *bitFields) flag() bool { return f.next(1) == 1 }

// skipIf passes over so many bits if a flag says that they are there.
func (f *bitFields) skipIf(count int) {
	if f.flag() {
		f.next(count)
	}
}

// readAV1Sequence gives no size for a still picture, or a header that is cut short (5.5.1). mediacommon refuses one
// with a decoder model or a display delay.
func readAV1Sequence(f *bitFields) (q sequence, layers uint64) {
	q.profile = uint8(f.next(3))
	if isStill := f.next(2) != 0; isStill {
		return sequence{}, 0
	}
	layers = f.readOperatingPoints()
	widthBits, heightBits := int(f.next(4))+1, int(f.next(4))+1
	q.width, q.height = int(f.next(widthBits))+1, int(f.next(heightBits))+1
	f.skipIf(7) // frames' IDs
	f.next(7)   // coding tools
	hasOrderHints := f.flag()
	if hasOrderHints {
		f.next(2)
	}
	if choosesScreenTools := f.flag(); choosesScreenTools || f.flag() {
		if choosesWholeMotion := f.flag(); !choosesWholeMotion {
			f.next(1)
		}
	}
	if hasOrderHints {
		f.next(3)
	}
	f.next(3) // filters
	f.readColour(&q)
	if f.short {
		return sequence{}, 0
	}
	return q, layers
}

// readOperatingPoints gives the layers of the first, which is the one that players decode.
func (f *bitFields) readOperatingPoints() (layers uint64) {
	const highestLevelWithoutTier = 7
	var delayBits int
	if hasTiming := f.flag(); hasTiming {
		f.next(64)
		if isSteady := f.flag(); isSteady {
			zeros := 0
			for !f.flag() && !f.short {
				zeros++
			}
			f.at += zeros
		}
		if hasDecoderModel := f.flag(); hasDecoderModel {
			delayBits = int(f.next(5)) + 1
			f.next(42)
		}
	}
	hasDisplayDelay := f.flag()
	for point := range f.next(5) + 1 {
		if own := f.next(12); point == 0 {
			layers = own
		}
		if f.next(5) > highestLevelWithoutTier {
			f.next(1)
		}
		if delayBits > 0 && f.flag() {
			f.at += 2*delayBits + 1
		}
		if hasDisplayDelay {
			f.skipIf(4)
		}
	}
	return layers
}

// readColour follows 5.5.2. The profile settles the chroma format, unless there are 12 bits or no colour.
func (f *bitFields) readColour(q *sequence) {
	const highProfile, professionalProfile, twelveBits, monochrome = 1, 2, 4, 4
	q.lumaBits = 2 * uint32(f.next(1))
	if q.profile == professionalProfile && q.lumaBits > 0 && f.flag() {
		q.lumaBits = twelveBits
	}
	if q.profile != highProfile && f.flag() {
		q.chroma = monochrome
	}
	q.colour = unspecifiedColour
	if f.flag() {
		q.colour = [3]uint8{uint8(f.next(8)), uint8(f.next(8)), uint8(f.next(8))}
	}
	isRGB := q.colour == [3]uint8{1, 13, 0} && q.chroma != monochrome
	q.fullRange = isRGB || f.flag()
	if q.lumaBits == twelveBits && !isRGB && q.chroma != monochrome && f.flag() {
		q.chroma = 1 + uint32(f.next(1))
	}
}
