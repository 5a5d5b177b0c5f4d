package rollout

// A placement names its access points before they answer, so one failure in each round would defeat every superseding
// placement. After two, the leader therefore tries to conclude the pending one: it leaves out those that have not answered,
// and activates that at once, under the same number. All others have answered for it, and so lately that none can be declared
// down before it is stored. journal/bugs/steady-failures-put-activation-off.md has the options.

// roundsBeforeConcluding superseding placements are tried first, since every node has loaded those by their activation.
const roundsBeforeConcluding = 2

// conclusion is the one attempt that each pending placement gets. If it fails, that is superseded as usual.
type conclusion struct {
	tried bool
	// made is its job, from when that has finished until the next Step.
	made *Job
}

// mayConclude leaves out a restore that may have to search the disks again.
func (st *step) mayConclude() bool {
	entry := st.snapshot.State.Pending
	isTime := entry.GivenUp.Rounds >= roundsBeforeConcluding
	return isTime && !st.conclusion.tried && (entry.Searches >= mostSearches || len(st.unknownDisks()) == 0)
}

// conclude turns a superseding job into that attempt.
func (st *step) conclude(j *Job) {
	st.conclusion.tried = true
	j.concludes, j.entry.Record.Number = true, j.again.Number
}

// isComplete reports whether the pending placement needs nothing more of the access points.
func (st *step) isComplete() bool {
	return st.allReady() && !st.searchIsDue() && !st.snapshot.searches()
}

// toActivate gives the pending placement or its conclusion, if every access point that it requires has verified its share. Otherwise it gives nil.
func (st *step) toActivate() (*Layout, *Entry) {
	made := st.conclusion.made
	st.conclusion.made = nil
	switch {
	case st.isComplete():
		return st.snapshot.Pending, st.snapshot.State.Pending
	case made != nil && st.allHold(made.layout):
		return made.layout, &made.entry
	}
	return nil, nil
}

// allHold reports whether the answers for the pending placement cover its conclusion. That adds only last copies,
// from the active share, so one that keeps any must also have said that it has all of that.
func (k *knowledge) allHold(concluded *Layout) bool {
	for i, share := range concluded.Shares {
		ap := int32(i)
		if !concluded.Requires(ap) {
			continue
		}
		if !k.ready(ap) {
			return false
		}
		report := k.members.all[ap].Report
		keepsMore := share.Digest() != k.snapshot.Pending.Shares[ap].Digest()
		if keepsMore && (report.Active != k.snapshot.Active.Share(ap).Digest() || report.ActiveMissing != 0) {
			return false
		}
	}
	return true
}
