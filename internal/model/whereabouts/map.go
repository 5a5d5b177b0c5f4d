// Package whereabouts is the map of holders that the origin gives each access point, so that it can
// pull a chunk from a neighbour.
package whereabouts

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// A Sample is one access point's part of every lane's ranking. A chunk's holders are a prefix of that
// ranking, so the sample has all of its top, and then one from each stretch, the stretches growing by
// half. It names all of a rare chunk's holders, and ever more of a common one's, in about 20 entries a
// lane for any size of city. Each access point draws its own, which spreads a chunk's load over its holders.
type Sample struct {
	Index *placement.Index
	AP    int32
	// MovedTo, if not nil, is the table by which Holders locates chunks, as after MoveTo.
	MovedTo *placement.Table
}

// top is how many of a ranking's first places every sample has.
const top = 6

// lane yields the sample's access points for a lane, with their cut-offs, in the ranking's order.
func (s Sample) lane(lane int32) iter.Seq2[int32, placement.Level] {
	return func(yield func(int32, placement.Level) bool) {
		aps, cutOffs := s.Index.Ranking(lane)
		seed := draw.Seed(s.AP).Item(int(lane))
		for from, width := 0, 1; from < len(aps); from += width {
			if from >= top {
				width = min(from/2, len(aps)-from)
			}
			rank := from + int(uint64(seed.Item(from))%uint64(width))
			if aps[rank] != s.AP && !yield(aps[rank], cutOffs[rank]) {
				return
			}
		}
	}
}

// Holders appends some of a chunk's holders to into, in the ranking's order.
func (s Sample) Holders(id chunk.ID, into []int32) []int32 {
	lane, level := cmp.Or(s.MovedTo, s.Index.Table()).Locate(id)
	if level == 0 {
		return into
	}
	for ap, cutOff := range s.lane(lane) {
		if cutOff > level {
			break
		}
		into = append(into, ap)
	}
	return into
}

// Encode gives what the origin sends: the table's digest, and then each lane's count and entries.
func (s Sample) Encode() []byte {
	table := s.Index.Table()
	digest := table.Digest()
	b := digest[:]
	for lane := range table.Lanes() {
		count := len(b)
		b = append(b, 0)
		for ap, cutOff := range s.lane(lane) {
			b = binary.AppendUvarint(append(b, cutOff), uint64(ap))
			b[count]++
		}
	}
	return b
}

// MaxMapBytes is over the encoding of the most lanes, in a city of a million access points.
const MaxMapBytes = 16 << 20

// A Table is what a map needs of its track table: a placement.Table, or a placement.Locator.
type Table interface {
	Digest() placement.Digest
	Lanes() int32
	Locate(id chunk.ID) (lane int32, level placement.Level)
}

// A Map is a Sample as its access point keeps it. That is its encoding, so it takes little memory.
type Map struct {
	table   Table
	encoded []byte
	// starts has the offset of each lane's count.
	starts  []int32
	singles Singles
}

// Errors of Decode.
var (
	ErrOtherTable = errors.New("the map of holders is for another track table")
	errMalformed  = errors.New("the map of holders is malformed")
)

// TableOf names the table that an encoded map is for.
func TableOf(encoded []byte) (digest placement.Digest) {
	copy(digest[:], encoded)
	return digest
}

// Decode checks and takes over the encoding of a Sample on the given table, which Singles may follow.
func Decode(table Table, encoded []byte) (*Map, error) {
	digest := table.Digest()
	at := len(digest)
	if len(encoded) < at || len(encoded) > MaxMapBytes {
		return nil, errMalformed
	}
	if !slices.Equal(encoded[:at], digest[:]) {
		return nil, ErrOtherTable
	}
	m := &Map{table: table, encoded: encoded, starts: make([]int32, table.Lanes())}
	for lane := range m.starts {
		if at >= len(encoded) {
			return nil, errMalformed
		}
		m.starts[lane] = int32(at)
		count := encoded[at]
		at++
		for range count {
			_, _, size := readEntry(encoded[at:])
			if size == 0 {
				return nil, errMalformed
			}
			at += size
		}
	}
	m.singles = encoded[at:]
	if len(m.singles)%singleBytes != 0 {
		return nil, errMalformed
	}
	return m, nil
}

// readEntry gives a size of 0 if b does not begin with an entry.
func readEntry(b []byte) (ap int32, cutOff placement.Level, size int) {
	if len(b) == 0 {
		return 0, 0, 0
	}
	number, length := binary.Uvarint(b[1:])
	if length <= 0 || number >= 1<<31 {
		return 0, 0, 0
	}
	return int32(number), b[0], 1 + length
}

// Holders appends some of a chunk's holders to into, in the ranking's order.
func (m *Map) Holders(id chunk.ID, into []int32) []int32 {
	lane, level := m.table.Locate(id)
	if level == 0 {
		return into
	}
	rest := m.encoded[m.starts[lane]+1:]
	for range m.encoded[m.starts[lane]] {
		ap, cutOff, size := readEntry(rest)
		if cutOff > level {
			break
		}
		into, rest = append(into, ap), rest[size:]
	}
	return m.singles.holders(id, into)
}

// refreshSeconds is how long a map is kept though the placement has changed. A repair makes a new one
// every few seconds, and takes few copies away.
const refreshSeconds = 120

// Outdated reports whether to replace a map of so many seconds' age, once a later placement is active.
func Outdated(sameTable bool, age float64) bool { return !sameTable || age >= refreshSeconds }
