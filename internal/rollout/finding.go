package rollout

import "velmora.example/roadside.git/internal/plan"

// A Finding says how far the repair of a placement has got. The state keeps the last one, so that
// what operators are told doesn't go back when the leader changes. A new leader still asks the planner itself.
type Finding struct {
	// Stage is the one up to which the placement needs no repair.
	Stage plan.Stage `cbor:"1,keyasint"`
	// ShortCopies are those that it lacks even so. The next two count the part that no disk has room for.
	ShortCopies  int64 `cbor:"2,keyasint,omitempty"`
	NoRoomCopies int64 `cbor:"3,keyasint,omitempty"`
	NoRoomBytes  int64 `cbor:"4,keyasint,omitempty"`
	// These count what only exempt access points could take.
	ExemptCopies int64 `cbor:"5,keyasint,omitempty"`
	ExemptBytes  int64 `cbor:"6,keyasint,omitempty"`
}

// finding gives what a new leader can tell from the active entry, which may be nil.
func (e *Entry) finding() Finding {
	switch {
	case e == nil:
	case e.Found != nil:
		return *e.Found
	case e.endsItsStage():
		return Finding{Stage: stages[e.Reason]}
	}
	return Finding{Stage: noStage}
}

// endsItsStage reports whether it is an urgent repair that leaves nothing to another.
func (e *Entry) endsItsStage() bool { return e.Reason.Urgent() && !e.More && e.GivenUp.Rounds == 0 }

// finding gives this leader's own, or the last leader's while this one is still checking that.
func (a *agenda) finding() Finding {
	if a.checksInherited() {
		return a.inherited
	}
	found := Finding{Stage: a.repaired, ShortCopies: a.short.Copies, NoRoomCopies: a.noRoom.Copies, NoRoomBytes: a.noRoom.Bytes}
	if a.repaired == plan.Bulk {
		found.ExemptCopies, found.ExemptBytes = a.onExempt.Copies, a.onExempt.Bytes
	}
	if len(a.leftAway) > 0 {
		found.Stage = min(found.Stage, plan.Early)
	}
	return found
}

func (a *agenda) checksInherited() bool { return a.inherited.Stage > a.repaired }

// savingFinding gives the state with the agenda's finding, or nil if it has that already.
func (l *Leader) savingFinding() *Snapshot {
	state, entry := *l.snapshot.State, *l.snapshot.State.Active
	found := l.agenda.finding()
	if found == entry.finding() {
		return nil
	}
	entry.Found, state.Active = &found, &entry
	return &Snapshot{State: &state, Active: l.snapshot.Active, Pending: l.snapshot.Pending}
}
