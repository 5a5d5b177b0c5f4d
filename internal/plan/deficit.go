package plan

import (
	"fmt"
	"hash/fnv"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
)

// roomRounds is how many rounds may make room before the deficit must fall: one that drops surplus
// copies, one that moves others, and one more in case a straggler was let off.
const roomRounds = 3

// A deficit counts the copies that reachable access points, exempt ones too, are short of the targets.
// An early one weighs more than any number of late ones.
type deficit struct {
	_           struct{} `cbor:",toarray"`
	Early, Late int64
}

// Progress is why a repair ends. Pass each round's to the next, also from one leader to another.
//
// A round that makes no room only adds wanted copies, and sheds stand-ins beyond their targets, so there can
// be only so many of those. One that drops or moves copies to make room may gain nothing. A stage gets roomRounds
// of them for each new low of the deficit. That goes by the placements that became active, and not by
// those that were proposed, so it holds whatever superseding lets off.
type Progress struct {
	// Fleet is a digest of the plan, and of who is down. Any change to those starts afresh.
	Fleet  uint64  `cbor:"1,keyasint"`
	Lowest deficit `cbor:"2,keyasint"`
	// MadeRoom counts, by stage, the rounds that have made room since the stage's deficit last fell.
	MadeRoom [Bulk + 1]int `cbor:"3,keyasint"`
	// Slow lists those that have been slow in all of those rounds. Room may be made anew for each of them, but only once.
	Slow []int32 `cbor:"4,keyasint,omitempty"`
}

// review brings the progress up to date with the active placement.
func (p *Progress) review(fleet uint64, slow []int32, d deficit) {
	stillSlow := slices.DeleteFunc(slices.Clone(p.Slow), func(ap int32) bool { return !listed(slow, int(ap)) })
	switch {
	case fleet != p.Fleet || d.Early < p.Lowest.Early:
		*p = Progress{Fleet: fleet, Lowest: d, Slow: slow}
	case d.Early == p.Lowest.Early && d.Late < p.Lowest.Late:
		p.Lowest, p.MadeRoom[Bulk], p.Slow = d, 0, slow
	case len(stillSlow) < len(p.Slow):
		*p = Progress{Fleet: fleet, Lowest: p.Lowest, Slow: stillSlow}
	}
}

func (p *Progress) mayMakeRoom(stage Stage) bool {
	return stage >= Early && p.MadeRoom[stage] < roomRounds
}

func (r *repair) fleetDigest() uint64 {
	h := fnv.New64a()
	for _, share := range r.now.Planned {
		digest := share.Digest()
		h.Write(digest[:])
	}
	fmt.Fprint(h, r.now.Unconfirmed)
	return h.Sum64()
}

func (r *repair) deficit() (d deficit) {
	short := parallel.Map(len(r.tallies), func(lane int) int64 { return r.tallies[lane].short() })
	for lane, copies := range short {
		if r.tallies[lane].early {
			d.Early += copies
		} else {
			d.Late += copies
		}
	}
	if r.narrow {
		d.Late = math.MaxInt64 // It is unknown, and so no new low.
	}
	return d
}

// short counts the lane's copies that are missing from their targets.
func (t *tally) short() (copies int64) {
	held := t.copiesOn(t.holdings)
	for level := range levels {
		for _, n := range held[t.chunks[level+1]:t.chunks[level]] {
			copies += int64(max(t.targets[level]-n, 0))
		}
	}
	return copies
}
