package rollout

import (
	"slices"

	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/plan"
)

const (
	// roundSeconds is about what it costs to supersede a repair, switch, and plan its remainder.
	roundSeconds = 12
	// A round may end once no more than workingShare of the fleet's idle backhaul is still at work.
	workingShare = 0.45
	// Each round must be shrink times as large as its remainder.
	shrink = 3
	// A round runs for staleSeconds before a change in the fleet may end it. That keeps the cost of
	// ending rounds to about a tenth of the time under steady failures.
	staleSeconds = 10 * roundSeconds
)

// roundOver reports whether a pending repair would end sooner if it were superseded now, and its
// remainder shared out afresh. Viewers make each backhaul's pace a matter of chance, and any access
// point can take a stand-in, so waiting for the unluckiest would leave all the others idle.
func (l *Leader) roundOver(now float64, p *progress) bool {
	entry := l.snapshot.State.Pending
	if !entry.Reason.Repair() || l.census.out == 0 {
		return false
	}
	if now-entry.Since >= staleSeconds && l.roundStale() || now-entry.Since >= patienceSeconds && l.turnedSlow(p) {
		return true
	}
	// A remainder that hardly shrinks is one that only the slow can take.
	if last := l.snapshot.State.Active; last.Reason == entry.Reason && last.GivenUp.Rounds > 0 && shrink*entry.Bytes > last.Bytes {
		return false
	}
	var left, working, idle, slowest float64
	for _, ap := range p.moving {
		if r := l.members.all[ap].Report; r == nil || r.Pending != l.snapshot.Pending.Shares[ap].Digest() {
			if now-entry.Since < roundSeconds {
				return false
			}
		} else {
			left, working, slowest = left+float64(r.PendingMissing), working+float64(r.Idle), max(slowest, secondsLeft(r))
		}
	}
	for ap := range l.members.all {
		if m := &l.members.all[ap]; m.Health == Up {
			idle += float64(m.Report.Idle)
		}
	}
	if shrink*left >= float64(entry.Bytes) || working > workingShare*idle {
		return false
	}
	return max(slowest, now-entry.Since-entry.Seconds) > roundSeconds+2*left/max(idle, 1)
}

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
