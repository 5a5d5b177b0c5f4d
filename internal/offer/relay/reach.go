package relay

import "velmora.example/roadside.git/internal/model/neighbour"

// A ReachTrial weighs the verdicts on whether a site can be dialled. A witness may have met a fault of its own, and all
// witnesses may be down, so bad news must be repeated. The zero value has had none.
type ReachTrial struct {
	last    neighbour.Reach
	repeats int
}

// Holds takes a verdict, and reports whether it is to replace what is known.
func (t *ReachTrial) Holds(known, verdict neighbour.Reach) bool {
	if verdict != t.last {
		*t = ReachTrial{last: verdict}
	}
	t.repeats++
	switch {
	case verdict == neighbour.Untested:
		return false
	case verdict == neighbour.Alone && known == neighbour.Dialled:
		return t.repeats >= 6
	case verdict == neighbour.Alone, verdict == neighbour.CallsBack && known == neighbour.Dialled:
		return t.repeats >= 2
	}
	return true
}

// JustBegun reports whether the last verdict differed from the one before.
func (t *ReachTrial) JustBegun() bool { return t.repeats == 1 }
