// Package duty has what the origin's leader and an access point say to each other: orders and reports.
package duty

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// HeartbeatSeconds is the longest that an access point may go without sending its Report.
const HeartbeatSeconds = 2

// MostFills at a time are enough to hide round trips and one slow peer.
const MostFills = 3

// Seq orders the states that leaders have committed, and so the orders made from them.
type Seq struct {
	_     struct{} `cbor:",toarray"`
	Era   uint32
	Count uint64
}

// Less reports whether s is older than t.
func (s Seq) Less(t Seq) bool {
	return cmp.Or(cmp.Compare(s.Era, t.Era), cmp.Compare(s.Count, t.Count)) < 0
}

// Order is all that the origin wants of one access point. It is a state, not a command: one that is
// lost is sent again, and one that is late or repeated changes nothing.
type Order struct {
	Seq Seq `cbor:"1,keyasint"`
	// Record is the signed record of the active placement, and zero before the first.
	Record placement.Record `cbor:"2,keyasint"`
	// Active is offered. Pending is filled, and reported once whole. Ahead is what a later placement
	// will ask for, and is filled when there is room and nothing else to do.
	Active  Part `cbor:"3,keyasint"`
	Pending Part `cbor:"4,keyasint"`
	Ahead   Part `cbor:"5,keyasint"`
	// PendingPlacement is the digest that the pending placement's record will hold.
	PendingPlacement placement.Digest `cbor:"6,keyasint,omitzero"`
	// Urgent says that Pending is urgent repair.
	Urgent bool `cbor:"7,keyasint,omitzero"`
	// Ask asks a straggler for Report.Verified.
	Ask bool `cbor:"8,keyasint,omitzero"`
	// Pressed says that Ahead is to be filled like urgent repair, since viewers would leave it no backhaul.
	Pressed bool `cbor:"9,keyasint,omitzero"`
	// Search comes with Ask after a restore, and asks for Report.Found.
	Search Search `cbor:"20,keyasint,omitempty"`
	// Losses is for an access point of aa21c153. Unless it is nil, it replaces those that it has been told.
	Losses *Losses `cbor:"70,keyasint,omitempty"`
	// Lost is the word on the origin's losses. It may change under the same Seq.
	Lost LostPage `cbor:"71,keyasint,omitzero"`
}

// Part is one share in an order. The zero Part is none.
type Part struct {
	Digest placement.Digest `cbor:"1,keyasint,omitzero"`
	// Share is the encoded share. It and Feeds are left out if the access point has reported it.
	Share []byte `cbor:"2,keyasint,omitempty"`
	// Feeds has an entry for each lane of the share's Reach.
	Feeds []Feeds `cbor:"3,keyasint,omitempty"`
	// Patch stands in place of both, for an access point that TakesPatches.
	Patch *Patch `cbor:"4,keyasint,omitempty"`
}

// Feeds names the peers that hold, or will hold, all that an access point needs of one lane.
type Feeds struct {
	_ struct{} `cbor:",toarray"`
	// From lists them in the order in which they are tried. Origin fills the unused places.
	From [3]int32
	// Depth is the number of copies by which a new chunk gets here, at best, after the origin's.
	Depth uint8
}

// Peers gives the feeds that are peers.
func (f *Feeds) Peers() []int32 {
	if end := slices.Index(f.From[:], Origin); end >= 0 {
		return f.From[:end]
	}
	return f.From[:]
}

// Origin stands in place of a peer's index for the origin.
const Origin int32 = -1

// Report is all that an access point says of itself. Like an Order, it is a state. It describes
// only what is synced to the disk.
type Report struct {
	// Incarnation changes when the disk is found empty.
	Incarnation uint64 `cbor:"1,keyasint"`
	// Seq is that of the last order, and Serving the number that its offers carry.
	Seq     Seq              `cbor:"2,keyasint"`
	Serving placement.Number `cbor:"3,keyasint"`
	// Active, Pending and Ahead are the digests of the shares that it has been given.
	Active  placement.Digest `cbor:"4,keyasint,omitzero"`
	Pending placement.Digest `cbor:"5,keyasint,omitzero"`
	Ahead   placement.Digest `cbor:"6,keyasint,omitzero"`
	// ActiveMissing and PendingMissing are the bytes of those shares that are not yet verified.
	ActiveMissing  int64 `cbor:"7,keyasint,omitzero"`
	PendingMissing int64 `cbor:"8,keyasint,omitzero"`
	// Filled counts the bytes filled since it started.
	Filled int64 `cbor:"9,keyasint,omitzero"`
	// Capacity is the room on its disk for placed and incoming copies.
	Capacity int64 `cbor:"10,keyasint"`
	// Idle is the backhaul that viewers leave for filling, in bytes a second.
	Idle int64 `cbor:"11,keyasint"`
	// Verified is the encoded part of Pending that it holds, once the order has asked for that.
	Verified []byte `cbor:"12,keyasint,omitempty"`
	// Found comes with Verified, and answers the order's Search. An earlier release finds nothing.
	Found []byte `cbor:"60,keyasint,omitempty"`
	// Rate is the whole backhaul as it was last measured, in bytes a second, or zero if unknown.
	Rate int64 `cbor:"13,keyasint,omitzero"`
	// Keys 20 and 22 were the newest formats that it read.
	// Behind says that it lacks a part of Ahead, and has room to go on filling it.
	Behind bool `cbor:"21,keyasint,omitzero"`
	// AheadMissing is the bytes of Ahead that are not yet verified.
	AheadMissing int64 `cbor:"30,keyasint,omitzero"`
	// ActiveBytes is the size of Active. It is zero from an earlier release.
	ActiveBytes int64 `cbor:"40,keyasint,omitzero"`
	// Denied says that the origin has answered that it can't give a chunk, and that the disk has
	// not been found full since, nor has any order been saved.
	Denied bool `cbor:"41,keyasint,omitzero"`
	// Cramped says that the disk has been found full since the last order was saved.
	Cramped bool `cbor:"42,keyasint,omitzero"`
	// DiskFails says that its disk hangs, or fails its reads or its writes. One that is only full does not.
	DiskFails bool `cbor:"50,keyasint,omitzero"`
	// TakesPatches says that a new share may come as a Patch.
	TakesPatches bool `cbor:"23,keyasint,omitzero"`
	// Key 70 said that it heeded the origin's Losses.
	// Losses and Kept come from aa21c153: the digest of those that it has been told, and the first MostKept that it has, in rising order.
	Losses uint64     `cbor:"71,keyasint,omitzero"`
	Kept   []chunk.ID `cbor:"72,keyasint,omitempty"`
	// Inventory is zero from aa21c153. Copies has up to MostKept that it has found, in the order of their marks.
	Inventory Inventory  `cbor:"73,keyasint,omitzero"`
	Copies    []LostCopy `cbor:"74,keyasint,omitempty"`
}

// Ready reports whether the access point has verified all of the given pending share.
func (r *Report) Ready(share placement.Digest) bool {
	return r.PendingMissing == 0 && r.Pending == share
}
