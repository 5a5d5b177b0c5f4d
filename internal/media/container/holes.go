package container

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// An unfinished download or a rescued disk leaves holes of zeros. Most decoders make a picture of those without complaint,
// and a packager that copies the frames passes them on.

const (
	// holeBytes is a little less than a disk's smallest sector.
	holeBytes = 500
	// soundHoleBytes is more than a frame of compressed sound, which may be padded with zeros throughout.
	soundHoleBytes = 4096
	// headBytes at the start of a compressed frame are never all zeros.
	headBytes = 8
)

var (
	zeros   = make([]byte, soundHoleBytes)
	errHole = errors.New("it has a hole of zeros: is it only partly copied?")
)

// HasHole reports a long run of zeros in bytes that have none but as padding at their end.
func HasHole(b []byte) bool { return bytes.Contains(bytes.TrimRight(b, "\x00"), zeros[:holeBytes]) }

// FrameHasHole is HasHole for a frame of compressed picture, each of whose units may be padded.
func FrameHasHole(frame []byte) bool {
	return HasHole(frame) && slices.ContainsFunc(unitsOf(frame), HasHole)
}

// EndsAHole reports a frame of sound that begins as padded silence does, and then goes on.
func EndsAHole(frame []byte) bool {
	return bytes.HasPrefix(frame, zeros[:headBytes]) && !allZeros(frame)
}

// CheckCiphertext finds a hole in a segment that is encrypted as a whole. Decrypted, it would no longer be zeros.
func CheckCiphertext(b []byte) error {
	if bytes.Contains(b, zeros[:holeBytes]) {
		return errHole
	}
	return nil
}

// unitsOf splits a frame by the length before each unit if those add up, and otherwise at its start codes.
func unitsOf(frame []byte) (units [][]byte) {
	const lengthBytes = 4
	rest := frame
	for len(rest) > lengthBytes {
		size := uint64(binary.BigEndian.Uint32(rest))
		if size == 0 || size > uint64(len(rest)-lengthBytes) {
			break
		}
		units, rest = append(units, rest[lengthBytes:][:size]), rest[lengthBytes+size:]
	}
	if allZeros(rest) {
		return units
	}
	return bytes.Split(frame, pesStart)
}

// hasHole judges a sample of MP4, clear or encrypted. In other codecs than these, zeros may be a flat picture or silence.
func (t track) hasHole(sample []byte) bool {
	switch t.coding {
	case "mp4a", "ac-3", "ec-3", "ac-4":
		return bytes.HasPrefix(sample, zeros[:headBytes])
	case "fLaC", "flac":
		return flacHasHole(sample)
	case "alac":
		return t.alacHasHole(sample)
	case "Opus":
		return EndsAHole(sample)
	}
	codec, known := namedCodecs[t.coding]
	return known && codec.Picture && codec.Reach != NoBrowser && (FrameHasHole(sample) || bytes.HasPrefix(sample, zeros[:headBytes]))
}

// soundHasHole judges frames of sound that follow each other, as in MPEG-TS and in packed audio.
func soundHasHole(b []byte) bool {
	for rest := b; ; {
		size, _ := adtsFrame(rest)
		if size == 0 || size > len(rest) {
			return bytes.Contains(rest, zeros)
		}
		if bytes.HasPrefix(rest[adtsHeader:size], zeros[:headBytes]) {
			return true
		}
		rest = rest[size:]
	}
}

// packetHoles follows one stream of MPEG-TS. A hole in the file itself breaks the packets, so this is for one from before them.
type packetHoles struct {
	isPicture bool
	// run counts the zeros with which a picture's stream ends so far, and sound has all of a sound's.
	run   int
	sound []byte
}

// add takes a packet's payload without any PES header, and reports a hole in a picture: zeros that lead to no start code.
func (h *packetHoles) add(payload []byte) bool {
	if !h.isPicture {
		h.sound = append(h.sound, payload...)
		return false
	}
	rest := bytes.TrimLeft(payload, "\x00")
	h.run += len(payload) - len(rest)
	if len(rest) == 0 {
		return false
	}
	found := h.run >= holeBytes && rest[0] != 1
	h.run = len(rest) - len(bytes.TrimRight(rest, "\x00"))
	return found
}

// checkPacketHoles takes whole packets.
func checkPacketHoles(b []byte) error {
	const headerLengthAt = 8
	streams := map[uint16]*packetHoles{}
	for raw := range slices.Chunk(b, tsPacket) {
		p := packet(raw)
		payload := p.payload()
		if u, isMedia := readUnit(payload); isMedia && p.startsUnit() && streams[p.stream()] == nil {
			streams[p.stream()] = &packetHoles{isPicture: u.picture}
		}
		s := streams[p.stream()]
		if p.startsUnit() && len(payload) > headerLengthAt {
			payload = from(payload, headerLengthAt+1+int(payload[headerLengthAt]))
		}
		if s != nil && s.add(payload) {
			return errHole
		}
	}
	for _, s := range streams {
		if soundHasHole(s.sound) {
			return errHole
		}
	}
	return nil
}
