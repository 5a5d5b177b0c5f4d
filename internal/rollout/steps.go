package rollout

import "math"

// A change of titles, and its rest, go out in steps. The access points fill all of it ahead, the most valuable copies
// first, and each step activates what they have by its end. So the leader only keeps the time. journal/steps.md has the trials.
const (
	// shortStepSeconds is for a step that has nothing to wait for: the first, which makes room, and one that was filled ahead.
	shortStepSeconds = 60
	// The second has secondStepSeconds, and each further one stepGrowth times as long, up to restSeconds. Copies are worth less
	// and less, while each step costs every access point two tables.
	secondStepSeconds, stepGrowth = 600, 1.25
	// A step that was displaced is prepared again for the last displacedPart of its time, in which it fetches what filling ahead has missed.
	displacedPart = 0.25
)

// stepClock is the leader's memory since the last step became active.
type stepClock struct {
	since float64
	// prepared counts the times that the next step has been pending.
	prepared int
	// hadBulk says that the bulk of a repair has had a round.
	hadBulk bool
}

// stepLength gives the time for a release's step that follows so many others.
func stepLength(earlier int) float64 {
	if earlier == 0 {
		return shortStepSeconds
	}
	return min(secondStepSeconds*math.Pow(stepGrowth, float64(earlier-1)), restSeconds)
}

// stepsUntil counts a release's steps, given those so far and the seconds that it needs after them.
func stepsUntil(steps int, seconds float64) int {
	for ; seconds > 0; steps++ {
		seconds -= stepLength(steps)
	}
	return steps
}

// titlesChanged reports whether the catalogue needs another plan than an entry's.
func (k *knowledge) titlesChanged(e *Entry) bool { return !k.held && e.Basis.Catalogue != k.catalogue }

// stepIsNext reports whether the next plan is a further step of the active one.
func (a *agenda) stepIsNext(now float64) bool {
	if a.snapshot.stepping() {
		return !a.titlesChanged(a.snapshot.State.Active)
	}
	return a.snapshot.Active != nil && a.snapshot.Active.rises && !a.held && !a.outOfDate(now)
}

// stepEnds gives the time at which the next step is to be filled.
func (a *agenda) stepEnds() float64 {
	active, since := a.snapshot.State.Active, a.steps.since
	if !a.snapshot.stepping() {
		return since + restSeconds
	}
	ends := since + stepLength(active.Link)
	if active.Deadline != nil && active.Deadline.FilledBy < ends+2*shortStepSeconds {
		return active.Deadline.FilledBy
	}
	return ends
}

// stepWaits reports whether the next step leaves the time before its end to repair. Nothing is lost by that, since it is
// filled ahead. Each time that a repair has displaced it, it asks for less of that time, so it is planned only a few times.
func (a *agenda) stepWaits(now float64, repair Reason) bool {
	if !a.stepIsNext(now) {
		return false
	}
	clock, ends := &a.steps, a.stepEnds()
	lead := (ends - clock.since) * math.Pow(displacedPart, float64(clock.prepared))
	if repair != "" {
		lead = 0
	}
	return now < ends-max(lead, shortStepSeconds)
}

// bulkWaitsForStep reports whether the bulk of a repair is to wait. It gets a round between two steps if it is for a cut,
// or once the release's time is over. It gets none for mere gaps, which the next step asks for. Each step raises the
// targets, so one round for each would never meet them: until they have been met once, a cut gets as many as it needs.
func (a *agenda) bulkWaitsForStep(now float64) bool {
	isCut := a.census.out >= a.cutSize()
	if !a.stepIsNext(now) || isCut && !a.bulkHasEnded {
		return false
	}
	getsRound := isCut || a.census.out > 0 && !a.snapshot.stepping()
	return a.steps.hadBulk || !getsRound
}

// roundEnds gives the deadline of a round of repair between two steps.
func (a *agenda) roundEnds() float64 {
	round, ends := a.snapshot.State.Pending, a.stepEnds()-shortStepSeconds
	if round.Reason == ReasonBulk && a.census.out < a.cutSize() {
		ends = min(ends, round.Since+secondStepSeconds)
	}
	return max(ends, round.Since+shortStepSeconds)
}

// stepIsOutdated reports whether to replace a pending step, which may have an hour to go, with the first of another catalogue.
// One of the rest also makes way for the plan for a crowd or a closure.
func (a *agenda) stepIsOutdated(now float64) bool {
	e := a.snapshot.State.Pending
	farToGo := e.GivenUp.Rounds == 0 && now < e.Since+e.StepSeconds-shortStepSeconds
	keepsEventWaiting := e.Reason == ReasonRest && !a.held && a.notices.areNewsTo(&e.Basis)
	return farToGo && (a.titlesChanged(e) && a.titleChanges.over(now) || keepsEventWaiting)
}

// dueJob gives the job for a plan that no operator has asked for.
func (js *jobs) dueJob(now float64) *Job {
	if !js.agenda.stepIsNext(now) {
		return js.planJob(now, js.agenda.dueReason(now))
	}
	var j *Job
	if js.snapshot.stepping() {
		j = js.fleetJob(now, js.basis().Reason)
	} else {
		j = js.fleetJob(now, ReasonRest)
		j.entry.Link, j.entry.Basis.Reason = 0, ReasonRest
		j.setDeadline(restSeconds)
	}
	js.notePlannedFleet(j)
	j.continuesSteps, j.lacking, j.entry.Deferred = true, js.lacking(), 0
	j.stepSeconds = max(js.agenda.stepEnds()-now, shortStepSeconds)
	return j
}

// describeStep completes the entry of a step. If there is more to come, the fleet needs so many later seconds for the part that is in time.
func (j *Job) describeStep(more bool, later float64) {
	j.entry.StepSeconds, j.entry.MoreSteps = j.change().StepSeconds, more && j.entry.Reason != ReasonRest
	j.entry.Unasked = j.entry.Reason == ReasonRelease && !j.commanded
	if j.entry.MoreSteps {
		j.entry.Links = stepsUntil(j.entry.Link, min(max(later, 1), j.secondsToFill()-j.entry.StepSeconds))
	}
}

// closeSteps makes all that follows a step the release's rest, if it becomes active with no time for another.
func (e *Entry) closeSteps(now float64) {
	if !e.MoreSteps || e.StepSeconds == 0 {
		return
	}
	closing := e.Deadline.At - e.Deadline.FilledBy
	if now > e.Deadline.FilledBy-closing {
		e.MoreSteps, e.Links, e.NewTitles = false, e.Link, nil
		e.Deferred, e.Later = max(e.Deferred+e.Later, 1), 0
	}
}

// lackingOfSteps gives what access points have yet to fill of the steps that the job goes on with, or nil.
func (j *Job) lackingOfSteps() map[int]int64 {
	if !j.continuesSteps {
		return nil
	}
	return j.lacking
}
