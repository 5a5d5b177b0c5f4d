// Package bidding has what tablets and access points say to each other: looks, offers, requests and verdicts.
// Their times are seconds from the moment of sending, so no clocks need agree.
package bidding

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
)

// A Look asks what an access point has of a track.
type Look struct {
	Track chunk.TrackID
	// Stay is how long the tablet expects to be in range. It is 0 on a second look in one contact.
	Stay float32
	// CellularRate is what cellular has lately given it, in bytes a second, or 0 if it has no news
	// since the last Look. Strain is the chance that this lets its player stall.
	CellularRate, Strain float32
	// Spent is the cellular bytes that it has had since the last Look, and Watched those that it has played,
	// counted in the largest rendition.
	Spent, Watched float32 `cbor:",omitempty"`
	// FromStock says that the chunk which plays next is in the tablet's own stock.
	FromStock bool `cbor:",omitempty"`
	// Seats is the number of passengers who are watching through the tablet, or 0 for one.
	Seats uint8 `cbor:",omitempty"`
}

const (
	// MostSeats is the most passengers that a tablet counts for.
	MostSeats = 48
	// MostRequests is how many a tablet may have admitted at one access point, however many seats it has.
	MostRequests = 12
)

// An Offer answers a Look.
type Offer struct {
	// Placed are the verified copies that the access point's placement requires.
	Placed chunk.Set
	// Spare are verified chunks that it pulled for viewers. They may be evicted at any time.
	Spare chunk.Set
	Load  flow.Load
	// Rate is what the radio can promise this tablet just now, in bytes a second.
	Rate float32
}

// A Request asks for a chunk from a byte offset to its end.
type Request struct {
	Chunk chunk.ID
	From  int64
	// Within is the deadline for the last byte.
	Within float32
	// Stay is how long the tablet expects to remain in range. It is below 0 for one that is overdue.
	Stay float32
	// Worth is the bid: the picture that the passenger loses without these bytes, as in flow.Prices. It has no ceiling.
	Worth float32
	// Relay allows the access point to pull a chunk that it lacks.
	Relay bool
	// Opening marks a floor: the first chunk of a view, or the last chance for a chunk that is about to be late.
	Opening bool
	// Idle asks only for time that nobody else wants, for the tablet's stock. Admitting it promises nothing.
	Idle bool `cbor:",omitempty"`
}

// A Verdict is Admitted, or the reason for a refusal.
type Verdict uint8

// An admitted request is served by its deadline while the tablet stays in range. Should a link
// fail or slow down, the access point withdraws it as soon as it knows, with one of the reasons.
const (
	Admitted Verdict = iota
	NotHeld
	RadioBusy
	BackhaulBusy
	NoBackhaul
	NoRoom
	OverQuota
	Malformed
	// Outbid means that higher bids fill the link for now.
	Outbid
)

var verdictNames = [...]string{"admitted", "not-held", "radio-busy", "backhaul-busy", "no-backhaul", "no-room", "over-quota", "malformed", "outbid"}

func (v Verdict) String() string {
	if int(v) >= len(verdictNames) {
		return "refused"
	}
	return verdictNames[v]
}

// MostStaged is how many chunks a tablet may have staged at one access point.
const MostStaged = 32

// A Want is one chunk of a Staging.
type Want struct {
	_     struct{} `cbor:",toarray"`
	Index int32
	Worth float32
}

// A Staging asks an access point on the road ahead to pull chunks before the tablet arrives.
type Staging struct {
	AP     int32
	Track  chunk.TrackID
	Arrive float32
	Wants  []Want
}

// Staged answers a Staging with the chunks that the access point has, or expects to pull in time.
// It is a forecast, not an offer.
type Staged struct {
	AP       int32
	Accepted []int32
}

// A Tablet is the caller's name for one tablet. Staging and joining must use the same one.
type Tablet uint64
