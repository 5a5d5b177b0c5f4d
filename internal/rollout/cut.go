package rollout

import "math"

const (
	// cutShare of the fleet, and at least cutAPs, going within cutSeconds or coming back is an emergency.
	cutShare   = 0.01
	cutAPs     = 3
	cutSeconds = 180
	// emergencySeconds is the least time between two emergencies of one kind. They interrupt other
	// work, which must end even under steady failures, so it doubles each time until that work has.
	emergencySeconds = 600
	// furtherCuts times the size of a cut, in access points that no recent cut has taken, is more than steady
	// failures bring. It need not wait for that time, and it ends a round of urgent repair.
	furtherCuts = 2
)

func (l *Leader) cutSize() int { return max(int(cutShare*float64(l.census.serving)), cutAPs) }

func (a *agenda) emergencyGap() float64 { return math.Ldexp(emergencySeconds, max(a.interrupted-1, 0)) }

// reviewLoss notes a member's loss, so that a step which gives it up does not hide that.
func (l *Leader) reviewLoss(ap int32, usable, required bool) {
	m, pending := &l.members.all[ap], l.snapshot.State.Pending
	justLost := required && m.counted.lost == 0
	lastLeaderKnew := pending != nil && pending.Reason.Urgent() && !l.snapshot.Pending.Requires(ap)
	m.awaitsRepair = !usable && (m.awaitsRepair || justLost && !lastLeaderKnew)
}

// askedToRepair says that an urgent repair is being planned without all that are lost by now.
func (ms *members) askedToRepair() {
	for ap := range ms.all {
		ms.all[ap].awaitsRepair = false
	}
	ms.news.all = true
}

// inCut reports whether an access point went down just now, with copies that are yet to be replaced.
func (l *Leader) inCut(now float64, ap int32) bool {
	m := &l.members.all[ap]
	return m.Health == Down && now-m.downAt < cutSeconds && (m.awaitsRepair || l.snapshot.Active.Requires(ap))
}

// inFurtherCut reports whether a member of a cut is news: no repair has been asked to do without it, and it does not keep coming and going.
func (l *Leader) inFurtherCut(now float64, ap int32) bool {
	m := &l.members.all[ap]
	cutLately := m.cutAt != 0 && now-m.cutAt < l.agenda.emergencyGap()
	return m.awaitsRepair && !cutLately
}

// emergencyMayBegin reports whether the run of changes is over, and no restored placement is waiting.
func (l *Leader) emergencyMayBegin(now float64) bool {
	pending := l.snapshot.State.Pending
	return l.agenda.fleet.over(now) && (pending == nil || pending.Reason != ReasonRestore)
}

// cutIsDue reports whether a cut's first repair is to take the place of whatever is planned or pending.
func (l *Leader) cutIsDue(now float64) bool {
	pending := l.snapshot.State.Pending
	if pending != nil && pending.Reason.Urgent() {
		return false
	}
	planningRepair := l.job != nil && l.job.Reason().Urgent()
	rested := now-l.agenda.cutAt >= l.agenda.emergencyGap()
	first := l.census.cut >= l.cutSize() && rested && !planningRepair
	return (first || l.cutAgain()) && l.emergencyMayBegin(now)
}

func (l *Leader) cutAgain() bool { return l.census.furtherCut >= furtherCuts*l.cutSize() }

func (l *Leader) cutJob(now float64) *Job {
	a := &l.agenda
	a.interrupted += count(l.snapshot.Pending != nil)
	for ap := range int32(len(l.snapshot.Active.Shares)) {
		if l.inCut(now, ap) {
			l.members.all[ap].cutAt = now
		}
	}
	// A cut often comes in waves. A round for the approaches of each would only put the early chunks off.
	if now-a.cutAt < cutSeconds {
		return l.repairJob(now, ReasonEarly)
	}
	a.cutAt = now
	j := l.repairJob(now, ReasonApproaches)
	// A cut starts the grace period afresh, but only once: repeated cuts would put the bulk off for good.
	fresh := j.entry.LostSince == now
	if fresh || !a.putOff {
		j.entry.LostSince, a.putOff = now, !fresh
	}
	return j
}

// repairsCut reports whether a cut's early chunks are still being replaced. That keeps commands waiting for one turn at most.
func (l *Leader) repairsCut(now float64) bool {
	unfinished := l.census.lost > 0 || l.census.out > 0 && l.agenda.repaired < stages[ReasonEarly]
	return unfinished && now-l.agenda.cutAt < repairTurnSeconds
}

// emergency gives a job for a power cut, or for its end. It may replace the pending placement.
func (l *Leader) emergency(now float64) *Job {
	if l.cutIsDue(now) {
		return l.cutJob(now)
	}
	a, pending := &l.agenda, l.snapshot.State.Pending
	repairing := pending != nil && pending.Reason.Repair()
	rested := now-a.returnAt >= a.emergencyGap()
	if !repairing || !rested || !l.emergencyMayBegin(now) || !l.mostReturned() {
		return nil
	}
	a.returnAt = now
	a.interrupted++
	return l.repairJob(now, ReasonSettle)
}

// returned counts the access points that the pending placement does without, and the usable ones among them.
func (l *Leader) returned() (usable, all int) {
	for ap, unconfirmed := range l.snapshot.Pending.Unconfirmed {
		if unconfirmed && !l.members.all[ap].retired {
			all++
			usable += count(l.members.all[ap].Health == Up && l.usable(int32(ap)))
		}
	}
	return usable, all
}

// mostReturned reports whether so many are back that little of a pending repair is still needed.
func (l *Leader) mostReturned() bool {
	usable, all := l.returned()
	return usable >= l.cutSize() && 2*usable > all
}
