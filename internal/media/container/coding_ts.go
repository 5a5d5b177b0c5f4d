package container

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
)

// codec is what an MPEG-TS stream holds.
type codec int

const (
	unknownCodec codec = iota
	dataCodec          // Its descriptors say all that there is to compare.
	avcCodec
	hevcCodec
	aacCodec
	mp3Codec
	dolbyCodec
)

// streamTypes is from ISO 13818-1 table 2-34, ATSC A/52, and Apple's sample encryption, which leaves headers clear.
var streamTypes = map[byte]codec{
	0x1b: avcCodec, 0xdb: avcCodec, 0x24: hevcCodec,
	0x0f: aacCodec, 0xcf: aacCodec, 0x03: mp3Codec, 0x04: mp3Codec,
	0x81: dolbyCodec, 0x87: dolbyCodec, 0xc1: dolbyCodec, 0xc2: dolbyCodec,
	0x05: dataCodec, 0x06: dataCodec, 0x15: dataCodec, 0x86: dataCodec,
}

// sizeDescriptors give a stream's level or bit rate, in which rungs differ by their nature.
var sizeDescriptors = []uint64{0x02, 0x0e, 0x28, 0x2a, 0x38, 0x81}

// packetStream is the packets that have one PID.
type packetStream struct {
	stream
	// opening is the first PES packet or table, and units counts those that have begun.
	opening []byte
	units   int
	// midUnit is set if the segment begins with the rest of a unit from the one before.
	midUnit bool
}

func (s *packetStream) read(p packet) {
	if p.startsUnit() {
		s.units++
		s.noteUnit(p.payload())
	}
	s.midUnit = s.midUnit || s.units == 0
	if s.units == 1 {
		s.opening = append(s.opening, p.payload()...)
	}
}

func (s *packetStream) noteUnit(b []byte) {
	u, isMedia := readUnit(b)
	if !isMedia {
		return
	}
	if s.samples > 0 {
		u.seconds = s.first + math.Remainder(u.seconds-s.first, TSWrap)
	}
	s.picture = u.picture
	s.noteSample(u.seconds)
}

type packetStreams map[uint16]*packetStream

func (streams packetStreams) of(pid uint16) *packetStream {
	if streams[pid] == nil {
		streams[pid] = &packetStream{}
	}
	return streams[pid]
}

// readPacketStreams takes whole packets.
func readPacketStreams(b []byte) packetStreams {
	streams := packetStreams{}
	for raw := range slices.Chunk(b, tsPacket) {
		p := packet(raw)
		if len(p.payload()) > 0 {
			streams.of(p.stream()).read(p)
		}
	}
	return streams
}

func describePackets(b []byte) (Coding, error) {
	c := Coding{format: TS}
	if checkSync(b) != nil {
		return c, errors.New("is not whole MPEG-TS packets")
	}
	streams := readPacketStreams(b)
	for _, s := range streams {
		c.Picture = c.Picture || s.picture
		c.Sound = c.Sound || s.samples > 0 && !s.picture
	}
	err := c.readProgram(b, streams)
	return c, err
}

// table gives the rows of the first table on a PID, without its header and checksum (ISO 13818-1, 2.4.4).
func (streams packetStreams) table(pid uint16) *fields {
	const header, checksum = 5, 4
	f := &fields{rest: streams.of(pid).opening}
	f.take(f.next(1)) // the pointer
	f.next(1)         // the table's kind
	rows := from(f.take(f.next(2)&0x0fff), header)
	return &fields{rest: rows[:max(0, len(rows)-checksum)], short: f.short}
}

// take reads so many bytes as they are.
func (f *fields) take(size uint64) []byte {
	if size > uint64(len(f.rest)) {
		f.short, f.rest = true, nil
		return nil
	}
	b := f.rest[:size]
	f.rest = f.rest[size:]
	return b
}

func (f *fields) pid() uint16 { return uint16(f.next(2) & 0x1fff) }

// program is the table of a segment's first program.
type program struct {
	number           uint64
	tableAt, clockAt uint16
	rows             []programRow
}

type programRow struct {
	kind        byte
	pid         uint16
	descriptors []byte
}

// program also reports whether the table is whole, and is the only one.
func (streams packetStreams) program() (p program, sole bool) {
	programs := streams.table(0)
	p.number, p.tableAt = programs.next(2), programs.pid()
	if p.number == 0 { // That row is the network's.
		p.number, p.tableAt = programs.next(2), programs.pid()
	}
	rows := streams.table(p.tableAt)
	p.clockAt = rows.pid()
	rows.take(rows.next(2) & 0x0fff) // the program's descriptors
	for len(rows.rest) > 0 && !rows.short {
		p.rows = append(p.rows, programRow{kind: byte(rows.next(1)), pid: rows.pid(), descriptors: rows.take(rows.next(2) & 0x0fff)})
	}
	return p, !programs.short && !rows.short && len(programs.rest) == 0
}

func (c *Coding) readProgram(b []byte, streams packetStreams) error {
	p, sole := streams.program()
	if sole {
		c.Languages = p.languages()
	}
	c.layout = fmt.Sprintln(p.number, p.tableAt, p.clockAt)
	for _, row := range p.rows {
		c.layout += fmt.Sprintln(row.kind, row.pid, lastingDescriptors(row.descriptors))
		s := streams.of(row.pid)
		err := s.describe(row.kind)
		if err != nil {
			return err
		}
		if holds := streamTypes[row.kind]; holds == avcCodec || holds == hevcCodec {
			s.legacy = packetLegacy(b, row.pid, holds == hevcCodec)
		}
		c.streams = append(c.streams, s.stream)
	}
	if !sole {
		return errors.New("has no MPEG-TS table of one program")
	}
	return nil
}

func lastingDescriptors(b []byte) (kept string) {
	for f := (fields{rest: b}); len(f.rest) > 0; {
		tag := f.next(1)
		body := f.take(f.next(1))
		if !slices.Contains(sizeDescriptors, tag) {
			kept += fmt.Sprintf("%x:%x ", tag, body)
		}
	}
	return kept
}

// firstPayload gives what the first PES packet holds.
func (s *packetStream) firstPayload() []byte { return afterUnitHeader(s.opening) }

// afterUnitHeader takes the start of a PES packet.
func afterUnitHeader(b []byte) []byte {
	const headerLengthAt = 8
	f := &fields{rest: from(b, headerLengthAt)}
	f.take(f.next(1))
	return f.rest
}

// packetLegacy follows the parameter sets of one picture.
func packetLegacy(b []byte, pid uint16, hevc bool) legacy {
	table := newSetTable(hevc, nil)
	var pes []byte
	end := func() {
		for _, u := range splitUnits(afterUnitHeader(pes)) {
			_ = table.read(u, len(u)) // Only an encrypted set fails.
		}
		pes = pes[:0]
	}
	for raw := range slices.Chunk(b, tsPacket) {
		if p := packet(raw); p.stream() == pid {
			if p.startsUnit() {
				end()
			}
			pes = append(pes, p.payload()...)
		}
	}
	end()
	return table.legacy()
}

func (s *packetStream) describe(kind byte) error {
	payload := s.firstPayload()
	holds := streamTypes[kind]
	if holds == dataCodec && s.samples > 0 && bytes.HasPrefix(payload, ac3Start) { // as DVB carries it
		holds = dolbyCodec
	}
	switch {
	case holds == unknownCodec || holds == dataCodec && s.samples > 0:
		return fmt.Errorf("has a stream of the MPEG-TS type %#02x, which is not read", kind)
	case s.midUnit && holds != dataCodec:
		return errors.New("begins in the middle of a frame")
	case s.samples == 0:
		return nil
	case holds == avcCodec || holds == hevcCodec:
		return s.describePicture(splitUnits(payload), holds == hevcCodec)
	}
	return s.describeSound(payload, holds)
}

// splitUnits finds the NAL units between start codes.
func splitUnits(b []byte) (units [][]byte) {
	for _, u := range bytes.Split(b, pesStart)[1:] {
		u = bytes.TrimRight(u, "\x00")
		if len(u) > 0 {
			units = append(units, u)
		}
	}
	return units
}

// describeSound reads the header of a sound frame: ADTS (ISO 14496-3, 1.A.2), MPEG audio
// (ISO 11172-3, 2.4.1.3), or AC-3 and E-AC-3 (ATSC A/52, 5.3 and E.1.2).
func (s *stream) describeSound(b []byte, holds codec) error {
	const headerBytes, lastPlainAC3, mono = 8, 10, 3
	adtsSize, _ := adtsFrame(b)
	var kind, rate, channels any
	switch {
	case len(b) < headerBytes:
	case holds == aacCodec && adtsSize > 0:
		kind, rate = b[2]>>6, b[2]>>2&0x0f
		channels = b[2]&1<<2 | b[3]>>6
		if channels == byte(0) {
			return errors.New("has sound whose channels are in no standard layout")
		}
	case holds == mp3Codec && b[0] == 0xff && b[1]&0xe0 == 0xe0:
		kind, rate = b[1]&0x1e, b[2]&0x0c
		channels = b[3]>>6 == mono
	case holds == dolbyCodec && bytes.HasPrefix(b, ac3Start) && b[5]>>3 <= lastPlainAC3:
		kind, rate = "AC-3", b[4]>>6
		channels = b[6] // with the mix levels, which come before the bit for low frequencies
	case holds == dolbyCodec && bytes.HasPrefix(b, ac3Start):
		kind, rate = "E-AC-3", b[4]>>6
		channels = b[4] & 0x0f
	}
	if kind == nil {
		return errors.New("begins in the middle of a sound frame")
	}
	s.add("sound codec", kind)
	s.add("sample rate", rate)
	s.add("sound channels", channels)
	return nil
}
