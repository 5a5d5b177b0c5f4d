package cut

import "bytes"

// jpegSegment is a marker of a JPEG (ITU-T T.81, annex B), with all up to the next.
type jpegSegment struct {
	marker byte
	// header is what the segment's length covers, such as tables or EXIF.
	header []byte
	// coded is what follows that. In a sound file, only a scan has any.
	coded []byte
}

// jpegSegments gives those of each image in a packet, or nil if it is no JPEG. It passes over what cameras put after an image.
func jpegSegments(packet []byte) (segments []jpegSegment) {
	const imageEnd, markerBytes, headBytes = 0xd9, 2, 4
	imageStart := []byte("\xff\xd8\xff")
	if !bytes.HasPrefix(packet, imageStart) {
		return nil
	}
	for rest := packet[markerBytes:]; len(rest) > headBytes; {
		if rest[1] == imageEnd {
			next := bytes.Index(rest, imageStart)
			if next < 0 {
				break
			}
			rest = rest[next+markerBytes:]
			continue
		}
		headerEnd := min(len(rest), max(headBytes, markerBytes+int(number(rest[markerBytes:headBytes]))))
		end := headerEnd + nextMarker(rest[headerEnd:])
		segments = append(segments, jpegSegment{rest[1], rest[headBytes:headerEnd], rest[headerEnd:end]})
		rest = rest[end:]
	}
	return segments
}

// nextMarker gives the place of the first marker that is no restart within a scan, or else the end.
func nextMarker(b []byte) int {
	const fill, firstMarker, firstRestart, lastRestart = 0xff, 0xc0, 0xd0, 0xd7
	for i := 1; i < len(b); i++ {
		isRestart := b[i] >= firstRestart && b[i] <= lastRestart
		if b[i-1] == fill && b[i] >= firstMarker && b[i] != fill && !isRestart {
			return i - 1
		}
	}
	return len(b)
}

// makesFlatZeros reports a coding in which a flat picture may be a run of zeros: a progressive or lossless one, or
// one with tables in which zeros are the code for the end of a block of luma.
func (s jpegSegment) makesFlatZeros() bool {
	const progressive, lossless, tables, lumaAC, symbolsAt = 0xc2, 0xc3, 0xc4, 0x10, 17
	for table := s.header; s.marker == tables && len(table) > symbolsAt; {
		if table[0] == lumaAC {
			return table[symbolsAt] == 0
		}
		size := symbolsAt
		for _, count := range table[1:symbolsAt] {
			size += int(count)
		}
		table = table[min(size, len(table)):]
	}
	return s.marker == progressive || s.marker == lossless
}
