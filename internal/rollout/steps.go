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

// stepping reports whether the active placement is a release's step, and more are to come before its deadline.
func (l *Leader) stepping() bool {
	return l.snapshot.Active != nil && l.snapshot.State.Active.MoreSteps && !l.continuing()
}

// underWay reports whether a plan has begun to go out, and goes on whatever is held back.
func (l *Leader) underWay() bool { return l.continuing() || l.stepping() }

// titlesChanged reports whether the catalogue needs another plan than an entry's.
func (l *Leader) titlesChanged(e *Entry) bool { return !l.held && e.Basis.Catalogue != l.catalogue }

// stepIsNext reports whether the next plan is a further step of the active one.
func (l *Leader) stepIsNext(now float64) bool {
	if l.stepping() {
		return !l.titlesChanged(l.snapshot.State.Active)
	}
	return l.snapshot.Active != nil && l.snapshot.Active.rises && !l.held && !l.outOfDate(now)
}

// stepEnds gives the time at which the next step is to be filled.
func (l *Leader) stepEnds() float64 {
	active, since := l.snapshot.State.Active, l.agenda.steps.since
	if !l.stepping() {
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
func (l *Leader) stepWaits(now float64, repair Reason) bool {
	if !l.stepIsNext(now) {
		return false
	}
	clock, ends := &l.agenda.steps, l.stepEnds()
	lead := (ends - clock.since) * math.Pow(displacedPart, float64(clock.prepared))
	if repair != "" {
		lead = 0
	}
	return now < ends-max(lead, shortStepSeconds)
}

// bulkWaitsForStep reports whether the bulk of a repair is to wait. It gets a round between two steps if it is for a cut,
// or once the release's time is over. It gets none for mere gaps, which the next step asks for.
func (l *Leader) bulkWaitsForStep(now float64) bool {
	getsRound := l.census.out >= l.cutSize() || l.census.out > 0 && !l.stepping()
	return l.stepIsNext(now) && (l.agenda.steps.hadBulk || !getsRound)
}

// roundEnds gives the deadline of a round of repair between two steps.
func (l *Leader) roundEnds() float64 {
	round, ends := l.snapshot.State.Pending, l.stepEnds()-shortStepSeconds
	if round.Reason == ReasonBulk && l.census.out < l.cutSize() {
		ends = min(ends, round.Since+secondStepSeconds)
	}
	return max(ends, round.Since+shortStepSeconds)
}

// stepIsOutdated reports whether to replace a pending step, which may have an hour to go, with the first of another catalogue.
func (l *Leader) stepIsOutdated(now float64) bool {
	e := l.snapshot.State.Pending
	farToGo := e.GivenUp.Rounds == 0 && now < e.Since+e.StepSeconds-shortStepSeconds
	return farToGo && l.titlesChanged(e) && l.agenda.catalogue.over(now) && l.aside.job == nil
}

// dueJob gives the job for a plan that no operator has asked for.
func (l *Leader) dueJob(now float64) *Job {
	if !l.stepIsNext(now) {
		return l.planJob(now, l.dueReason(now))
	}
	var j *Job
	if l.stepping() {
		j = l.fleetJob(now, l.basis().Reason)
	} else {
		j = l.fleetJob(now, ReasonRest)
		j.entry.Link, j.entry.Basis.Reason = 0, ReasonRest
		j.setDeadline(restSeconds)
	}
	j.continuesSteps, j.lacking, j.entry.Deferred = true, l.lacking(), 0
	j.stepSeconds = max(l.stepEnds()-now, shortStepSeconds)
	return j
}

// describeStep completes the entry of a step. If there is more to come, the fleet needs so many later seconds for the part that is in time.
func (j *Job) describeStep(more bool, later float64) {
	j.entry.StepSeconds, j.entry.MoreSteps = j.change().StepSeconds, more && j.entry.Reason != ReasonRest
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
