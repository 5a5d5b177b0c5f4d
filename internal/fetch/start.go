package fetch

import "slices"

// A view's first chunk has two seconds, and the next ones are due close behind it. With a ladder they wait their turn:
// an access point that is still busy with the first would admit them only in a small rung. journal/quick-start.md has the gains.

// startMargin times its least time must be left for a first chunk in a better rung. One that misses
// leaves the lowest, which loses three times as much as the rung below would have.
const startMargin = 1.15

// isOpening reports a view with a ladder whose first chunk is on its way over the radio.
func (s *shared) isOpening() bool {
	first := s.Clock.First
	return len(s.Ladder) > 1 && s.Clock.Next == first && s.desk.asked.Has(first)
}

// insure asks for the lowest rung of a chunk, if there is room for that beside a better one.
func (r *radio) insure(now float64, better, aim Part) {
	lowest := Part{better.Index, r.Ladder.Lowest()}
	hasRoom := r.Buffer.used+r.Ladder.bytes(better)+r.Ladder.bytes(lowest) <= r.Room
	if lowest != better && hasRoom && r.canRescue(now, lowest, r.wayFor(lowest)) {
		r.askUrgently(now, lowest, aim)
	}
}

// raiseOpening asks for the best rung of the first chunk that can still come, once only the lowest is on its way.
func (r *radio) raiseOpening(now float64) {
	aim, lowest := r.plan.Part(r.Clock.First), r.Ladder.Lowest()
	isBetter := func(g get) bool { return g.Index == aim.Index && g.Rung < lowest && g.way != overCellular }
	if slices.ContainsFunc(r.desk.open, isBetter) {
		return
	}
	for p := aim; p.Rung < lowest; p.Rung++ {
		hasRoom := r.Buffer.used+r.Ladder.bytes(p) <= r.Room
		if hasRoom && r.canRescue(now, p, r.wayFor(p)) {
			r.askUrgently(now, p, aim)
			return
		}
	}
}

// awaitsPlan reports a contact whose first plan is about to be made.
func (r *radio) awaitsPlan(now float64) bool { return r.planned < r.looked || now < r.guideBy }
