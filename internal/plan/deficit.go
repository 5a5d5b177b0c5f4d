package plan

import (
	"cmp"

	"velmora.example/roadside.git/internal/parallel"
)

// roomRounds is how many rounds in a row may only make room: one that drops surplus copies, and one that moves others.
const roomRounds = 2

// A deficit counts the copies that reachable access points are short of the targets, exempt ones too.
// The early ones weigh more than any number of late ones.
//
// It is why a repair ends. A round that displaces no copy only adds wanted ones, and sheds stand-ins
// that are beyond their targets. So it can't raise the deficit, and there can be only so many of them.
// A round that displaces copies is given out only if it leads to a lower deficit.
type deficit struct{ early, late int64 }

func (d deficit) below(other deficit) bool {
	return cmp.Or(cmp.Compare(d.early, other.early), cmp.Compare(d.late, other.late)) < 0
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

// nextRound gives a repair's next round. If making room would gain nothing, it does what it can without.
func (s *start) nextRound(stage Stage) *Result {
	r := newRepair(s, stage, true)
	before := r.deficit()
	result := r.run()
	displaces := sum(r.freed) > 0
	if !displaces || r.leadsBelow(before) {
		return result
	}
	return newRepair(s, stage, false).run()
}

// leadsBelow reports whether a round that has been run, or one of the next roomRounds, ends below a deficit.
func (r *repair) leadsBelow(before deficit) bool {
	for range roomRounds {
		if r.deficit().below(before) {
			return true
		}
		fleet := r.fleet
		fleet.Active = r.now
		r = newRepair(r.model.start(fleet), r.stage, true)
		r.run()
	}
	return r.deficit().below(before)
}
