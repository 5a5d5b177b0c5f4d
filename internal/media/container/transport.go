package container

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
)

// Transport is what the packets of a whole MPEG-TS file say of it.
type Transport struct {
	// End is the byte after the last packet. It lies beyond the file if that packet is cut short.
	End int64
	// Unfinished says what shows that more packets were to come, if anything does.
	Unfinished string
	// EndsFull is set if the last packet of picture or sound is full, and its unit has no length. One whole unit in 184 ends so.
	EndsFull bool
	// Breaks has the first byte of each packet that declares a discontinuity, or whose counter is out of turn.
	Breaks []int64
}

// BeginsAsTS reports whether a file's first bytes are MPEG-TS packets.
func BeginsAsTS(head []byte) bool {
	first, stride := tsGrid(head)
	return stride == tsPacket && first == 0
}

// tsGrid finds the packets in a file's first bytes: where the first begins, and the bytes from one to the next, which
// Blu-ray and error correction add to. That is 0 for any other format.
func tsGrid(head []byte) (first, stride int) {
	const enough = 5
	for first := range head {
		for _, stride := range []int{tsPacket, tsPacket + 4, tsPacket + 16} {
			synced := 0
			for at := first; synced < enough && at < len(head) && head[at] == tsSync; at += stride {
				synced++
			}
			isWholeFile := first == 0 && synced > 2 && synced*stride == len(head)
			if synced == enough || isWholeFile {
				return first, stride
			}
		}
	}
	return 0, 0
}

// ScanTS reads a file's packets until it ends, or something else follows.
func ScanTS(file io.Reader) (t Transport, err error) {
	const nullStream, lengthAt, lengthEnd = 0x1fff, 4, 6
	in := bufio.NewReaderSize(file, 1<<16)
	b, err := in.Peek(in.Size())
	first, stride := tsGrid(b)
	if stride == 0 || err != nil && !errors.Is(err, io.EOF) {
		return t, ignoreEOF(err)
	}
	counts := map[uint16]byte{}
	// owed has the bytes that each stream's last unit lacks. They are below 0 if it has no length.
	owed := map[uint16]int{}
	for at, skip := int64(first), first; ; at, skip = at+int64(stride), stride {
		_, err := in.Discard(skip)
		b, peekErr := in.Peek(tsPacket)
		if err := errors.Join(ignoreEOF(err), ignoreEOF(peekErr)); err != nil {
			return t, err
		}
		if len(b) == 0 || b[0] != tsSync {
			break
		}
		t.End = at + tsPacket
		p := packet(b)
		if len(b) < tsPacket || p.stream() == nullStream {
			continue
		}
		payload := p.payload()
		last, known := counts[p.stream()]
		isOutOfTurn := known && len(payload) > 0 && (p.count()-last)&0x0f > 1 // A packet may come twice.
		if p.declaresJump() || isOutOfTurn {
			t.Breaks = append(t.Breaks, at)
		}
		counts[p.stream()] = p.count()
		if p.startsUnit() && len(payload) >= lengthEnd && bytes.HasPrefix(payload, pesStart) {
			owed[p.stream()] = int(binary.BigEndian.Uint16(payload[lengthAt:])) + lengthEnd
		}
		if _, isMedia := owed[p.stream()]; isMedia && len(payload) > 0 {
			owed[p.stream()] -= len(payload)
			t.EndsFull = owed[p.stream()] < 0 && !p.adapted()
		}
	}
	for _, lacking := range owed {
		if lacking > 0 {
			t.Unfinished = "its last frames lack some of their packets"
		}
	}
	return t, nil
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
