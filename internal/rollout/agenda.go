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

// agenda is the leader's memory of what it has done. A new leader begins without one, and at worst
// asks the planner for something that turns out to be done.
type agenda struct {
	catalogue, fleet debounce
	// repaired is the stage up to which the active placement needs no repair, as of repairedAt.
	repaired   plan.Stage
	repairedAt float64
	// inherited is the last leader's finding, until this one has got as far or has found otherwise.
	inherited Finding
	// short is what the last repair left, and noRoom the part of it that the origin could have given.
	short, noRoom plan.Shortfall
	// onExempt is what it left beside those.
	onExempt Excused
	// progress is the last repair's. It bounds the rounds that gain nothing.
	progress plan.Progress
	// excused says that the last repair did not wait for a slow access point, which may have caught up since.
	excused bool
	// gaveUpEarly is the job's flag of that name, for the pending placement.
	gaveUpEarly bool
	// cutAt and returnAt are the times of the last emergencies, and interrupted counts those that
	// have replaced a placement since the last that was neither urgent nor a taking back.
	cutAt, returnAt float64
	interrupted     int
	// putOff says that a cut has made an earlier loss wait for a further grace period.
	putOff bool
	turn   turn
	steps  stepClock
	// idleBasis is a basis for which there was nothing to place.
	idleBasis *Basis
	// waitingSince is the last time at which no change to the catalogue waited for a plan.
	waitingSince float64
	missing      missing
}

func newAgenda(now float64, inherited Finding) agenda {
	never := math.Inf(-1)
	a := agenda{catalogue: debounce{quiet: 1, most: 60}, fleet: debounce{quiet: 4, most: 75}, inherited: inherited}
	a.repaired, a.repairedAt, a.cutAt, a.returnAt = noStage, never, never, never
	a.catalogue.touch(now)
	a.turn.since, a.waitingSince, a.steps.since = now, now, now
	return a
}

var stages = map[Reason]plan.Stage{ReasonSettle: plan.Settle, ReasonApproaches: plan.Approaches, ReasonEarly: plan.Early, ReasonBulk: plan.Bulk}

func (a *agenda) finished(now float64, j *Job) {
	a.missing.add(now, j.foundMissing)
	a.steps.prepared += count(j.entry.StepSeconds > 0 && !j.Superseding())
	if j.entry.Reason == ReasonBulk && j.layout == nil && j.short == j.noRoom {
		a.missing = missing{}
	}
	a.gaveUpEarly = j.gaveUpEarly || a.gaveUpEarly && j.Superseding()
	a.putOff = a.putOff && j.entry.LostSince != 0 && (j.entry.Reason != ReasonBulk || j.layout != nil)
	if j.entry.Reason.Repair() && !j.Superseding() {
		a.excused = len(j.slow) > 0 || slices.Contains(j.stuck, true)
	}
	switch {
	case j.entry.Reason.Repair() && !j.Superseding():
		a.short, a.noRoom, a.onExempt, a.progress = j.short, j.noRoom, j.onExempt, j.progress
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

// choose gives the job to start now, or nil.
func (l *Leader) choose(now float64) *Job {
	if !l.inEra() && now >= l.retryAt {
		return l.restoreJob()
	}
	if !l.inEra() || l.census.suspect || l.census.up == 0 {
		return nil
	}
	if j := l.emergency(now); j != nil {
		return j
	}
	if now < l.retryAt {
		return nil
	}
	if l.purgeIsDue(now) {
		return l.purgeJob(now)
	}
	repair := l.repairDue(now)
	if repair == ReasonEarly && l.lossResumesRepair(now) {
		return l.repairJob(now, repair)
	}
	if repair == ReasonEarly && l.planYields(now) {
		l.agenda.turn.noteYield(l.pendingBytesLeft())
		return l.repairJob(now, repair)
	}
	if l.snapshot.Pending != nil && l.stepIsOutdated(now) {
		return l.dueJob(now)
	}
	if l.snapshot.Pending != nil {
		return l.endStep(now)
	}
	// A share that is too large goes at once, or it would fill the disk and leave no room for the next.
	if l.census.cramped > 0 && !l.continuing() {
		return l.repairJob(now, ReasonSettle)
	}
	// A link also waits out the few seconds before a change in the fleet is repaired, or the repair would wait for the link.
	earlyWanted := repair == ReasonEarly || l.underWay() && l.census.lost+l.census.back > 0
	planGoes := !l.aside.running() && l.planDue(now) && !l.stepWaits(now, repair) && (!earlyWanted || l.plansTurn(now))
	switch {
	case planGoes && l.aside.finished:
		return l.resumeJob(now)
	case planGoes:
		l.agenda.turn.toPlans(now, l.continuing())
		return l.dueJob(now)
	case repair == "", repair == ReasonBulk && l.aside.running():
		return nil
	}
	return l.repairJob(now, repair)
}

// repairDue gives the stage of repair to run now, if any.
func (l *Leader) repairDue(now float64) Reason {
	a, c := &l.agenda, &l.census
	if l.snapshot.Active == nil || c.out+c.back+c.lost == 0 && !c.altered || !a.fleet.over(now) {
		return ""
	}
	rested := now-a.repairedAt >= repairGapSeconds
	changed := c.lost+c.back > 0
	bulkWaits := l.graceLeft(now) > 0 || l.continuing() || l.bulkWaitsForStep(now)
	switch {
	case !bulkWaits && a.repaired == plan.Early && c.lost == 0:
		return ReasonBulk
	case a.repaired < plan.Early && (rested || a.repaired == plan.Approaches), changed && rested:
		return ReasonEarly
	// An early chunk that the origin could not give does not wait for the bulk. Links ask again by themselves.
	case a.repaired == plan.Early && l.snapshot.Pending == nil && !l.continuing() && a.missing.freedSince(a.repairedAt, now):
		return ReasonEarly
	case a.repaired == plan.Bulk && (a.short.Copies > 0 || a.excused || c.out == 0) && now-a.repairedAt >= recheckSeconds:
		return ReasonBulk
	}
	return ""
}

// graceLeft gives the time for which the bulk of a repair has yet to wait. A retired access point is about to
// be switched off, so its copies don't wait for another's power to return.
func (l *Leader) graceLeft(now float64) float64 {
	if l.census.out == l.census.leaving || l.census.draining > 0 {
		return 0
	}
	left := float64(count(l.census.lost > 0)) * l.GraceSeconds
	if since := l.snapshot.State.Active.LostSince; since != 0 {
		left = min(max(since+l.GraceSeconds-now, 0), l.GraceSeconds)
	}
	return max(left, l.awayGraceLeft(now))
}

// planWanted reports whether the active plan is unfinished or out of date.
func (l *Leader) planWanted(now float64) bool {
	switch {
	case l.underWay():
		return true
	case l.held || l.snapshot.State.Active == nil && l.catalogue == 0:
		return false
	}
	return l.outOfDate(now) || l.restWanted(now)
}

// outOfDate reports whether the last plan is too old, or was made for another catalogue or fleet.
func (l *Leader) outOfDate(now float64) bool {
	b := l.basis()
	if b == nil || b.Catalogue != l.catalogue || now-b.At >= l.notices.scheduled(l.ReplanSeconds) || l.notices.areNewsTo(b) {
		return true
	}
	return b.Retired != l.retired || l.census.newcomers+l.census.newlyRetired+l.census.resized > 0
}

// continuing reports whether the next plan is a link of the chain that has begun.
func (l *Leader) continuing() bool {
	return l.snapshot.Active != nil && l.snapshot.Active.Table.InChain()
}

func (l *Leader) planDue(now float64) bool {
	complete := l.census.up == l.census.serving && l.snapshot.Active == nil
	return l.planWanted(now) && (l.continuing() || l.stepIsNext(now) || l.agenda.catalogue.over(now) && (complete || l.agenda.fleet.over(now)))
}

// dueReason says what a plan that no operator has asked for is for.
func (l *Leader) dueReason(now float64) Reason {
	if !l.continuing() && !l.outOfDate(now) && l.restWanted(now) {
		return ReasonRest
	}
	return l.planReason()
}

func (l *Leader) planReason() Reason {
	active := l.snapshot.State.Active
	switch {
	case l.continuing():
		return active.Basis.Reason
	case active != nil && active.Basis.Catalogue != l.catalogue:
		return ReasonRelease
	}
	return ReasonPlan
}
