package rollout

// choose gives the job to start now, or nil.
func (l *Leader) choose(now float64) *Job {
	if !l.inEra() && now >= l.retryAt {
		return l.jobs.restoreJob()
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
		return l.jobs.purgeJob(now)
	}
	if l.restoring() {
		return l.supersede(now)
	}
	repair := l.agenda.repairDue(now)
	if repair == ReasonEarly && l.agenda.lossResumesRepair(now) {
		return l.jobs.repairJob(now, repair)
	}
	if repair == ReasonEarly && l.step.planYields(now) {
		l.agenda.turn.noteYield(l.step.pendingBytesLeft())
		return l.jobs.repairJob(now, repair)
	}
	if repair != ReasonEarly && l.detailsAreDue(now) {
		return l.jobs.detailsJob()
	}
	if l.snapshot.Pending != nil && l.aside.job == nil && l.agenda.stepIsOutdated(now) {
		return l.jobs.dueJob(now)
	}
	if l.snapshot.Pending != nil {
		return l.supersede(now)
	}
	// A share that is too large goes at once, or it would fill the disk and leave no room for the next.
	if l.census.cramped > 0 && !l.snapshot.continuing() {
		return l.jobs.repairJob(now, ReasonSettle)
	}
	// A link also waits out the few seconds before a change in the fleet is repaired, or the repair would wait for the link.
	earlyWanted := repair == ReasonEarly || l.snapshot.underWay() && l.agenda.earlyIsComing(now)
	planGoes := !l.aside.running() && l.agenda.planDue(now) && !l.agenda.stepWaits(now, repair) && (!earlyWanted || l.agenda.plansTurn(now))
	switch {
	case planGoes && l.aside.finished:
		return l.resumeJob(now)
	case planGoes:
		l.agenda.turn.toPlans(now, l.snapshot.continuing())
		return l.jobs.dueJob(now)
	case repair == "", repair == ReasonBulk && l.aside.running():
		return nil
	}
	return l.jobs.repairJob(now, repair)
}

// emergency gives a job for a power cut, or for its end. It may replace the pending placement.
func (l *Leader) emergency(now float64) *Job {
	if l.agenda.cutIsDue(now, nil) {
		return l.jobs.cutJob(now)
	}
	a, pending := &l.agenda, l.snapshot.State.Pending
	repairing := pending != nil && pending.Reason.Repair()
	rested := now-a.returnAt >= a.emergencyGap()
	if !repairing || !rested || !a.fleetChanges.over(now) || !l.step.mostReturned() {
		return nil
	}
	a.returnAt = now
	a.interrupted++
	return l.jobs.repairJob(now, ReasonSettle)
}

// supersede gives a job that replaces the pending placement, if its step is over.
func (l *Leader) supersede(now float64) *Job {
	last := l.step.end(now)
	if last == nil {
		return nil
	}
	j := l.jobs.supersedeJob(now, last)
	if l.step.mayConclude() {
		l.step.conclude(j)
	}
	return j
}
