package cut

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"velmora.example/roadside.git/internal/media/container"
)

// denseCodecs have no long run of zeros but as padding, after a unit. In others a flat picture may be one.
var denseCodecs = []string{
	"h264", "hevc", "vp8", "vp9", "av1", "mpeg1video", "mpeg2video", "mpeg4", "msmpeg4v2", "msmpeg4v3", "wmv1", "wmv2", "wmv3", "vc1", "flv1", "ffv1",
	"dvvideo", "mjpeg",
}

// lenientSounds are the codecs whose decoders take zeros for silence. Their packets may be smaller than a hole.
var lenientSounds = []string{"opus", "vorbis"}

// checkNoHoles refuses a hole in any stream whose decoder may not.
func checkNoHoles(ctx context.Context, dir string, r recording) (err error) {
	for _, s := range r.timed() {
		switch {
		case err != nil:
		case slices.Contains(denseCodecs, s.Codec):
			err = searchPackets(ctx, dir, r, s, hasHole)
		case slices.Contains(lenientSounds, s.Codec):
			err = searchPackets(ctx, dir, r, s, container.EndsAHole)
		}
	}
	return err
}

// searchPackets reads a stream's packets as they are stored.
func searchPackets(ctx context.Context, dir string, r recording, s stream, isHoled func(packet []byte) bool) error {
	var found error
	search := func(all io.Reader) {
		var packet bytes.Buffer
		for i, p := range r.airings[s.Index].packets {
			packet.Reset()
			if _, err := io.CopyN(&packet, all, p.size); err != nil {
				found = errReadingsDiffer
				return
			}
			if isHoled(packet.Bytes()) {
				found = damage{fmt.Errorf("frame %d of %s has a hole of zeros: is it only partly copied?", i+1, s)}
				return
			}
		}
	}
	arguments := slices.Concat(r.source(), words("-map 0:%d -c copy -copyinkf -f data pipe:1", s.Index))
	err := job{program: "ffmpeg", arguments: arguments, bytes: search, overruns: r.overruns()}.run(ctx, dir)
	return cmp.Or(err, found)
}

func hasHole(packet []byte) bool {
	if !container.HasHole(packet) {
		return false
	}
	if segments := jpegSegments(packet); segments != nil {
		hasHoledScan := slices.ContainsFunc(segments, func(s jpegSegment) bool { return container.HasHole(s.coded) })
		return hasHoledScan && !slices.ContainsFunc(segments, jpegSegment.makesFlatZeros)
	}
	return container.FrameHasHole(packet)
}

// innerChecks look for holes up to a byte, in the formats where ffmpeg passes over them without a word.
var innerChecks = map[string]func(file *io.SectionReader, end int64) error{"avi": checkAVIChunks, "asf": checkASFPackets}

func holeAt(at int64) error {
	return damage{fmt.Errorf("it has a hole at byte %d, where a packet should begin: is it only partly copied?", at)}
}

// checkASFPackets reads the head of each of a WMV's packets, which are all of one size.
func checkASFPackets(file *io.SectionReader, end int64) error {
	const properties, data = "\xa1\xdc\xab\x8c", "\x36\x26\xb2\x75"
	const objectsAt, packetBytesAt, packetsAt = 30, 68, 26
	var objects header = func(b []byte) (string, int64, int64) {
		return string(b[:4]), asfHeadBytes, int64(binary.LittleEndian.Uint64(b[16:])) - asfHeadBytes
	}
	described, bodies := objects.find(io.NewSectionReader(file, objectsAt, end), properties), objects.find(file, data)
	if described == nil || bodies == nil {
		return nil
	}
	head := make([]byte, 4)
	if _, err := described[0].ReadAt(head, packetBytesAt); err != nil {
		return unread{err}
	}
	packetBytes := int64(binary.LittleEndian.Uint32(head))
	_, from, size := bodies[0].Outer()
	for at := from + packetsAt; packetBytes > 0 && at+packetBytes <= min(end, from+size); at += packetBytes {
		if _, err := file.ReadAt(head, at); err != nil {
			return unread{err}
		}
		if isZeros(head) {
			return holeAt(at)
		}
	}
	return nil
}

// checkAVIChunks follows all chunks of an AVI up to a byte. Its frames have no times, so where ffmpeg passes over a
// hole, the rest moves up.
func checkAVIChunks(file *io.SectionReader, end int64) error {
	const headBytes, listHeadBytes = 8, 12
	head := make([]byte, headBytes)
	for at := int64(0); at+headBytes <= end; {
		if _, err := file.ReadAt(head, at); err != nil {
			return unread{err}
		}
		name, size := string(head[:4]), int64(binary.LittleEndian.Uint32(head[4:]))
		switch {
		case name == "RIFF" || name == "LIST":
			at += listHeadBytes
		case boxName.MatchString(name):
			at += headBytes + size + size%2
		default:
			return holeAt(at)
		}
	}
	return nil
}

// lastStartCodes has the highest byte that may follow a start code in each format that is a bare stream.
var lastStartCodes = map[string]byte{"h264": 0x7f, "hevc": 0x7f, "mpegvideo": 0xb8}

// bareExtent finds the first bytes that a bare stream can't have: three zeros that lead to no start code, or a foreign start code.
func bareExtent(file *io.SectionReader, lastStartCode byte) (extent, error) {
	all := bufio.NewReader(io.NewSectionReader(file, 0, file.Size()))
	lastThree := uint32(0xffffff)
	for at := int64(0); ; at++ {
		b, err := all.ReadByte()
		switch {
		case errors.Is(err, io.EOF):
			return extent{end: at, open: true}, nil
		case err != nil:
			return extent{}, err
		case lastThree == 0 && b > 1 || lastThree == 1 && b > lastStartCode:
			return extent{end: at - 3, open: true}, nil
		}
		lastThree = lastThree<<8&0xffffff | uint32(b)
	}
}
