package rollout

// keptPlan is an active plan that is recent enough for a change of titles to keep its cut-offs.
type keptPlan struct {
	// at is when it last followed the traffic.
	at float64
	// held says that the catalogue is on hold, so a command to plan is its release.
	held bool
}

// keptPlan gives nil unless a new plan is for other titles, or for their rest, and no scheduled one is due.
func (l *Leader) keptPlan(now float64, reason Reason) *keptPlan {
	basis := l.basis()
	forTitles := reason == ReasonRelease || reason == ReasonRest
	if !forTitles || basis == nil || now-basis.At >= l.ReplanSeconds {
		return nil
	}
	return &keptPlan{at: basis.At, held: l.held}
}

// titlesOnly reports whether the job's plan need not follow the traffic. An operator's re-plan always does.
func (j *Job) titlesOnly() bool { return j.kept != nil && (!j.commanded || j.kept.held) }
