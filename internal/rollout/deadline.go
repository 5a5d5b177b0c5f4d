package rollout

import "math"

const (
	// A plan is to be filled closingSeconds before its deadline, or closingPart of its time if that is
	// less. That allows for superseding a round of repair, and then two links.
	closingSeconds = 300
	closingPart    = 0.25
	// A link may take linkSlack times its part of the time that is left. The first has nothing filled
	// ahead, and so needs more than its part. With more, a slow fleet's last link would bear all the loss.
	linkSlack = 1.25
	// restSeconds is the time of each step of what a deadline has put off. If that is a chain, a release or a
	// command may have to wait that long. Shorter steps spend more of it on their ends.
	restSeconds = 3600
)

// noteCatalogue keeps the time since which a change to the catalogue has waited for a plan.
func (a *agenda) noteCatalogue(now float64) {
	basis := a.basis()
	if pending := a.snapshot.State.Pending; pending != nil {
		basis = &pending.Basis
	}
	if a.held || basis == nil || basis.Catalogue == a.catalogue {
		a.waitingSince = now
	}
}

// timeFor gives the seconds that a new plan has. Up to half of a release's may have gone in waiting for other work.
func (a *agenda) timeFor(now float64, reason Reason) float64 {
	if reason == ReasonRest {
		return restSeconds
	}
	waited := min(max(now-a.waitingSince, 0), a.DeadlineSeconds/2)
	return a.DeadlineSeconds - waited
}

// setDeadline gives a new plan so many seconds. The first has no deadline, since nothing is served until it is active.
func (j *Job) setDeadline(seconds float64) {
	if j.active != nil {
		at := j.began + seconds
		j.entry.Deadline = &Deadline{At: at, FilledBy: at - min(closingSeconds, closingPart*seconds)}
	}
}

func (j *Job) setCommandedDeadline(seconds float64) {
	j.setDeadline(seconds)
	if j.entry.Deadline != nil {
		j.entry.Deadline.Commanded = true
	}
}

// commandedDeadline gives that of the steps under way, if an operator has set it and it has time left. A plan that takes their place keeps it.
func (k *knowledge) commandedDeadline(now float64) *Deadline {
	var deadline *Deadline
	if pending := k.snapshot.State.Pending; pending != nil && pending.StepSeconds > 0 {
		deadline = pending.Deadline
	} else if k.snapshot.stepping() {
		deadline = k.snapshot.State.Active.Deadline
	}
	if deadline == nil || !deadline.Commanded || now >= deadline.FilledBy {
		return nil
	}
	return deadline
}

// secondsToFill gives the time that a job's plan has left, or zero if it has no deadline.
func (j *Job) secondsToFill() float64 {
	if j.entry.Deadline == nil {
		return 0
	}
	return max(j.entry.Deadline.FilledBy-j.began, 1)
}

// lacking gives the bytes that access points have yet to fill for the end of the active chain or steps, where their reports say.
func (k *knowledge) lacking() map[int]int64 {
	lacking, since := map[int]int64{}, k.snapshot.State.Active.From
	for ap := range k.members.all {
		r := k.members.all[ap].Report
		if r != nil && !r.Seq.Less(since) && (r.AheadMissing > 0 || !r.Behind) {
			lacking[ap] = max(r.AheadMissing, 0)
		}
	}
	return lacking
}

// closing reports whether the active chain's time for filling is over. Its links then go before any repair of early chunks.
func (a *agenda) closing(now float64) bool {
	if !a.snapshot.underWay() {
		return false
	}
	deadline := a.snapshot.State.Active.Deadline
	return deadline != nil && now >= deadline.FilledBy
}

// releaseDeadline gives the time by which the pending plan or link has had its part of the time to its plan's
// deadline, or at which a round of repair would keep a chain from closing.
func (st *step) releaseDeadline() float64 {
	e := st.snapshot.State.Pending
	holdsChainUp := e.Reason == ReasonEarly && st.snapshot.Pending.Table.InChain()
	switch {
	case e.Reason.Repair() && st.agenda.stepIsNext(e.Since):
		return st.agenda.roundEnds()
	case e.Deadline == nil || e.Reason.Repair() && !holdsChainUp:
		return math.Inf(1)
	case holdsChainUp:
		return max(e.Deadline.FilledBy, e.Since+linkPatienceSeconds)
	case e.StepSeconds > 0:
		return e.Since + e.StepSeconds + linkPatienceSeconds
	}
	part := min(linkSlack*float64(e.Bytes+1)/float64(e.Bytes+e.Later+1), 1)
	left := e.Deadline.FilledBy - e.Since
	// Orders and reports need a moment, however few the bytes.
	least := min(max(left, linkPatienceSeconds), patienceSeconds)
	return e.Since + max(part*left, least)
}

// restWanted reports whether to go on with what a deadline has put off. If that takes a new plan, it waits for
// power to return, since a plan counts on no access point that is down.
func (a *agenda) restWanted(now float64) bool {
	active := a.snapshot.Active
	return active != nil && (active.rises || a.snapshot.State.Active.Deferred > 0 && a.graceLeft(now) == 0)
}
