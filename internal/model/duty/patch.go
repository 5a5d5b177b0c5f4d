package duty

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/model/placement"
)

// A Patch gives a share and its feeds by how they differ from a part that the access point has.
type Patch struct {
	// Base names that part, and is zero for none.
	Base placement.Digest `cbor:"1,keyasint,omitzero"`
	// Share is for placement.ApplySharePatch. With no base, it is the encoded share.
	Share []byte `cbor:"2,keyasint"`
	// Feeds has those of some lanes: each one's step from the last in the share's Reach, its peers and its depth.
	// The other lanes keep the base's.
	Feeds []byte `cbor:"3,keyasint,omitempty"`
}

var errBadFeeds = errors.New("a share's patch has damaged feeds, or lacks some")

// AddFeeds gives feeds to the lane that is so many places of the Reach after the last such, or after the first place.
func (p *Patch) AddFeeds(step int, feeds Feeds) {
	p.Feeds = binary.AppendUvarint(p.Feeds, uint64(step))
	for _, peer := range feeds.From {
		p.Feeds = binary.AppendUvarint(p.Feeds, uint64(peer-Origin))
	}
	p.Feeds = binary.AppendUvarint(p.Feeds, uint64(feeds.Depth))
}

func readFeeds(r *bytes.Reader) (step int, feeds Feeds, err error) {
	var numbers [5]int32
	for i := range numbers {
		n, err := binary.ReadUvarint(r)
		if err != nil || n > math.MaxInt32 {
			return 0, feeds, errBadFeeds
		}
		numbers[i] = int32(n)
	}
	for i := range feeds.From {
		feeds.From[i] = numbers[1+i] + Origin
	}
	feeds.Depth = uint8(numbers[4])
	return int(numbers[0]), feeds, nil
}

// AllFeeds gives the feeds of each lane of the new share's reach.
func (p *Patch) AllFeeds(reach, baseReach []placement.Cut, baseFeeds []Feeds) ([]Feeds, error) {
	all, given := make([]Feeds, len(reach)), make([]bool, len(reach))
	for r, place := bytes.NewReader(p.Feeds), 0; r.Len() > 0; {
		step, feeds, err := readFeeds(r)
		if err != nil || step >= len(reach)-place {
			return nil, errBadFeeds
		}
		place += step
		all[place], given[place] = feeds, true
	}
	for place, cut := range reach {
		if given[place] {
			continue
		}
		was, found := slices.BinarySearch(baseReach, cut)
		if !found {
			return nil, errBadFeeds
		}
		all[place] = baseFeeds[was]
	}
	return all, nil
}
