// Package score holds what a drill and a simulation have in common: the transfer log, the virtual
// player, and the figures that are worked out from both.
package score

import "math"

// Kind says which link a row's bytes crossed, and why.
type Kind uint8

// The kinds of row in the transfer log.
const (
	Placed       Kind = iota // radio, from a copy that the placement requires
	Passed                   // radio, from bytes that the access point pulled for viewers
	Cellular                 // origin to tablet
	Pull                     // backhaul, for viewers: relayed or staged
	Fill                     // backhaul, for a placement
	Kept                     // still on the tablet from a radio transfer under an earlier view, or in its stock
	Holds                    // an audited access point offered a placed copy from Start to End
	ControlBytes             // what an access point or a tablet was told of the city, and manifests
	KeptCellular             // as Kept, for bytes that came over cellular
	Handed                   // the player was given this rendition at End
	Stocked                  // radio, for the tablet's own stock
	Carries                  // a tablet had the chunk in that stock from Start to End
	kindCount
)

var kindNames = [kindCount]string{"placed", "passed", "cellular", "pull", "fill", "kept", "holds", "control", "kept_cellular", "handed", "stocked", "carries"}

// String gives the kind's name in the log.
func (k Kind) String() string { return kindNames[k] }

// Origin is the From of a pull or fill that no access point sent.
const Origin int32 = -1

// None is the AP of control bytes that crossed cellular, and the View of those that crossed a backhaul.
const None int32 = -1

// MaxRowSeconds is the longest transfer that one row may describe.
const MaxRowSeconds = 10

// Audited reports whether the log must carry Holds rows for the access point in a row of aps.csv.
func Audited(row int32) bool { return row%100 == 0 }

// Row is one line of the transfer log. AP, View, Title and From are indexes into the scenario.
// Fields that the row's kind leaves empty are ignored, so only a row that crossed a backhaul has to set From.
type Row struct {
	Kind       Kind
	Rendition  uint8
	AP         int32
	View       int32
	Title      int32
	Chunk      int32 // counts from the title's start
	From       int32
	Start, End float64 // of the first and last byte at the receiver
	Bytes      int64
}

func (r *Row) overBackhaul() bool {
	return r.Kind == Pull || r.Kind == Fill || r.Kind == ControlBytes && r.View == None
}

func (r *Row) overCellular() bool {
	return r.Kind == Cellular || r.Kind == ControlBytes && r.AP == None
}

func (r *Row) fromOrigin() bool { return r.overCellular() || r.overBackhaul() && r.From == Origin }

func (r *Row) hasAP() bool {
	return !r.overCellular() && r.Kind != Kept && r.Kind != KeptCellular && r.Kind != Handed && r.Kind != Carries
}

func (r *Row) hasView() bool  { return !r.overBackhaul() && r.Kind != Holds }
func (r *Row) hasChunk() bool { return r.Kind != Fill && r.Kind != ControlBytes }

func (k Kind) overWiFi() bool { return k == Placed || k == Passed || k == Kept }

// millis rounds a time as the log does. Scores use the rounded time too, so that they can be
// worked out again from the log.
func millis(seconds float64) int64 { return int64(math.Floor(seconds*1000 + 0.5)) }
