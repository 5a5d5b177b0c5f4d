package container

import (
	"bytes"
	"maps"
	"slices"
)

const (
	// countsWrap is the number of packets after which a continuity counter begins again.
	countsWrap = 16
	nullStream = 0x1fff
	tsPayload  = tsPacket - tsHeader
)

// Counters has a continuity counter for each PID (ISO 13818-1, 2.4.3.3).
type Counters map[uint16]byte

// Ends are the counters with which a segment of MPEG-TS begins, and those with which the next must.
type Ends struct {
	First Counters `cbor:"1,keyasint,omitempty"`
	Next  Counters `cbor:"2,keyasint,omitempty"`
}

func (p packet) counts() bool { return len(p.payload()) > 0 && p.stream() != nullStream }

// ReadEnds gives none for anything but whole packets.
func ReadEnds(b []byte) Ends {
	if checkSync(b) != nil {
		return Ends{}
	}
	ends := Ends{Counters{}, Counters{}}
	for raw := range slices.Chunk(b, tsPacket) {
		p := packet(raw)
		if !p.counts() {
			continue
		}
		_, known := ends.First[p.stream()]
		if !known {
			ends.First[p.stream()] = p.count()
		}
		ends.Next[p.stream()] = (p.count() + 1) % countsWrap
	}
	return ends
}

// Splice gives a segment with other ends, for which a PID gets up to 15 packets more. Its frames and tables are
// unchanged, and so is any counter that is not given.
func Splice(b []byte, to Ends) []byte {
	ends := ReadEnds(b)
	if len(ends.First) == 0 {
		return b
	}
	maps.Copy(ends.First, to.First)
	maps.Copy(ends.Next, to.Next)
	packets := withoutDuplicates(b)
	tallies := map[uint16]*tally{}
	for at, p := range packets {
		if !p.counts() {
			continue
		}
		if tallies[p.stream()] == nil {
			tallies[p.stream()] = &tally{wanted: ends.Next[p.stream()] - ends.First[p.stream()]}
		}
		tallies[p.stream()].add(at, p)
	}

	out := make([]byte, 0, len(b)+len(tallies)*countsWrap*tsPacket)
	for at, p := range packets {
		t := tallies[p.stream()]
		if t != nil && t.table == nil && at == t.roomiest && t.lacks() < t.room {
			out = p.appendSplit(out, t.lacks())
		} else {
			out = append(out, p...)
		}
	}
	for _, pid := range slices.Sorted(maps.Keys(tallies)) { // Some players take any packet of a table's PID for the table's start.
		t := tallies[pid]
		for n := 0; t.table != nil && n < t.lacks(); n++ {
			out = appendPacket(out, t.table[:tsHeader], nil, t.table.payload())
		}
	}
	recount(out, ends.First)
	return out
}

// withoutDuplicates leaves out a packet that comes twice, since only its counter says so.
func withoutDuplicates(b []byte) (packets []packet) {
	latest := map[uint16]packet{}
	for raw := range slices.Chunk(b, tsPacket) {
		p := packet(raw)
		if p.counts() {
			last := latest[p.stream()]
			latest[p.stream()] = p
			if last != nil && last.count() == p.count() && bytes.Equal(last.payload(), p.payload()) {
				continue
			}
		}
		packets = append(packets, p)
	}
	return packets
}

// tally is what a PID has of packets that count.
type tally struct {
	// wanted is how many packets it must have, and packets how many it has. Both wrap.
	wanted, packets byte
	// table is the last, if that is a table by itself. It may come any number of times.
	table packet
	// roomiest is the position of the one to split otherwise, and room is its payload beyond any header.
	roomiest, room int
}

func (t *tally) add(at int, p packet) {
	const headerLengthAt = 8
	payload := p.payload()
	room := len(payload)
	t.packets++
	t.table = nil
	switch {
	case !p.startsUnit():
	case bytes.HasPrefix(payload, pesStart) && room > headerLengthAt:
		afterHeader := room - (headerLengthAt + 1 + int(payload[headerLengthAt]))
		room = max(afterHeader, min(room, countsWrap)) // Only a tiny unit has its header split.
	default:
		t.table = p
	}
	if room > t.room {
		t.roomiest, t.room = at, room
	}
}

func (t *tally) lacks() int { return int((t.wanted - t.packets) % countsWrap) }

// appendSplit gives each of the packet's last bytes a packet of its own.
func (p packet) appendSplit(out []byte, last int) []byte {
	payload := p.payload()
	kept := len(payload) - last
	out = appendPacket(out, p[:tsHeader], from(p[:tsPacket-len(payload)], tsHeader+1), payload[:kept])
	goesOn := []byte{p[0], p[1] &^ 0x40, p[2], p[3]}
	for at := kept; at < len(payload); at++ {
		out = appendPacket(out, goesOn, nil, payload[at:at+1])
	}
	return out
}

// appendPacket stuffs the adaptation field, which it takes without its length, so that the packet is full.
func appendPacket(out, header, adaptation, payload []byte) []byte {
	out = append(out, header[0], header[1], header[2], header[3]&^0x20)
	if len(payload) < tsPayload {
		out[len(out)-1] |= 0x20
		field := bytes.Repeat([]byte{0xff}, tsPayload-len(payload)-1)
		copy(field, []byte{0}) // no flags
		copy(field, adaptation)
		out = append(append(out, byte(len(field))), field...)
	}
	return append(out, payload...)
}

// recount numbers each PID's packets on from next. One without a payload repeats the number before it.
func recount(b []byte, next Counters) {
	for raw := range slices.Chunk(b, tsPacket) {
		p := packet(raw)
		if p.counts() {
			next[p.stream()]++
		}
		count, known := next[p.stream()]
		if known {
			p[3] = p[3]&0xf0 | (count-1)%countsWrap
		}
	}
}
