package rollout

// answerSeconds is how long an access point has to take an order and answer it: two heartbeats and a save.
const answerSeconds = 5

// poll asks the access points that are not ready what they have verified.
type poll struct {
	// askedAt is 0 until they are asked.
	askedAt float64
	asked   []int32
	// silent of those have yet to answer, and answeredAt is when that last changed.
	silent     int
	answeredAt float64
}

// endStep gives a job that replaces the pending placement, once nobody is left to wait for or its deadline has come.
func (l *Leader) endStep(now float64) *Job {
	p := l.progress(now)
	if l.planAtFault(&p) {
		return l.planAgain(now)
	}
	// Nothing is served before the first placement, so it is no use with most of the fleet missing.
	if l.snapshot.Active == nil && len(p.down)*2 > p.required {
		return nil
	}
	l.noteFleetDone(now, &p)
	handingOut := now-l.members.takenAt < answerSeconds
	over := len(p.moving) == 0 || l.step.poll.askedAt != 0 || !handingOut && now >= l.stepDeadline(now, &p)
	if !over || l.anyInDoubt(now, &p) {
		return nil
	}
	if l.step.poll.askedAt == 0 && l.snapshot.State.Pending.GivenUp.Rounds == 0 {
		l.ask(now)
	}
	if l.answersDue(now) {
		return nil
	}
	l.noteStalls(now, &p)
	return l.supersedeJob(now)
}

// planAtFault reports whether so many are stuck that the cause is the plan or the origin, and a new plan may help.
func (l *Leader) planAtFault(p *progress) bool {
	entry, active := l.snapshot.State.Pending, l.snapshot.Active
	// After a restore the disks may be full of a placement that the origin has forgotten, and only a switch frees them.
	if active == nil || active.Number.Era < l.Era || entry.GivenUp.Rounds > 0 {
		return false
	}
	// A repair that is planned again keeps its titles, and nobody can fill one that has been purged.
	if entry.Reason.Repair() && l.basis().Catalogue != l.catalogue {
		return false
	}
	// A disk that lost a part of its share was taken for empty, and needs a switch too.
	intact := 0
	for _, ap := range p.stuck {
		r := l.members.all[ap].Report
		intact += count(r == nil || !wiped(r))
	}
	return intact*2 > p.required
}

// planAgain gives a job that plans the pending placement afresh.
func (l *Leader) planAgain(now float64) *Job {
	l.step.began = now
	if reason := l.snapshot.State.Pending.Reason; reason.Repair() {
		return l.repairJob(now, reason)
	}
	return l.planJob(now, l.dueReason(now))
}

func (l *Leader) ask(now float64) {
	poll := &l.step.poll
	poll.askedAt = now
	for i := range l.snapshot.Pending.Shares {
		if ap := int32(i); !l.ready(ap) && l.members.all[ap].Health == Up && !l.absent(ap) {
			poll.asked = append(poll.asked, ap)
		}
	}
}

// answersDue reports whether those that were asked may yet say what they have verified. A round of a
// repair asks thousands, so they have longer while answers keep coming.
func (l *Leader) answersDue(now float64) bool {
	s, silent := &l.step.poll, 0
	for _, ap := range s.asked {
		m := &l.members.all[ap]
		silent += count(m.Health == Up && !l.ready(ap) && len(m.Report.Verified) == 0)
	}
	if silent != s.silent {
		s.silent, s.answeredAt = silent, now
	}
	return silent > 0 && now-s.answeredAt < answerSeconds && now-s.askedAt < patienceSeconds
}
