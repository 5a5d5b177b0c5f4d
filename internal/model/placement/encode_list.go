package placement

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"velmora.example/roadside.git/internal/media/chunk"
)

const listFormat = "RSL"

// Append appends the list's stored form: the share's, the two counts, and then each track and its
// chunks. Tracks, slots and chunks are stored as the steps between them.
func (l *List) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, header(listFormat)...), uint64(len(l.share)))
	b = appendNumbers(append(b, l.share...), uint64(len(l.tracks)), uint64(len(l.chunks)))
	var last listedTrack
	for at, t := range l.tracks {
		b = appendNumbers(b, uint64(t.id-last.id), uint64(t.bytes), uint64(t.slot-last.slot), uint64(t.end-last.end), uint64(t.batch))
		last = t
		index := int32(0)
		for _, c := range l.chunksAt(at) {
			b = appendNumbers(b, uint64(c.number-index<<kindBits), uint64(c.place))
			index = c.index() + 1
		}
	}
	return b
}

// StoredBytes is a little over what Append usually adds.
func (l *List) StoredBytes() int { return 16 + len(l.share) + 15*len(l.tracks) + 6*len(l.chunks) }

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// numbers reads what appendNumbers wrote. Once one is bad, it gives zeros.
type numbers struct {
	*bytes.Reader
	bad bool
}

func (r *numbers) upTo(most uint64) uint64 {
	n, err := binary.ReadUvarint(r)
	r.bad = r.bad || err != nil || n > most
	if r.bad {
		return 0
	}
	return n
}

// count reads how many items follow, each of which takes a byte at least.
func (r *numbers) count() int { return int(r.upTo(uint64(r.Len()))) }

// DecodeList reads one list that Append wrote, and gives what follows it. It keeps no part of data.
func DecodeList(data []byte) (l *List, rest []byte, err error) {
	data, err = body(data, listFormat)
	if err != nil {
		return nil, nil, fmt.Errorf("list: %w", err)
	}
	r := &numbers{Reader: bytes.NewReader(data)}
	l = &List{share: make([]byte, r.count())}
	_, _ = r.Read(l.share) // If it is short, the next number is bad.
	table, err := TableOf(l.share)
	if err != nil {
		return nil, nil, err
	}
	cuts, ok := readCuts(afterTable(l.share), maxLanes)
	l.readChunks(r)
	l.complete(table, cuts)
	if !ok || r.bad || !l.withinReach() {
		return nil, nil, fmt.Errorf("list: %w", errDamaged)
	}
	return l, data[len(data)-r.Len():], nil
}

func (l *List) readChunks(r *numbers) {
	l.tracks = make([]listedTrack, r.count())
	l.chunks = make([]listedChunk, r.count())
	var t listedTrack
	for at := range l.tracks {
		t.id += chunk.TrackID(r.upTo(math.MaxUint64 - uint64(t.id)))
		t.bytes = uint32(r.upTo(math.MaxUint32))
		t.slot += int32(r.upTo(uint64(math.MaxInt32 - t.slot)))
		t.end += int32(r.upTo(uint64(len(l.chunks)) - uint64(t.end)))
		t.batch = uint8(r.upTo(math.MaxUint8))
		l.tracks[at] = t
		chunks, index := l.chunksAt(at), int32(0)
		for i := range chunks {
			chunks[i].number = index<<kindBits + int32(r.upTo(maxChunks<<kindBits))
			chunks[i].place = Cut(r.upTo(math.MaxUint32))
			index = chunks[i].index() + 1
			r.bad = r.bad || index > maxChunks
		}
		r.bad = r.bad || at > 0 && l.tracks[at-1].id == t.id
	}
}

// withinReach reports whether every chunk's lane has a place in Reach, as those who index by it expect.
func (l *List) withinReach() bool {
	for _, c := range l.chunks {
		if l.ReachOf(c.place.Lane()) == len(l.reach) {
			return false
		}
	}
	return true
}
