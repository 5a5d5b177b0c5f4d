package rollout

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/plan"
)

const (
	// repairGapSeconds is the least time between other repairs. Each costs the fleet a switch.
	repairGapSeconds = 20
	// recheckSeconds is how often a shortfall, or a share that was let off, is tried again.
	recheckSeconds = 300
	// quietSeconds without a change in the fleet end a run of changes.
	quietSeconds = 4
	// noStage is before the first stage of a repair.
	noStage plan.Stage = -1
)

// debounce waits for a run of changes to end.
type debounce struct {
	quiet, most float64
	first, last float64
	running     bool
}

func (d *debounce) touch(now float64) {
	if !d.running || now-d.last >= d.quiet {
		d.first = now
	}
	d.last, d.running = now, true
}

func (d *debounce) over(now float64) bool {
	return !d.running || now-d.last >= d.quiet || now-d.first >= d.most || now < d.last
}

// agenda says which plan and which repair are due, from its memory of what the leader has done. A new leader
// begins without that, and at worst asks the planner for something that turns out to be done.
type agenda struct {
	*knowledge
	titleChanges, fleetChanges debounce
	cutGrowth                  growth
	// repaired is the stage up to which the active placement needs no repair, as of repairedAt.
	repaired   plan.Stage
	repairedAt float64
	// inherited is the last leader's finding, until this one has got as far or has found otherwise.
	inherited Finding
	// short is what the last repair left, and noRoom the part of it that the origin could have given.
	short, noRoom plan.Shortfall
	// onExempt is what it left beside those.
	onExempt Excused
	// leftAway lists the access points whose later chunks it left for their announced return.
	leftAway []int32
	// excused says that the last repair did not wait for a slow access point, which may have caught up since.
	excused bool
	// roundYieldsTo is the size of cut that may replace the last round of repair, or 0 if another leader planned that.
	roundYieldsTo int
	// gaveUpEarly is the job's flag of that name, for the pending placement.
	gaveUpEarly bool
	// cutAt and returnAt are the times of the last emergencies, and interrupted counts those that
	// have replaced a placement since the last that was neither urgent nor a taking back.
	cutAt, returnAt float64
	interrupted     int
	// bulkHasEnded says that this leader has seen the bulk of a repair to its end since the last cut.
	bulkHasEnded bool
	// putOff says that a cut has made an earlier loss wait for a further grace period.
	putOff bool
	turn   turn
	steps  stepClock
	// waitingSince is the last time at which no change to the catalogue waited for a plan.
	waitingSince float64
	missing      missing
	// breatherEnds is as long after the last plan from measured traffic as that took. No plan is too old before then.
	breatherEnds float64
}

func newAgenda(now float64, inherited Finding) agenda {
	never := math.Inf(-1)
	a := agenda{titleChanges: debounce{quiet: 1, most: 60}, fleetChanges: debounce{quiet: quietSeconds, most: 75}, inherited: inherited}
	a.repaired, a.repairedAt, a.cutAt, a.returnAt = noStage, never, never, never
	a.titleChanges.touch(now)
	a.turn.since, a.waitingSince, a.steps.since = now, now, now
	return a
}

var stages = map[Reason]plan.Stage{ReasonSettle: plan.Settle, ReasonApproaches: plan.Approaches, ReasonEarly: plan.Early, ReasonBulk: plan.Bulk}

func (a *agenda) finished(now float64, j *Job) {
	a.missing.add(now, j.foundMissing)
	if j.entry.Basis.At == j.began {
		a.breatherEnds = now + (now - j.began)
	}
	if j.examines != 0 && j.layout == nil {
		a.republished.examined = j.examines
	}
	a.steps.prepared += count(j.entry.StepSeconds > 0 && !j.Superseding())
	if j.repairsAll() && j.layout == nil && j.short == j.noRoom {
		a.missing = missing{}
	}
	a.bulkHasEnded = a.bulkHasEnded && j.entry.Reason != ReasonApproaches || j.entry.Reason == ReasonBulk && j.layout == nil
	a.gaveUpEarly = j.gaveUpEarly || a.gaveUpEarly && j.Superseding()
	a.putOff = a.putOff && j.entry.LostSince != 0 && (j.entry.Reason != ReasonBulk || j.layout != nil)
	if j.entry.Reason.Repair() && !j.Superseding() {
		a.excused = len(j.slow) > 0 || slices.Contains(j.stuck, true)
	}
	switch {
	case j.entry.Reason.Repair() && !j.Superseding():
		a.short, a.noRoom, a.onExempt, a.leftAway = j.short, j.noRoom, j.onExempt, j.awaited
		if j.layout == nil {
			a.repaired, a.repairedAt = stages[j.entry.Reason], now
		}
	case j.layout == nil && j.active == nil:
		a.idleBasis = &j.entry.Basis
	}
	foundWork := j.entry.Reason.Repair() && j.layout != nil
	if foundWork || !a.checksInherited() {
		a.inherited.Stage = noStage
	}
}

// activated takes the new active entry, and whether it does without an access point that the last one required.
func (a *agenda) activated(now float64, e *Entry, lostMore bool) {
	a.repaired, a.inherited.Stage = noStage, noStage
	if !e.Reason.Urgent() && e.Reason != ReasonSettle {
		a.interrupted = 0
	}
	if !e.Reason.Repair() {
		a.turn.planActivated()
		a.steps = stepClock{since: now}
	}
	a.steps.hadBulk = a.steps.hadBulk || e.Reason == ReasonBulk
	switch {
	case e.endsItsStage():
		a.repaired = stages[e.Reason]
	// The bulk counts as done only once the planner finds nothing left, which also gives the shortfall.
	case e.Reason == ReasonBulk && 2*e.GivenUp.Bytes <= e.Bytes && e.LostSince != 0 && !lostMore && !a.gaveUpEarly:
		a.repaired = plan.Early
	// In mid-release, a pause would let the next placement go before the repair of this one's early chunks.
	case e.GivenUp.Rounds > 0 && !e.Reason.Urgent() && (e.Reason.Repair() || e.Link >= e.Links && e.StepSeconds == 0):
		a.repairedAt = now // Give the stragglers a moment before they are asked again.
	}
}

// followFleet takes a census, and notes what its changes make due.
func (a *agenda) followFleet(now float64) {
	was, is := a.census, &a.census
	recovered := a.takeCensus(now, a.emergencyGap())
	a.cutGrowth.follow(now, is.cut)
	a.members.cutUnderWay = is.cut >= a.cutSize()
	if is.lost > was.lost || is.back > was.back || is.newcomers > was.newcomers {
		a.fleetChanges.touch(now)
	}
	// A newcomer may have room for what had none, or for a chunk that all others hold.
	if is.newcomers > was.newcomers {
		a.repaired = min(a.repaired, plan.Early)
	}
	// Only the end of the bulk takes its share from one that is retired while it is unconfirmed.
	if is.leaving > was.leaving {
		a.repaired = min(a.repaired, plan.Early)
	}
	// One that has overstayed its absence is awaited no longer.
	if a.repaired == plan.Bulk && len(a.leftAway) > 0 && !allListed(a.leftAway, a.awaited(now)) {
		a.repaired = plan.Early
	}
	// One that fills again may have room too, and early chunks may be among those.
	if recovered && is.lost == 0 {
		a.repaired = noStage
	}
	if !is.altered && is.out == 0 && a.snapshot.Pending == nil {
		a.missing = missing{}
	}
}

// repairDue gives the stage of repair to run now, if any.
func (a *agenda) repairDue(now float64) Reason {
	c := &a.census
	if a.snapshot.Active == nil || c.out+c.back+c.lost == 0 && !c.altered || !a.fleetChanges.over(now) {
		return ""
	}
	rested := now-a.repairedAt >= repairGapSeconds
	changed := c.lost+c.back > 0
	bulkWaits := a.lossGraceLeft(now) > 0 || a.snapshot.continuing() || a.bulkWaitsForStep(now)
	switch {
	case !bulkWaits && a.repaired == plan.Early && c.lost == 0:
		return ReasonBulk
	case a.repaired < plan.Early && (rested || a.repaired == plan.Approaches), changed && rested:
		return ReasonEarly
	// An early chunk that the origin could not give does not wait for the bulk. Links ask again by themselves.
	case a.repaired == plan.Early && a.snapshot.Pending == nil && !a.snapshot.continuing() && a.missing.freedSince(a.repairedAt, now):
		return ReasonEarly
	case a.repaired == plan.Bulk && (a.short.Copies > 0 || len(a.leftAway) > 0 || a.excused || c.out == 0) && now-a.repairedAt >= recheckSeconds:
		return ReasonBulk
	}
	return ""
}

// hasGrace reports whether the bulk of a repair waits at all. A retired access point is about to be
// switched off, so its copies don't wait for another's power to return.
func (a *agenda) hasGrace() bool { return a.census.out != a.census.leaving && a.census.draining == 0 }

// graceLeft gives the time for which any part of the bulk of a repair has yet to wait.
func (a *agenda) graceLeft(now float64) float64 {
	left := a.lossGraceLeft(now)
	for ap := range a.notices.absences {
		left = max(left, a.awayGraceLeft(now, ap))
	}
	return left
}

// lossGraceLeft gives the time for which all of it has.
func (a *agenda) lossGraceLeft(now float64) float64 {
	if !a.hasGrace() {
		return 0
	}
	left := float64(count(a.census.lost > 0)) * a.GraceSeconds
	if since := a.snapshot.State.Active.LostSince; since != 0 {
		left = min(max(since+a.GraceSeconds-now, 0), a.GraceSeconds)
	}
	return left
}

// planWanted reports whether the active plan is unfinished or out of date.
func (a *agenda) planWanted(now float64) bool {
	switch {
	case a.snapshot.underWay():
		return true
	case a.held || a.snapshot.State.Active == nil && a.catalogue == 0:
		return false
	}
	return a.outOfDate(now) || a.restWanted(now)
}

// outOfDate reports whether the last plan is too old, or was made for another catalogue or fleet.
func (a *agenda) outOfDate(now float64) bool {
	b := a.basis()
	if b == nil || b.Catalogue != a.catalogue || a.isTooOld(now, b) || a.notices.areNewsTo(b) {
		return true
	}
	losesRoom := b.Retired != a.retired || a.census.newlyRetired+a.census.shrunk > 0
	gainsRoom := a.census.newcomers+a.census.grown > 0
	return losesRoom || gainsRoom && (a.snapshot.State.Active == nil || !a.notices.holdPlans())
}

func (a *agenda) isTooOld(now float64, b *Basis) bool {
	return now-b.At >= a.notices.scheduled(a.ReplanSeconds) && now >= a.breatherEnds
}

func (a *agenda) planDue(now float64) bool {
	complete := a.census.up == a.census.serving && a.snapshot.Active == nil
	return a.planWanted(now) && (a.snapshot.continuing() || a.stepIsNext(now) || a.titleChanges.over(now) && (complete || a.fleetChanges.over(now)))
}

// dueReason says what a plan that no operator has asked for is for.
func (a *agenda) dueReason(now float64) Reason {
	if !a.snapshot.continuing() && !a.outOfDate(now) && a.restWanted(now) {
		return ReasonRest
	}
	return a.planReason()
}

func (a *agenda) planReason() Reason {
	active := a.snapshot.State.Active
	switch {
	case a.snapshot.continuing():
		return active.Basis.Reason
	case active != nil && active.Basis.Catalogue != a.catalogue:
		return ReasonRelease
	}
	return ReasonPlan
}
