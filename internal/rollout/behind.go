package rollout

import "cmp"

const (
	// An access point is behind if it will need over lateness times as long as a placement should take.
	// Chance and viewers account for up to that much.
	lateness = 1.5
	// At most mostBehind of a fleet can be. More than that is the fleet's pace, and no exception to it.
	mostBehind = 0.25
)

// behind counts those still filling that will need far longer than the pending placement should take.
// It gives 0 if they are too many to be exceptions.
func (l *Leader) behind(now float64, p *progress, patience float64) (n int) {
	entry := l.snapshot.State.Pending
	due := entry.Since + lateness*cmp.Or(entry.UsualSeconds, entry.Seconds) + patience
	for _, ap := range p.moving {
		n += count(now+secondsLeft(l.members.all[ap].Report) > due)
	}
	if float64(n) > mostBehind*float64(p.required) {
		return 0
	}
	return n
}
