package rollout

import (
	"cmp"
	"math"
	"slices"
)

// Each pending placement is a step, be it a plan, a link of a chain or a round of repair. A step has
// a deadline, and is then superseded by what has been verified. journal/step-deadline.md has the trials.

const (
	// lateness is how many times its expected time a step may keep other work waiting. Chance and viewers
	// account for up to that much.
	lateness = 1.5
	// handfulShare of a fleet is so few that the reserve can stand in for all that they lack.
	handfulShare = 0.05
	// roundSeconds is about what it costs to supersede a placement, switch, and plan the remainder.
	roundSeconds = 12
	// staleSeconds is how long a step runs before a change in the fleet may end it. That keeps the cost of
	// ending steps to about a tenth of the time under steady failures.
	staleSeconds = 10 * roundSeconds
	// longestRoundSeconds is how long a round of repair may keep what it has filled from being offered. The slowest
	// backhaul that is not stuck brings several chunks in that time, so each such round gains some.
	longestRoundSeconds = 1800
	// patienceSeconds lets the orders go out, and three reports of progress come back.
	patienceSeconds = 3 * progressSeconds
	// linkPatienceSeconds is enough in mid-chain, since the next link asks again for what is let off.
	linkPatienceSeconds = 5
)

// pace says how long a step waits for its last access points. The fleet has done its part once only
// the late share of it still fills. Those then get patience, and margin times as long again while any can finish in that.
type pace struct{ late, margin, patience float64 }

var (
	// Any access point can take a stand-in, so waiting for the unluckiest would leave the others idle.
	roundPace = pace{late: 0.55, margin: 0, patience: roundSeconds}
	// Nobody else can fill an access point's planned share, so most of the late are given time to finish.
	planPace = pace{late: 0.25, margin: 0.25, patience: patienceSeconds}
	linkPace = pace{late: planPace.late, margin: planPace.margin, patience: linkPatienceSeconds}
)

// step follows the pending placement's rollout, and says when that is over.
type step struct {
	*knowledge
	agenda *agenda

	began float64
	// firstBegan is when it began, or when the first of the placements did that it carries on without some purged tracks.
	firstBegan float64
	// fleetDoneAt is when the fleet had done its part, or 0 until then.
	fleetDoneAt float64
	poll        poll
	conclusion  conclusion
}

// standsIn reports whether the pending placement replaces lost copies.
func (st *step) standsIn() bool {
	return st.snapshot.State.Pending.Reason.Repair() && st.census.out > 0
}

func (st *step) pace() pace {
	entry := st.snapshot.State.Pending
	switch {
	case st.standsIn():
		return roundPace
	case !entry.Reason.Repair() && entry.Link < entry.Links:
		return linkPace
	}
	return planPace
}

// mostIn reports whether two thirds of the pending placement's bytes are in.
func (st *step) mostIn(p *progress) bool {
	return 3*st.bytesLeft(p.moving) < st.snapshot.State.Pending.Bytes
}

// noteFleetDone keeps the time since which few access points still fill, and most bytes are in. Without
// the second, a step whose work is all on a few would be cut short again and again.
func (st *step) noteFleetDone(now float64, p *progress) {
	switch {
	case p.late() > st.pace().late || !st.mostIn(p):
		st.fleetDoneAt = 0
	case st.fleetDoneAt == 0:
		st.fleetDoneAt = now
	}
}

// stepDeadline gives the time at which the pending placement is to be superseded, as far as is known yet.
func (st *step) stepDeadline(now float64, p *progress) float64 {
	if entry := st.snapshot.State.Pending; entry.GivenUp.Rounds > 0 || entry.isSearch() {
		// A superseding placement asks nothing new, so its access points have only to answer afresh.
		return st.began + progressSeconds
	}
	// Commands and repair wait for a restored placement, and repair brings whatever it is let off.
	if st.restoring() {
		return st.snapshot.State.Pending.Since + patienceSeconds
	}
	// Replacing the round would throw away the copies that it has brought, and ending it keeps them.
	if st.snapshot.State.Pending.Reason.Urgent() && st.cutAgain() {
		return now
	}
	return min(st.pacedDeadline(now, p), st.neededAt(now, p), st.staleAt(p), st.roundLimit(), st.releaseDeadline())
}

// roundLimit gives the deadline that a round of repair has whatever its access points do.
func (st *step) roundLimit() float64 {
	entry := st.snapshot.State.Pending
	if !entry.Reason.Repair() {
		return math.Inf(1)
	}
	return entry.Since + longestRoundSeconds
}

// pacedDeadline follows the fleet's own pace, so it never cuts a step short that is slow for everybody.
func (st *step) pacedDeadline(now float64, p *progress) float64 {
	done, pace := st.fleetDoneAt, st.pace()
	if done == 0 {
		return math.Inf(1)
	}
	end := done + pace.margin*(done-st.snapshot.State.Pending.Since)
	canMakeIt := func(ap int32) bool { return now+secondsLeft(st.members.all[ap].Report) < end }
	if slices.ContainsFunc(p.moving, canMakeIt) {
		return end + pace.patience
	}
	return done + pace.patience
}

// neededAt gives the deadline of a step that keeps titles or a repair waiting for a minority of the fleet.
func (st *step) neededAt(now float64, p *progress) float64 {
	workWaits := st.census.lost > 0 || st.agenda.planWanted(now)
	if !workWaits || !p.lateAreFew() {
		return math.Inf(1)
	}
	entry := st.snapshot.State.Pending
	soonest := entry.Since + patienceSeconds
	if st.pace() == linkPace {
		soonest = entry.Since + linkPatienceSeconds
	}
	// The expected time says nothing if it is that of a handful with all the work, such as new disks.
	handful := p.late() <= handfulShare || len(p.moving) == 1
	expected := cmp.Or(entry.UsualSeconds, entry.Seconds)
	// A step of a chunk or two is all on a handful too. Cut short, it would have brought nothing.
	brief := expected <= soonest-entry.Since
	if handful && !st.mostIn(p) && !brief {
		return soonest
	}
	return soonest + lateness*expected
}

// staleAt gives the deadline of a round of repair that was planned for a fleet which has since changed.
func (st *step) staleAt(p *progress) float64 {
	since := st.snapshot.State.Pending.Since
	switch {
	case st.standsIn() && st.turnedSlow(p):
		return since + patienceSeconds
	case st.standsIn() && st.fleetChanged():
		return since + staleSeconds
	}
	return math.Inf(1)
}

// fleetChanged reports whether the fleet has changed under a pending repair: many access points are back,
// or another has been lost, whose early chunks are not to wait for the bulk.
func (st *step) fleetChanged() bool {
	if back, _ := st.returned(); back >= st.cutSize() {
		return true
	}
	if st.snapshot.State.Pending.Reason != ReasonBulk {
		return false
	}
	for i, holds := range st.snapshot.Pending.holds {
		if ap := int32(i); holds && st.snapshot.Pending.Requires(ap) && (st.absent(ap) || st.leaving(ap)) {
			return true
		}
	}
	return false
}

// turnedSlow reports whether only slow access points are still filling, and the pending repair was
// planned without knowing that of one. A link is measured only while it is in use.
func (st *step) turnedSlow(p *progress) bool {
	slow, known := st.slowAPs(), st.snapshot.State.Pending.Slow
	return allListed(p.moving, slow) && !allListed(p.moving, known)
}

// allListed reports whether every access point is in a list that is in rising order.
func allListed(aps, list []int32) bool {
	return !slices.ContainsFunc(aps, func(ap int32) bool { return !listed(list, ap) })
}

// begin takes the entry that was pending until now, if any.
func (st *step) begin(now float64, last *Entry) {
	first, entry := now, st.snapshot.State.Pending
	onlyPurged := last != nil && entry != nil && entry.Since == last.Since && entry.GivenUp.Rounds == last.GivenUp.Rounds
	if onlyPurged {
		first = st.firstBegan
	}
	*st = step{knowledge: st.knowledge, agenda: st.agenda, began: now, firstBegan: first}
}
