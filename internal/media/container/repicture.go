package container

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// Picture is one segment's frames in H.264 or HEVC. They are stored in the order that they are shown, and only the first
// is a key frame.
type Picture struct {
	// frames has the NAL units of each, from its delimiter on.
	frames [][][]byte
	hevc   bool
}

// unitKinds are a codec's numbers for some NAL units (table 7-1 of both standards).
type unitKinds struct {
	delimiter byte
	// sets has those of the parameter sets, which end with the sequence's and the picture's.
	sets []byte
}

func (p Picture) kinds() unitKinds {
	if p.hevc {
		return unitKinds{35, []byte{32, 33, 34}}
	}
	return unitKinds{9, []byte{7, 8}}
}

func (p Picture) kindOf(u []byte) byte {
	if p.hevc {
		return u[0] >> 1 & 0x3f
	}
	return u[0] & 0x1f
}

// ReadPicture reads a raw stream in which each frame begins with a delimiter.
func ReadPicture(b []byte, hevc bool) (Picture, error) {
	p := Picture{hevc: hevc}
	for _, u := range splitUnits(b) {
		if p.kindOf(u) == p.kinds().delimiter {
			p.frames = append(p.frames, nil)
		}
		if len(p.frames) > 0 {
			p.frames[len(p.frames)-1] = append(p.frames[len(p.frames)-1], u)
		}
	}
	if slices.ContainsFunc(p.kinds().sets, func(kind byte) bool { return p.set(kind) == nil }) {
		return p, errors.New("the encoder gave no key frame")
	}
	return p, nil
}

// set gives the first unit of a kind, or nil.
func (p Picture) set(kind byte) []byte {
	for _, u := range slices.Concat(p.frames[:min(1, len(p.frames))]...) {
		if p.kindOf(u) == kind {
			return u
		}
	}
	return nil
}

// Size gives the frames' width and height.
func (p Picture) Size() (width, height int) {
	var s stream
	_ = s.describePicture(p.frames[0], p.hevc) // Zeros show a damaged one.
	return s.width, s.height
}

// shownAs gives the picture with what the original's first frame tells a display, such as its HDR metadata, which encoders drop.
func (p Picture) shownAs(original [][]byte) Picture {
	isForDisplay := func(u []byte) bool {
		told := readMessages(readOpening([][]byte{u}, p.hevc).messages)
		return told[seiMastering]+told[seiLightLevel]+told[seiTransfer]+told[seiOrientation]+told[seiPacking] != ""
	}
	messages := slices.DeleteFunc(slices.Clone(original), func(u []byte) bool { return !isForDisplay(u) })
	first := slices.DeleteFunc(slices.Clone(p.frames[0]), isForDisplay)
	kinds := p.kinds()
	afterSets := 1 + slices.IndexFunc(first, func(u []byte) bool { return p.kindOf(u) == kinds.sets[len(kinds.sets)-1] })
	p.frames = append([][][]byte{slices.Insert(first, afterSets, messages...)}, p.frames[1:]...)
	return p
}

func (p Picture) checkCount(frames int) error {
	if frames != len(p.frames) {
		return fmt.Errorf("it has %d timestamps for the %d frames that can be decoded from it alone", frames, len(p.frames))
	}
	return nil
}

// Remaker gives one rendition's segments, in order, another picture or sound. All else stays as it is: the tables, the
// streams' IDs and every timestamp. So the result can be mixed with the original, whoever packaged that.
type Remaker struct {
	// counts has the continuity counter of the next MPEG-TS packet, for each PID that is made again.
	counts map[uint16]byte
}

// WithPicture takes a segment that is not encrypted.
func (r *Remaker) WithPicture(b []byte, init Init, p Picture) ([]byte, error) {
	if Sniff(b) == MP4 {
		return init.repicture(b, p)
	}
	return r.packets(b, p)
}

// PictureBytes gives how much of a segment is its picture.
func PictureBytes(b []byte, init Init) (n int) {
	if Sniff(b) == MP4 {
		runs, _ := init.newRunReader(b).readRuns() // The caller finds any fault when it replaces the picture.
		for _, r := range runs[init.pictureTrack()] {
			n += len(r.data)
		}
		return n
	}
	pid := pictureStream(b)
	for raw := range slices.Chunk(b, tsPacket) {
		if packet(raw).stream() == pid {
			n += len(packet(raw).payload())
		}
	}
	return n
}

// pictureStream gives the PID of the first picture, or one that no packet has.
func pictureStream(b []byte) uint16 {
	for raw := range slices.Chunk(b, tsPacket) {
		u, isMedia := readUnit(packet(raw).payload())
		if packet(raw).startsUnit() && isMedia && u.picture {
			return packet(raw).stream()
		}
	}
	return 0xffff
}

// The places in a PES packet (ISO 13818-1, 2.4.3.6).
const pesFlagsAt, pesTimeAt, pesTimeBytes, pesHasDecodeTime = 7, 9, 5, 0x40

func readTicks(t []byte) int64 {
	return int64(t[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(t[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(t[3:])>>1)
}

func appendTicks(b []byte, prefix byte, ticks int64) []byte {
	b = append(b, prefix<<4|byte(ticks>>30&7)<<1|1)
	b = binary.BigEndian.AppendUint16(b, uint16(ticks>>15)<<1|1)
	return binary.BigEndian.AppendUint16(b, uint16(ticks)<<1|1)
}

// frameTimes gives the ticks at which a stream's frames are shown and decoded, each in rising order.
func frameTimes(b []byte, pid uint16) (shown, decoded []int64) {
	for raw := range slices.Chunk(b, tsPacket) {
		p := packet(raw)
		_, isMedia := readUnit(p.payload())
		if p.stream() != pid || !p.startsUnit() || !isMedia {
			continue
		}
		times := p.payload()[pesTimeAt:]
		shown = append(shown, readTicks(times))
		if p.payload()[pesFlagsAt]&pesHasDecodeTime != 0 && len(times) >= 2*pesTimeBytes {
			times = times[pesTimeBytes:]
		}
		decoded = append(decoded, readTicks(times))
	}
	const spareBits = 64 - 33 // Shifted by these, a difference wraps as the clock does.
	slices.SortFunc(shown, func(a, b int64) int { return int(min(max((a-b)<<spareBits, -1), 1)) })
	return shown, decoded
}

// paddingPID is that of the packets which fill a stream up to a constant rate.
const paddingPID = 0x1fff

// packets puts each new frame where the original's begins.
func (r *Remaker) packets(b []byte, picture Picture) (out []byte, err error) {
	pid := pictureStream(b)
	shown, decoded := frameTimes(b, pid)
	if err := picture.checkCount(len(shown)); err != nil {
		return nil, err
	}
	picture = picture.shownAs(splitUnits(readPacketStreams(b).of(pid).firstPayload()))
	frame := 0
	for raw := range slices.Chunk(b, tsPacket) {
		p := packet(raw)
		_, isMedia := readUnit(p.payload())
		switch {
		case p.stream() == paddingPID:
		case p.stream() != pid:
			out = append(out, raw...)
		case p.startsUnit() && isMedia:
			const bothTimes = pesHasDecodeTime | 0x80
			pes := append(bytes.Clone(p.payload()[:4]), 0, 0, 0x84, bothTimes, 2*pesTimeBytes)
			pes = appendTicks(appendTicks(pes, 3, shown[frame]), 1, decoded[frame])
			for _, u := range picture.frames[frame] {
				pes = append(append(pes, 0, 0, 0, 1), u...)
			}
			out = r.appendUnit(out, pid, p.clockField(frame == 0), pes)
			frame++
		}
	}
	return out, nil
}

// clockField gives an adaptation field, without its length, that has the packet's clock reference if it has one.
func (p packet) clockField(key bool) []byte {
	const keyFlag, clockFlag, clockBytes = 0x40, 0x10, 6
	field := []byte{0}
	if p.adapted() && p[4] > clockBytes && p[5]&clockFlag != 0 {
		field = append([]byte{clockFlag}, p[6:][:clockBytes]...)
	}
	if key {
		field[0] |= keyFlag
	}
	return field
}

// appendUnit cuts a PES packet up. Its first part has the adaptation field, and its last is stuffed.
func (r *Remaker) appendUnit(out []byte, pid uint16, field, pes []byte) []byte {
	const startFlag, payloadFlag, fieldFlag, room = 0x4000, 0x10, 0x20, tsPacket - tsHeader
	if r.counts == nil {
		r.counts = map[uint16]byte{}
	}
	for header := startFlag | pid; len(pes) > 0; header = pid {
		size := min(len(pes), room)
		if field != nil {
			size = min(size, room-1-len(field))
		}
		out = binary.BigEndian.AppendUint16(append(out, tsSync), header)
		if size == room {
			out = append(out, payloadFlag|r.counts[pid])
		} else {
			if field == nil {
				field = []byte{0}
			}
			length := room - 1 - size
			out = append(out, fieldFlag|payloadFlag|r.counts[pid], byte(length))
			out = append(out, append(field, bytes.Repeat([]byte{0xff}, length)...)[:length]...)
		}
		out = append(out, pes[:size]...)
		pes, field = pes[size:], nil
		r.counts[pid] = (r.counts[pid] + 1) & 0x0f
	}
	return out
}
