package container

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

const (
	tsPacket = 188
	tsSync   = 0x47
	tsHeader = 4
	tsClock  = 90000
	// TSWrap is the number of seconds after which MPEG-TS timestamps begin again at 0.
	TSWrap = float64(1<<33) / tsClock
)

// looksLikePackets wants three sync bytes in a row, and lets the very first be the damaged one.
func looksLikePackets(b []byte) bool {
	synced := func(packet int) bool { return len(b) > packet*tsPacket && b[packet*tsPacket] == tsSync }
	return synced(1) && synced(2) && (synced(0) || synced(3))
}

func checkSync(b []byte) error {
	if len(b)%tsPacket != 0 {
		return errors.New("it ends in the middle of an MPEG-TS packet")
	}
	for at := 0; at < len(b); at += tsPacket {
		if b[at] != tsSync {
			return fmt.Errorf("no MPEG-TS packet starts %d bytes into it", at)
		}
	}
	return nil
}

// packet is an MPEG-TS packet (ISO 13818-1, 2.4.3.2).
type packet []byte

func (p packet) startsUnit() bool { return p[1]&0x40 != 0 }
func (p packet) stream() uint16   { return binary.BigEndian.Uint16(p[1:]) & 0x1fff }
func (p packet) count() byte      { return p[3] & 0x0f }
func (p packet) adapted() bool    { return p[3]&0x20 != 0 }

func (p packet) declaresJump() bool { return p.adapted() && p[4] > 0 && p[5]&0x80 != 0 }

func (p packet) payload() []byte {
	switch {
	case p[3]&0x10 == 0:
		return nil
	case p.adapted():
		return p[min(tsHeader+1+int(p[4]), tsPacket):]
	}
	return p[tsHeader:]
}

// unit is the header of a PES packet of picture or sound.
type unit struct {
	picture bool
	seconds float64
}

var (
	pesStart = []byte{0, 0, 1}
	ac3Start = []byte{0x0b, 0x77}
)

func readUnit(b []byte) (u unit, isMedia bool) {
	const flagsAt, lengthAt, timeAt, timeBytes, private = 7, 8, 9, 5, 0xbd
	if len(b) < timeAt+timeBytes || !bytes.HasPrefix(b, pesStart) || b[flagsAt]&0x80 == 0 {
		return u, false
	}
	u = unit{picture: b[3]&0xf0 == 0xe0, seconds: float64(readTicks(b[timeAt:])) / tsClock}
	body := b[min(timeAt+int(b[lengthAt]), len(b)):]
	sound := b[3]&0xe0 == 0xc0 || b[3] == private && bytes.HasPrefix(body, ac3Start)
	return u, u.picture || sound
}

func inspectPackets(b []byte) (Facts, error) {
	facts := Facts{Format: TS, firstCount: map[uint16]byte{}, lastCount: map[uint16]byte{}}
	if err := checkSync(b); err != nil {
		return facts, err
	}
	times := map[uint16][]float64{} // from facts.Start
	for at := 0; at < len(b); at += tsPacket {
		p := packet(b[at : at+tsPacket])
		if len(p.payload()) == 0 {
			continue
		}
		last, known := facts.lastCount[p.stream()]
		u, isMedia := readUnit(p.payload())
		switch {
		case isMedia && p.startsUnit():
			facts.note(u)
			times[p.stream()] = append(times[p.stream()], math.Remainder(u.seconds-facts.Start, TSWrap))
		case !known:
			continue
		case !p.startsUnit() && !p.declaresJump() && (p.count()-last)&0x0f > 1: // a packet may come twice
			return facts, fmt.Errorf("MPEG-TS packets are missing %d bytes into it", at)
		}
		if !known {
			facts.firstCount[p.stream()] = p.count()
		}
		facts.lastCount[p.stream()] = p.count()
	}
	facts.measure(times)
	return facts, checkPacketHoles(b)
}

func (f *Facts) note(u unit) {
	if !f.HasStart {
		f.Start, f.HasStart = u.seconds, true
	}
	f.Picture = f.Picture || u.picture
	f.Sound = f.Sound || !u.picture
}

// measure takes a stream's last unit to be as long as its longest, since MPEG-TS has no durations.
func (f *Facts) measure(times map[uint16][]float64) {
	var first, end float64
	measurable := true
	for _, t := range times {
		slices.Sort(t)
		var longest float64
		for i := 1; i < len(t); i++ {
			longest = max(longest, t[i]-t[i-1])
		}
		first = min(first, t[0])
		end = max(end, t[len(t)-1]+longest)
		measurable = measurable && len(t) > 1
	}
	f.Start += first
	if measurable {
		f.Seconds = end - first
	}
}

// RunsInto reports whether the continuity counters show that no packet is lost before next.
func (f Facts) RunsInto(next Facts) bool {
	for stream, last := range f.lastCount {
		first, present := next.firstCount[stream]
		if !present || (first-last)&0x0f != 1 {
			return false
		}
	}
	return len(f.lastCount) > 0
}

// CouldBeEncryptedTS reports whether whole MPEG-TS packets, padded for AES, can have this size.
func CouldBeEncryptedTS(size int64) bool {
	const block = 16
	padding := size % tsPacket
	return size%block == 0 && padding >= 1 && padding <= block
}
