package rollout

import (
	"slices"

	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/plan"
)

const (
	// roundSeconds is about what it costs to supersede a repair, switch, and plan its remainder.
	roundSeconds = 12
	// A round runs for staleSeconds before a change in the fleet may end it. That keeps the cost of
	// ending rounds to about a tenth of the time under steady failures.
	staleSeconds = 10 * roundSeconds
)

// roundStale reports whether the fleet has changed under a pending repair: many access points are back,
// or another has been lost, whose early chunks are not to wait for the bulk.
func (l *Leader) roundStale() bool {
	if back, _ := l.returned(); back >= l.cutSize() {
		return true
	}
	if l.snapshot.State.Pending.Reason != ReasonBulk {
		return false
	}
	for i, holds := range l.snapshot.Pending.holds {
		if ap := int32(i); holds && l.snapshot.Pending.Requires(ap) && (l.absent(ap) || l.leaving(ap)) {
			return true
		}
	}
	return false
}

// turnedSlow reports whether only slow access points are still filling, and the pending repair was
// planned without knowing that of one. A link is measured only while it is in use.
func (l *Leader) turnedSlow(p *progress) bool {
	slow, known := l.slowAPs(), l.snapshot.State.Pending.Slow
	return allListed(p.moving, slow) && !allListed(p.moving, known)
}

// allListed reports whether every access point is in a list that is in rising order.
func allListed(aps, list []int32) bool {
	return !slices.ContainsFunc(aps, func(ap int32) bool {
		_, found := slices.BinarySearch(list, ap)
		return !found
	})
}

// slowAPs lists, in rising order, the usable access points whose backhaul is slow.
func (l *Leader) slowAPs() []int32 {
	rates := make([]int64, l.registered)
	for ap := range rates {
		if m := &l.members.all[ap]; m.Report != nil && l.usable(int32(ap)) {
			rates[ap] = m.Report.Rate
		}
	}
	return plan.Slow(rates)
}

// describeForRepair tells a job whom it is not to wait for, and who can take no singles.
func (l *Leader) describeForRepair(j *Job) {
	for ap := range l.registered {
		m := &l.members.all[ap]
		j.plain = append(j.plain, m.Report == nil || m.Report.ShareVersion < placement.ShareVersion)
		j.stuck = append(j.stuck, m.stalled())
		j.behind = append(j.behind, m.Report != nil && m.Report.Behind)
	}
	j.slow = l.slowAPs()
}
