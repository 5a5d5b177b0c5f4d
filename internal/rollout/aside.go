package rollout

import "errors"

// A cut's repair waits for no planning: its job takes the place of the one that is running. A new plan is the only
// work that is too long to lose, so it is set aside. It goes on beside the repair, and a chain later leads to it.
// journal/repair-first.md has the trials.

// longPlanSeconds is how long a plan may keep a single loss waiting. Setting it aside costs the fleet one more switch.
const longPlanSeconds = 10

// ErrOvertaken means that a cut's repair has taken a job's place. A command's job has changed nothing, and can be asked for again.
var ErrOvertaken = errors.New("a cut's repair took this job's place")

// aside is a new plan that has made way for a repair. Its placement is never committed, since it was made beside
// one that is no longer active. It only says where to go.
type aside struct {
	job      *Job
	finished bool
}

func (a *aside) running() bool { return a.job != nil && !a.finished }

// overtake gives a repair that can't wait for the job that is running, or nil.
func (l *Leader) overtake(now float64) *Job {
	running := l.job
	if running.Superseding() || !l.inEra() || l.census.suspect {
		return nil
	}
	keep := running.plansAnew && !running.commanded
	lossHasWaited := keep && now-running.began >= longPlanSeconds && l.census.lost > 0
	var repair *Job
	switch {
	case l.agenda.cutIsDue(now, running):
		repair = l.jobs.cutJob(now)
	case lossHasWaited && l.agenda.repairDue(now) == ReasonEarly:
		repair = l.jobs.repairJob(now, ReasonEarly)
	default:
		return nil
	}
	running.overtaken = true
	if keep {
		l.aside = aside{job: running}
	}
	return repair
}

// Awaits reports whether a job's result is still of any use. If not, the job may be cut short before it is passed to Finished.
func (l *Leader) Awaits(j *Job) bool { return j == l.job || j == l.aside.job }

// finishAside takes the plan that was set aside, once it has been run.
func (l *Leader) finishAside(j *Job) error {
	l.aside.finished = true
	if j.err != nil {
		l.aside, l.problem = aside{}, j.err
	}
	return j.err
}

// resumeJob gives a round of repair that begins a chain to the plan that was set aside. It gives nil if that
// plan has moved nothing, so that only its basis is to be committed.
func (l *Leader) resumeJob(now float64) *Job {
	planned := l.aside.job
	if planned.layout == nil {
		l.aside, l.next = aside{}, l.keepingActive(&planned.entry)
		return nil
	}
	j := l.jobs.fleetJob(now, ReasonEarly)
	j.displaced, j.displacedEntry, j.resumes = planned.layout, &planned.entry, true
	return j
}
