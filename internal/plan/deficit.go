package plan

import (
	"fmt"
	"hash/fnv"
	"math"

	"velmora.example/roadside.git/internal/base/parallel"
)

// roomRounds is how many rounds may make room before the deficit must fall: one that drops surplus
// copies, one that moves others, and one more in case a straggler was let off.
const roomRounds = 3

// A deficit counts the copies that reachable access points, exempt ones too, are short of the targets.
// An early one weighs more than any number of late ones.
type deficit struct{ early, late int64 }

// Progress is why a repair ends. Pass each round's to the next.
//
// A round that makes no room only adds wanted copies, and sheds stand-ins beyond their targets, so there can
// be only so many of those. One that drops or moves copies to make room may gain nothing. A stage gets roomRounds
// of them for each new low of the deficit. That goes by the placements that became active, and not by
// those that were proposed, so it holds whatever superseding lets off.
type Progress struct {
	// fleet is a digest of the plan, and of who is down or slow. Any change to those starts afresh.
	fleet  uint64
	lowest deficit
	// madeRoom counts, by stage, the rounds that have made room since the stage's deficit last fell.
	madeRoom [Bulk + 1]int
}

// review brings the progress up to date with the active placement.
func (p *Progress) review(fleet uint64, d deficit) {
	switch {
	case fleet != p.fleet || d.early < p.lowest.early:
		*p = Progress{fleet: fleet, lowest: d}
	case d.early == p.lowest.early && d.late < p.lowest.late:
		p.lowest, p.madeRoom[Bulk] = d, 0
	}
}

func (p *Progress) mayMakeRoom(stage Stage) bool {
	return stage >= Early && p.madeRoom[stage] < roomRounds
}

func (r *repair) fleetDigest() uint64 {
	h := fnv.New64a()
	for _, share := range r.now.Planned {
		digest := share.Digest()
		h.Write(digest[:])
	}
	fmt.Fprint(h, r.now.Unconfirmed, r.fleet.Slow)
	return h.Sum64()
}

func (r *repair) deficit() (d deficit) {
	short := parallel.Map(len(r.tallies), func(lane int) int64 { return r.tallies[lane].short() })
	for lane, copies := range short {
		if r.tallies[lane].early {
			d.early += copies
		} else {
			d.late += copies
		}
	}
	if r.narrow {
		d.late = math.MaxInt64 // It is unknown, and so no new low.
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
