package whereabouts

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// Singles names the copies that repairs have given one by one, which no ranking shows. It has a record for
// each, in order: the track, the index and the access point, all big-endian.
type Singles []byte

const (
	keyBytes, singleBytes = 12, 16
	// mostSingles keeps a map's share of them to half a megabyte.
	mostSingles = 1 << 15
)

// ListSingles lists those of the chunks that have few other holders, the rarest first if there are too many.
func ListSingles(p *placement.Placement, index *placement.Index) Singles {
	type single struct {
		record [singleBytes]byte
		others int
	}
	var found []single
	for ap, share := range p.Shares {
		if p.Unconfirmed[ap] {
			continue
		}
		for _, id := range share.Singles() {
			others := len(index.Holding(p.Table.Locate(id)))
			if others < top {
				found = append(found, single{[singleBytes]byte(binary.BigEndian.AppendUint32(keyOf(id), uint32(ap))), others})
			}
		}
	}
	slices.SortStableFunc(found, func(a, b single) int { return cmp.Compare(a.others, b.others) })
	found = found[:min(len(found), mostSingles)]
	slices.SortFunc(found, func(a, b single) int { return bytes.Compare(a.record[:], b.record[:]) })
	var s Singles
	for _, f := range found {
		s = append(s, f.record[:]...)
	}
	return s
}

func keyOf(id chunk.ID) []byte {
	key := binary.BigEndian.AppendUint64(make([]byte, 0, singleBytes), uint64(id.Track))
	return binary.BigEndian.AppendUint32(key, uint32(id.Index))
}

func holderIn(record []byte) int32 { return int32(binary.BigEndian.Uint32(record[keyBytes:])) }

// AppendTo ends an access point's encoded Sample with the singles of all others.
func (s Singles) AppendTo(encoded []byte, ap int32) []byte {
	for record := range slices.Chunk(s, singleBytes) {
		if holderIn(record) != ap {
			encoded = append(encoded, record...)
		}
	}
	return encoded
}

func (s Singles) holders(id chunk.ID, into []int32) []int32 {
	key := keyOf(id)
	first := sort.Search(len(s)/singleBytes, func(i int) bool { return bytes.Compare(s[i*singleBytes:][:keyBytes], key) >= 0 })
	for rest := s[first*singleBytes:]; bytes.HasPrefix(rest, key); rest = rest[singleBytes:] {
		into = append(into, holderIn(rest))
	}
	return into
}
