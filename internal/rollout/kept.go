package rollout

// keptPlan is an active plan whose cut-offs a change of titles may keep.
type keptPlan struct {
	// basis has the time and the fleet that they were made for.
	basis Basis
	// held says that the catalogue is on hold, so a command to plan is its release.
	held bool
}

// keptPlan gives nil unless a new plan is for other titles, or for their rest.
func (js *jobs) keptPlan(reason Reason) *keptPlan {
	basis := js.basis()
	forTitles := reason == ReasonRelease || reason == ReasonRest
	if !forTitles || basis == nil {
		return nil
	}
	return &keptPlan{basis: *basis, held: js.held}
}

// titlesOnly reports whether the job's plan need not follow the traffic. An operator's re-plan always does.
func (j *Job) titlesOnly() bool {
	return j.continuesSteps || j.kept != nil && (!j.commanded || j.kept.held)
}

// keepCutOffs has the plans for new traffic and new access points come all the same.
func (j *Job) keepCutOffs() {
	if j.kept != nil {
		basis, kept := &j.entry.Basis, &j.kept.basis
		basis.At, basis.APs, basis.Absent = kept.At, kept.APs, kept.Absent
	}
}
