package rollout

import "math"

const (
	// planTurnSeconds is how long a plan, or a run of short links, goes on before a repair of early chunks
	// takes over. A link whose copies were all filled ahead must be able to end in that time.
	planTurnSeconds = staleSeconds
	// repairTurnSeconds is how long rounds of such a repair may keep a plan waiting. Under steady failures
	// they never end. A chain is filled ahead meanwhile, so it loses little.
	repairTurnSeconds = 300
	// A loss in the last moments of a repair's turn is acted on up to unnoticedSeconds after its end: the
	// silence, the wait for further losses, and the planning of a link.
	unnoticedSeconds = 20
)

// turn shares the one pending placement between plans and repairs, so that neither starves the other.
type turn struct {
	// repairs says whose turn began at since.
	repairs bool
	since   float64
	// repairsSince is when the last turn of repairs began, if the plans' turn followed one.
	repairsSince float64
	// leastLeft is the fewest bytes that the next link has lacked on yielding, or 0 before it first does.
	// setbacks counts the times that it has yielded without getting any further.
	leastLeft int64
	setbacks  int
}

func (t *turn) toRepairs(now float64) {
	if !t.repairs {
		t.repairs, t.since = true, now
	}
}

func (t *turn) toPlans(now float64, continuing bool) {
	if t.repairs {
		t.repairsSince = t.since
	}
	if t.repairs || !continuing {
		t.repairs, t.since = false, now
	}
}

// resume goes back to the last turn of repairs, if that has only just ended and has time left. It reports whether it did.
func (t *turn) resume(now float64) bool {
	if t.repairs || now-t.since >= unnoticedSeconds || now-t.repairsSince >= repairTurnSeconds {
		return false
	}
	t.repairs, t.since = true, t.repairsSince
	return true
}

// noteYield ends the turn of a pending plan that lacks so many bytes.
func (t *turn) noteYield(left int64) {
	t.repairs = false
	if t.leastLeft == 0 || left < t.leastLeft {
		t.leastLeft = max(left, 1)
	} else {
		t.setbacks++
	}
}

// planActivated also ends a turn in which repair found nothing to do, and left the plan pending.
func (t *turn) planActivated() { *t = turn{since: t.since} }

// earlyIsComing reports whether a repair of early chunks will be due once the fleet is quiet.
func (a *agenda) earlyIsComing(now float64) bool {
	unfinished := a.snapshot.State.Active.Reason.Urgent() && a.repaired < stages[ReasonEarly]
	return a.census.lost+a.census.back > 0 || unfinished && !a.fleetChanges.over(now)
}

// plansTurn reports whether a plan that is due goes before a repair of early chunks that is due too.
func (a *agenda) plansTurn(now float64) bool {
	active := a.snapshot.State.Active
	switch {
	case a.closing(now):
		return true
	case active.Reason == ReasonApproaches:
		return false
	case active.Reason.Repair():
		// After a round that brought nothing, another would only keep the plan waiting.
		gained := active.GivenUp.Rounds == 0 || active.GivenUp.Bytes < active.Bytes
		unfinished := a.repaired < stages[ReasonEarly] && active.Reason == ReasonEarly && gained
		furtherLoss := a.snapshot.continuing() && a.census.lost > 0
		return !unfinished && !furtherLoss || now-a.turn.since >= repairTurnSeconds
	case a.census.lost+a.census.out > 0:
		return false
	}
	// Only copies that were let off are missing, and the next link asks for those too.
	return !a.snapshot.continuing() || now-a.turn.since < planTurnSeconds
}

// lossResumesRepair reports whether a loss has just become known that would have kept a link from beginning.
func (a *agenda) lossResumesRepair(now float64) bool {
	entry := a.snapshot.State.Pending
	if entry == nil || entry.Reason.Repair() || entry.GivenUp.Rounds > 0 || !a.snapshot.continuing() || a.closing(now) {
		return false
	}
	return a.census.lost > 0 && a.turn.resume(now)
}

// planYields reports whether a pending plan is to make way for a repair of early chunks. Its copies stay,
// as filled ahead. Its time doubles whenever it has got no further, so it ends whatever keeps failing.
func (st *step) planYields(now float64) bool {
	entry := st.snapshot.State.Pending
	if entry == nil || entry.Reason.Repair() || entry.Reason == ReasonRestore {
		return false
	}
	ending := st.poll.askedAt != 0 || entry.GivenUp.Rounds > 0 || now >= st.releaseDeadline()
	short := st.census.lost > 0 || st.agenda.repaired < stages[ReasonEarly]
	return short && !ending && now-entry.Since >= math.Ldexp(planTurnSeconds, st.agenda.turn.setbacks)
}

// pendingBytesLeft gives what the access points that are up have yet to fill for the pending placement.
func (st *step) pendingBytesLeft() (left int64) {
	for ap := range st.members.all {
		if m := &st.members.all[ap]; m.Health == Up {
			left += min(m.Report.PendingMissing, largestClaim)
		}
	}
	return left
}
