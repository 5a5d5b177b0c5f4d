// Package rollout is the origin's control logic: it watches the access points, decides which plan
// to ask for next, and takes each placement from prepared to active. It has no I/O and no clock.
//
// Every origin node runs a Desk, which looks after the access points that are connected to it. The
// elected node also runs a Leader. They share only the committed State, and Summary and Ack
// messages. Each message is a state, so it may be lost, late or repeated.
//
// Times are seconds on a steady clock of the node's own, which is never set. The caller converts a State's to
// the wall clock as it saves them, and back as it loads them, with Shifted. No promise depends on the clocks.
package rollout

import (
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

const (
	format = 1
	// keptEarlier is how many earlier plans a rollback can go back to.
	keptEarlier = 5
	// noCatalogue is the Basis.Catalogue of a plan that has lost titles on its way. It is out of date
	// even if the catalogue becomes what it was.
	noCatalogue = math.MaxUint64
)

// State is all that a new leader needs to carry on. It is one small value in etcd. The zero State
// is that of a new cluster. A State never changes once it has been given out.
type State struct {
	Seq duty.Seq `cbor:"1,keyasint"`
	// Last is the highest number given to a placement.
	Last    placement.Number `cbor:"2,keyasint"`
	Active  *Entry           `cbor:"3,keyasint"`
	Pending *Entry           `cbor:"4,keyasint"`
	// Earlier lists the plans that were active before, newest first.
	Earlier []Entry `cbor:"5,keyasint"`
}

// Reason says why a placement was made.
type Reason string

// The reasons for a placement.
const (
	ReasonPlan       Reason = "plan"    // the first, or on schedule, on command or for a changed fleet
	ReasonRelease    Reason = "release" // the catalogue changed
	ReasonRest       Reason = "rest"    // a step of what a deadline has put off
	ReasonRollback   Reason = "rollback"
	ReasonRestore    Reason = "restore" // the restored placement again, in the new era
	ReasonPurge      Reason = "purge"   // the active placement again, without the purged tracks
	ReasonDetails    Reason = "details" // the active placement again, with the new IDs of titles that have kept their bytes
	ReasonSettle     Reason = "take back"
	ReasonApproaches Reason = "repair approaches"
	ReasonEarly      Reason = "repair early"
	ReasonBulk       Reason = "repair bulk"
)

// Urgent reports whether such a placement's fill goes before staging on the backhaul.
func (r Reason) Urgent() bool { return r == ReasonApproaches || r == ReasonEarly }

// Repair reports whether such a placement keeps the target copy counts of the one before it.
func (r Reason) Repair() bool {
	return r.Urgent() || r == ReasonBulk || r == ReasonSettle || r == ReasonPurge || r == ReasonDetails
}

// Entry describes a stored placement.
type Entry struct {
	// Record is signed only once the placement is activated.
	Record placement.Record `cbor:"1,keyasint"`
	Reason Reason           `cbor:"2,keyasint"`
	// Since is when it became active, or when it or the placement that it supersedes became pending.
	Since float64 `cbor:"3,keyasint"`
	// From is the state in which it became pending. Only reports from then on show readiness: before, an
	// access point may have been told to collect the same share, or its disk may since have been wiped.
	From duty.Seq `cbor:"4,keyasint"`
	// Bytes is what the access points had to fill for it, and Later what the rest of its chain needs.
	Bytes int64 `cbor:"5,keyasint"`
	Later int64 `cbor:"6,keyasint"`
	// Link is its place, from 1, in a chain of about Links placements.
	Link  int `cbor:"7,keyasint"`
	Links int `cbor:"8,keyasint"`
	// More says that a repair leaves a part of its stage to another placement.
	More    bool    `cbor:"9,keyasint"`
	GivenUp GivenUp `cbor:"10,keyasint"`
	Basis   Basis   `cbor:"11,keyasint"`
	// LostSince is when the grace period of its unconfirmed access points began, or 0 if none runs.
	LostSince float64 `cbor:"12,keyasint"`
	// ShareBytes is the size of a mean share, estimated from a sample.
	ShareBytes int64 `cbor:"13,keyasint"`
	// Seconds is how long its most burdened access point was expected to take.
	Seconds float64 `cbor:"14,keyasint"`
	// UsualSeconds is the same, had no access point less idle backhaul than is usual.
	UsualSeconds float64 `cbor:"21,keyasint,omitempty"`
	// Slow lists, in rising order, the access points whose backhaul was slow when it was planned.
	Slow []int32 `cbor:"22,keyasint,omitempty"`
	// Pressed lists, in rising order, the access points that fill it as urgently as an urgent repair.
	// Between steps they fill ahead in that way too. Otherwise it is dropped on activation.
	Pressed []int32 `cbor:"20,keyasint,omitempty"`
	// Deadline is that of the last plan that was not a repair, if it had one. To keep it, that plan
	// left about Deferred bytes to later idle hours.
	Deadline *Deadline `cbor:"30,keyasint,omitempty"`
	Deferred int64     `cbor:"31,keyasint,omitempty"`
	// Disks has the sizes that the last plan that was not a repair was made for. An earlier plan leaves
	// them out if they are those of the next.
	Disks Disks `cbor:"40,keyasint,omitempty"`
	// NewTitles lists in mid-release, in rising order, the table's titles that were not placed when it began.
	NewTitles []uint64 `cbor:"41,keyasint,omitempty"`
	// StepSeconds is the time that it has if it is a step, and else 0.
	StepSeconds float64 `cbor:"42,keyasint,omitempty"`
	// MoreSteps says that further steps are to follow before the deadline.
	MoreSteps bool `cbor:"43,keyasint,omitempty"`
	// Unasked says that it is a release's step which no operator's command was answered with.
	Unasked bool `cbor:"44,keyasint,omitempty"`
	// Searched says that the disks have been searched for it, or by it, for copies that a restored origin knows nothing of.
	Searched bool `cbor:"45,keyasint,omitempty"`
	// Searches counts those times.
	Searches int `cbor:"47,keyasint,omitempty"`
	// SingleSwitch says that its plan is to move all titles in one placement, also once a repair has made a chain of it.
	SingleSwitch bool `cbor:"46,keyasint,omitempty"`
	// Progress is that of the last round of repair. It bounds the rounds that gain nothing.
	Progress plan.Progress `cbor:"51,keyasint,omitzero"`
	// Found is what the last repair that had nothing to add found, while it was active.
	Found *Finding `cbor:"50,keyasint,omitempty"`
}

// Deadline says when a plan's last placement is to be active, and when its filling is to end for that.
type Deadline struct {
	At       float64 `cbor:"1,keyasint"`
	FilledBy float64 `cbor:"2,keyasint"`
	// Commanded says that an operator has set it.
	Commanded bool `cbor:"3,keyasint,omitempty"`
}

// Urgent reports whether an access point's fill goes before staging on its backhaul.
func (e *Entry) Urgent(ap int32) bool { return listed(e.Pressed, ap) || e.Reason.Urgent() }

// GivenUp sums up what superseding dropped so that a rollout could end.
type GivenUp struct {
	_ struct{} `cbor:",toarray"`
	// Rounds counts the superseding placements.
	Rounds int
	APs    int
	Bytes  int64
}

// Basis is what the last plan that was not a repair was made for.
type Basis struct {
	_         struct{} `cbor:",toarray"`
	Reason    Reason
	At        float64
	Catalogue uint64
	// APs and Retired count the access points of the time, and Absent lists those that were down or retired.
	APs, Retired int
	Absent       []int32
}

// Encode gives the stored form.
func (s *State) Encode() []byte {
	b, _ := cbor.Marshal(s) // these types always encode
	return append([]byte{format}, b...)
}

// DecodeState reads what Encode wrote. No bytes give the zero State.
func DecodeState(b []byte) (*State, error) {
	s := new(State)
	if len(b) == 0 {
		return s, nil
	}
	if b[0] != format {
		return nil, fmt.Errorf("the rollout state has format %d, and this build reads only format %d", b[0], format)
	}
	if err := cbor.Unmarshal(b[1:], s); err != nil {
		return nil, fmt.Errorf("damaged rollout state: %w", err)
	}
	return s, nil
}

// Blobs lists the stored placements that the state refers to. Any other may be deleted, unless a
// Job may have just stored it.
func (s *State) Blobs() (digests []placement.Digest) {
	for _, e := range []*Entry{s.Active, s.Pending} {
		if e != nil {
			digests = append(digests, e.Record.Placement)
		}
	}
	for i := range s.Earlier {
		digests = append(digests, s.Earlier[i].Record.Placement)
	}
	return digests
}
