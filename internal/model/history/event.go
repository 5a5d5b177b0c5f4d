// Package history is the record that the five promises are judged from: what publishers were told,
// what tablets saw, and what access points and origin nodes did. Package check reads it.
//
// Each process writes a file of its own. A process records an event before anything that follows
// from it leaves the process, so a kill never leaves an effect in the history without its cause.
package history

import (
	"encoding/binary"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// Kind says what happened. Each kind's comment lists the fields of Event that it uses.
type Kind string

// What publishers, operators and auditors of the origin saw.
const (
	// Published: the origin acknowledged a title version. One event for each track.
	// Title, Version, Track, Hashes.
	Published Kind = "published"
	// Attempted: a publisher sent a title version, which may be committed even if no answer comes.
	// The origin records it before it commits. Fields as for Published.
	Attempted Kind = "attempted"
	// Purged: an operator asked for a version's bytes to be deleted. Title, Version (0 for all).
	Purged Kind = "purged"
	// OriginAudited: Chunks of Track were read back from the origin whole. An empty set says that
	// the origin answered that it doesn't know the track. Track, Chunks, Took.
	OriginAudited Kind = "origin-audited"
)

// What package rollout records.
const (
	// Proposed: a placement is about to be committed as pending. Digest, Placement, NewPlan.
	Proposed Kind = "proposed"
	// Activated: an origin node learned of an activation. Number, Digest, and Down from the leader that made it.
	Activated Kind = "activated"
	// Repaired: the leader holds that every chunk is back at its target copy count. Digest, Exempt.
	Repaired Kind = "repaired"
)

// What package holder records. All of them use AP.
const (
	// Booted: the access point started. Stored events for all that is on its disk follow.
	Booted Kind = "booted"
	// Stored: Chunks of Track are verified and synced.
	Stored Kind = "stored"
	// Lost: Chunks of Track were found damaged.
	Lost Kind = "lost"
	// Collected: Chunks of Track are about to be deleted.
	Collected Kind = "collected"
	// Verified: the access point holds all of the share Digest.
	Verified Kind = "verified"
	// Switched: the access point now serves Number.
	Switched Kind = "switched"
)

// What tablets saw. All of them use Tablet. Took is the time since the request was sent, unless
// the comment says otherwise.
const (
	// Began: a playback began on a version. View, Title, Version, Took.
	Began Kind = "began"
	// Addressed: a playback was given its address, or was taken up again there. Digest is the address's. View, Title, Version, Digest.
	Addressed Kind = "addressed"
	// Offered: the tablet accepted an offer of placed copies. AP, Number, Track, Chunks, Took.
	Offered Kind = "offered"
	// Served: the tablet accepted a whole chunk from one access point, before verifying it. Number
	// is zero unless it was a placed copy. AP, Number, Track, Index, Hash, Took, Request.
	Served Kind = "served"
	// Played: the tablet gave a chunk to the player. View, Track, Index, Hash.
	Played Kind = "played"
	// Refused: an access point said no. Took is the time since its last word on the connection.
	// AP, Track, Index, Took, Request.
	Refused Kind = "refused"
	// GaveUp: the tablet stopped waiting for a silent access point. Fields as for Refused.
	GaveUp Kind = "gave-up"
	// FellBack: the tablet asked the origin for a chunk. Took is how long the player had been
	// waiting for it with no request under way, and is usually 0. Track, Index, Took.
	FellBack Kind = "fell-back"
)

// What the harness did to access points' disks, and found there.
const (
	// Damaged: Count stored chunks were damaged on purpose. AP, Count.
	Damaged Kind = "damaged"
	// Audited: Count chunks that the access point's index lists are not whole on its disk. AP, Count.
	Audited Kind = "audited"
)

// Event is one line of a history.
type Event struct {
	// At is in seconds. The Sink sets it.
	At   float64 `json:"at"`
	Kind Kind    `json:"kind"`
	Took float64 `json:"took,omitzero"`

	AP int32 `json:"ap,omitzero"`
	// Tablet is unique to one run of one tablet, and View to one playback on it.
	Tablet uint64 `json:"tablet,omitzero"`
	View   uint64 `json:"view,omitzero"`

	Title   string        `json:"title,omitzero"`
	Version uint64        `json:"version,omitzero"`
	Track   chunk.TrackID `json:"track,omitzero"`
	Index   int32         `json:"index,omitzero"`
	Chunks  chunk.Set     `json:"chunks,omitzero"`
	Count   int           `json:"count,omitzero"`
	Hash    Hash          `json:"hash,omitzero"`
	Hashes  []Hash        `json:"hashes,omitzero"`
	Request Request       `json:"request,omitzero"`

	Number placement.Number `json:"number,omitzero"`
	Digest Hash             `json:"digest,omitzero"`
	// Exempt lists the access points that a repair did not wait for.
	Exempt []int32 `json:"exempt,omitzero"`
	// Down lists those that were known to be down when the leader decided on an activation.
	Down []int32 `json:"down,omitzero"`
	// NewPlan says that a placement is the first of its plan, so that it carries no earlier steps on.
	NewPlan bool `json:"new_plan,omitzero"`
	// Concludes names the pending placement of the same number that a proposed one is cut down from, to be activated on its answers.
	Concludes Hash `json:"concludes,omitzero"`
	// Placement is written in its own encoding.
	Placement *placement.Placement `json:"-"`
}

// Request is the course of one request for a chunk, in seconds from its sending.
type Request struct {
	// Admitted is 0 if it never was.
	Admitted float64 `json:"admitted,omitzero"`
	Deadline float64 `json:"deadline"`
	Ended    float64 `json:"ended"`
	// Reason is that of a refusal.
	Reason string `json:"reason,omitzero"`
}

// Hash is the first 64 bits of a SHA-256 hash: enough to tell accidents apart.
type Hash uint64

// Short cuts a SHA-256 hash down to a Hash.
func Short(sum [32]byte) Hash { return Hash(binary.BigEndian.Uint64(sum[:])) }

// Sink takes events and gives them their time. It must not keep an event's slices, which the caller
// may reuse. A nil Sink records nothing.
type Sink func(Event)

// Record passes e to the sink, if there is one.
func (s Sink) Record(e Event) {
	if s != nil {
		s(e)
	}
}
