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
	// largerCut times the sites that a pending round repairs may take its place.
	largerCut = 10
	// A cut is over once it grows by less than cutTrickle of itself in quietSeconds. A large fleet is never wholly quiet.
	cutTrickle = 0.05
)

// growth follows the size of a cut.
type growth struct {
	size   int
	grewAt float64
}

func (g *growth) follow(now float64, size int) {
	if float64(size) > (1+cutTrickle)*float64(g.size) {
		g.size, g.grewAt = size, now
	}
	g.size = min(g.size, size)
}

func (g *growth) over(now float64) bool { return now-g.grewAt >= quietSeconds }

func (k *knowledge) cutSize() int { return max(int(cutShare*float64(k.census.serving)), cutAPs) }

func (a *agenda) emergencyGap() float64 { return math.Ldexp(emergencySeconds, max(a.interrupted-1, 0)) }

// reviewLoss notes a member's loss, so that a step which gives it up does not hide that.
func (k *knowledge) reviewLoss(ap int32, usable, required bool) {
	m, pending := &k.members.all[ap], k.snapshot.State.Pending
	justLost := required && m.counted.lost == 0
	lastLeaderKnew := pending != nil && pending.Reason.Urgent() && !k.snapshot.Pending.Requires(ap)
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
func (k *knowledge) inCut(now float64, ap int32) bool {
	m := &k.members.all[ap]
	return m.Health == Down && now-m.downAt < cutSeconds && (m.awaitsRepair || k.snapshot.Active.Requires(ap))
}

// inFurtherCut reports whether a member of a cut is news: no repair has been asked to do without it, and it does not keep coming and going.
func (k *knowledge) inFurtherCut(now, emergencyGap float64, ap int32) bool {
	m := &k.members.all[ap]
	cutLately := m.cutAt != 0 && now-m.cutAt < emergencyGap
	return m.awaitsRepair && !cutLately
}

// cutIsDue reports whether a cut's first repair is to take the place of whatever is planned or pending.
func (a *agenda) cutIsDue(now float64, running *Job) bool {
	pending := a.snapshot.State.Pending
	if pending != nil && (pending.Reason.Urgent() && !a.roundYieldsToCut(now) || pending.Reason == ReasonRestore) {
		return false
	}
	planningRepair := running != nil && running.Reason().Urgent()
	rested := now-a.cutAt >= a.emergencyGap()
	first := a.census.cut >= a.cutSize() && rested && !planningRepair
	return (first || a.cutAgain()) && (a.cutGrowth.over(now) || a.fleetChanges.over(now))
}

// roundYieldsToCut reports whether a pending round of urgent repair is for so few sites that its filling is little to lose beside a new cut.
func (a *agenda) roundYieldsToCut(now float64) bool {
	return a.roundYieldsTo > 0 && a.census.cut >= a.roundYieldsTo && now-a.cutAt >= a.emergencyGap() && a.cutAgain()
}

func (k *knowledge) cutAgain() bool { return k.census.furtherCut >= furtherCuts*k.cutSize() }

func (js *jobs) cutJob(now float64) *Job {
	a := js.agenda
	a.interrupted += count(js.snapshot.Pending != nil)
	for ap := range int32(len(js.snapshot.Active.Shares)) {
		if js.inCut(now, ap) {
			js.members.all[ap].cutAt = now
		}
	}
	// A cut often comes in waves. A round for the approaches of each would only put the early chunks off.
	if now-a.cutAt < cutSeconds {
		return js.cutRound(now, ReasonEarly)
	}
	a.cutAt = now
	j := js.cutRound(now, ReasonApproaches)
	// A cut starts the grace period afresh, but only once: repeated cuts would put the bulk off for good.
	fresh := j.entry.LostSince == now
	if fresh || !a.putOff {
		j.entry.LostSince, a.putOff = now, !fresh
	}
	return j
}

// cutRound drops a release's first step if the leader will plan that again by itself. The step has a minute's filling
// to lose, and beginning a chain to it would make the repair take five times as long to plan.
func (js *jobs) cutRound(now float64, reason Reason) *Job {
	j := js.repairJob(now, reason)
	if j.displaced != nil && j.displacedEntry.Unasked && !js.held {
		j.displaced, j.displacedEntry = nil, nil
	}
	return j
}

// repairsCut reports whether a cut's early chunks are still being replaced. That keeps commands waiting for one turn at most.
func (a *agenda) repairsCut(now float64) bool {
	unfinished := a.census.lost > 0 || a.census.out > 0 && a.repaired < stages[ReasonEarly]
	return unfinished && now-a.cutAt < repairTurnSeconds
}

// returned counts the access points that the pending placement does without, and the usable ones among them.
func (st *step) returned() (usable, all int) {
	for ap, unconfirmed := range st.snapshot.Pending.Unconfirmed {
		if unconfirmed && !st.members.all[ap].retired {
			all++
			usable += count(st.members.all[ap].Health == Up && st.usable(int32(ap)))
		}
	}
	return usable, all
}

// mostReturned reports whether so many are back that little of a pending repair is still needed.
func (st *step) mostReturned() bool {
	usable, all := st.returned()
	return usable >= st.cutSize() && 2*usable > all
}
