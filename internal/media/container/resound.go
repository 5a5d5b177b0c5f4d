package container

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// Sound is one stream's frames of plain AAC in one segment, each with an ADTS header and no checksum.
type Sound [][]byte

// ReadSound reads frames that follow each other, and ignores tags between them. It gives nil for any other sound.
func ReadSound(b []byte) (s Sound) {
	const plainAAC, noChecksum = 1, 1
	for b = afterTags(b); len(b) > 0; b = afterTags(b) {
		size, _ := adtsFrame(b)
		if size == 0 || size > len(b) || b[2]>>6 != plainAAC || b[1]&noChecksum == 0 || b[6]&3 != 0 {
			return nil
		}
		s, b = append(s, b[:size]), b[size:]
	}
	if len(s) == 0 || s.Channels() == 0 || slices.ContainsFunc(s, func(frame []byte) bool { return !s.IsLike(Sound{frame}) }) {
		return nil
	}
	return s
}

// Channels is 8 for the layout that is numbered 7.
func (s Sound) Channels() int {
	layout := int(s[0][2]&1<<2 | s[0][3]>>6)
	return layout + layout/7
}

func (s Sound) sampleRate() float64 { return aacRates[s[0][2]>>2&0x0f] }

// IsLike reports whether both have frames, of one sample rate and layout.
func (s Sound) IsLike(other Sound) bool {
	return len(s) > 0 && len(other) > 0 && s.sampleRate() == other.sampleRate() && s.Channels() == other.Channels()
}

// BitRate is that of the frames without their headers.
func (s Sound) BitRate() float64 {
	var size int
	for _, frame := range s {
		size += len(frame) - adtsHeader
	}
	return 8 * float64(size) * s.sampleRate() / float64(len(s)*aacSamples)
}

// Makeup is what a segment would consist of, were its picture and its plain AAC made again.
type Makeup struct {
	// Sounds go by their PIDs or their tracks' IDs.
	Sounds map[uint64]Sound
	// OtherBytes is about how many it would have beyond their coded frames.
	OtherBytes int
}

// ReadMakeup takes a segment that is not encrypted.
func ReadMakeup(b []byte, init Init) Makeup {
	m := Makeup{Sounds: map[uint64]Sound{}}
	switch Sniff(b) {
	case MP4:
		m.readFragments(b, init)
	case TS:
		m.readPackets(b)
	case PackedAudio:
		m.add(0, ReadSound(b), adtsHeader)
	}
	return m
}

func (m *Makeup) add(id uint64, s Sound, bytesForEachFrame int) bool {
	if s != nil {
		m.Sounds[id] = s
		m.OtherBytes += len(s) * bytesForEachFrame
	}
	return s != nil
}

func (m *Makeup) readFragments(b []byte, init Init) {
	const sampleRow, fragmentHead = 16, 100
	byTrack, _ := init.newRunReader(b).readRuns() // The caller finds any fault when it makes the segment again.
	for id, runs := range byTrack {
		isKept := !m.add(id, ReadSound(init.tracks[id].asADTS(runs)), 0) && id != init.pictureTrack()
		for _, r := range runs {
			m.OtherBytes += fragmentHead + sampleRow*len(r.samples)
			if isKept {
				m.OtherBytes += len(r.data)
			}
		}
	}
}

// asADTS gives nil for a track that is not plain AAC.
func (t track) asADTS(runs []run) []byte {
	var config mpeg4audio.AudioSpecificConfig
	_, setup, _ := t.soundSetup()
	if t.coding != "mp4a" || config.Unmarshal(setup) != nil || config.Type != mpeg4audio.ObjectTypeAACLC || config.ExtensionType != 0 || config.FrameLengthFlag {
		return nil
	}
	var frames mpeg4audio.ADTSPackets
	for _, r := range runs {
		data := fields{rest: r.data}
		for _, s := range r.samples {
			frames = append(frames, &mpeg4audio.ADTSPacket{Type: config.Type, SampleRate: config.SampleRate, ChannelConfig: config.ChannelConfig, AU: data.take(s.size)})
		}
	}
	b, _ := frames.Marshal() // It fails for what ADTS can't say.
	return b
}

func (m *Makeup) readPackets(b []byte) {
	// A picture's frame has a PES header, half a packet of stuffing, and its packets' headers. A sound's frames share those.
	const forPicture, forSound = 135, adtsHeader + 15
	picture, units := pictureStream(b), soundUnits(b)
	for pid, of := range units {
		var frames []byte
		for _, u := range of {
			frames = append(frames, u.frames...)
		}
		m.add(uint64(pid), ReadSound(frames), forSound)
	}
	for raw := range slices.Chunk(b, tsPacket) {
		switch p := packet(raw); {
		case p.stream() == picture && p.startsUnit():
			m.OtherBytes += forPicture
		case p.stream() != picture && p.stream() != paddingPID && m.Sounds[uint64(p.stream())] == nil:
			m.OtherBytes += tsPacket
		}
	}
}

// soundUnit is a PES packet with a timestamp, and any without one that follow it.
type soundUnit struct {
	// at is the offset of its first MPEG-TS packet.
	at     int
	ticks  int64
	frames []byte
}

// soundUnits gives each sound's by its PID.
func soundUnits(b []byte) map[uint16][]soundUnit {
	const headerLengthAt = 8
	units := map[uint16][]soundUnit{}
	for at := 0; at+tsPacket <= len(b); at += tsPacket {
		p := packet(b[at:][:tsPacket])
		f, of := fields{rest: p.payload()}, units[p.stream()]
		if u, isMedia := readUnit(f.rest); p.startsUnit() && isMedia && !u.picture {
			of = append(of, soundUnit{at: at, ticks: readTicks(f.rest[pesTimeAt:])})
		}
		if len(of) == 0 {
			continue
		}
		if p.startsUnit() {
			f.take(headerLengthAt)
			f.take(f.next(1))
		}
		of[len(of)-1].frames = append(of[len(of)-1].frames, f.rest...)
		units[p.stream()] = of
	}
	return units
}

// WithSound gives a segment, which is not encrypted, other frames for one of the Sounds of its Makeup. They must be as many, and like them.
func (r *Remaker) WithSound(b []byte, init Init, id uint64, s Sound) ([]byte, error) {
	switch Sniff(b) {
	case MP4:
		return init.rewrite(b, func(r *run) {
			if r.track != id {
				return
			}
			r.data = nil
			for at := range r.samples {
				r.data, r.samples[at].size = append(r.data, s[0][adtsHeader:]...), uint64(len(s[0])-adtsHeader)
				s = s[1:]
			}
		})
	case TS:
		return r.soundPackets(b, uint16(id), s), nil
	}
	return slices.Concat(b[:len(b)-len(afterTags(b))], slices.Concat(s...)), nil
}

// soundPackets puts the new frames where the original's begin.
func (r *Remaker) soundPackets(b []byte, pid uint16, s Sound) (out []byte) {
	const hasTime, mostLength = 0x80, math.MaxUint16
	units := regrouped(soundUnits(b)[pid], s)
	for at := 0; at+tsPacket <= len(b); at += tsPacket {
		switch p := packet(b[at:][:tsPacket]); {
		case p.stream() == paddingPID:
		case p.stream() != pid:
			out = append(out, p...)
		case len(units) > 0 && units[0].at == at:
			body := append(appendTicks([]byte{0x84, hasTime, pesTimeBytes}, 2, units[0].ticks), units[0].frames...)
			pes := binary.BigEndian.AppendUint16(bytes.Clone(p.payload()[:4]), uint16(min(len(body), mostLength)))
			out, units = r.appendUnit(out, pid, p.clockField(true), append(pes, body...)), units[1:]
		}
	}
	return out
}

// regrouped gives each unit the new frames for those that begin in it. It joins small units that follow on, since each is stuffed to whole packets.
func regrouped(units []soundUnit, s Sound) (joined []soundUnit) {
	const enoughBytes, slack = 5 * tsPacket, tsClock / 1000
	var all []byte
	for _, u := range units {
		all = append(all, u.frames...)
	}
	old, frameTicks := ReadSound(all), aacSamples*tsClock/s.sampleRate()
	var left, count int
	for _, u := range units {
		for left += len(u.frames); left > 0 && len(old) > 0; old, s = old[1:], s[1:] {
			last := len(joined) - 1
			isFirst := u.frames != nil
			if last < 0 || isFirst && (len(joined[last].frames) >= enoughBytes || math.Abs(float64(u.ticks-joined[last].ticks)-float64(count)*frameTicks) > slack) {
				joined, last, count = append(joined, soundUnit{at: u.at, ticks: u.ticks}), last+1, 0
			}
			joined[last].frames, u.frames = append(joined[last].frames, s[0]...), nil
			left, count = left-len(old[0]), count+1
		}
	}
	return joined
}
