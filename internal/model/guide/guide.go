// Package guide tells a tablet of the road ahead: the ways that it may take, how busy their access
// points are, and which chunks of its title they hold. The origin answers each Ask from all that it
// knows, so a tablet never downloads a placement.
//
// An Answer is a forecast. Only an access point's own offer says what it holds now.
package guide

import (
	"errors"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/placement"
)

// The reach of an Answer, and the limits of an Ask.
const (
	// KnownHops is how far a known route is followed, which is about half an hour. An unknown one is
	// guessed several times, over a shorter way, since longer guesses are nearly all wrong.
	KnownHops   = 96
	GuessedHops = 24
	Guesses     = 6
	// MostEarlier, with the last three access points, makes the longest run that the flow model knows.
	MostEarlier = flow.LongestRun - 3
	// LikelyHops is how far ahead the likeliest way is told, which is as far as a tablet stages.
	LikelyHops = 6
	// Block is the number of chunks that share one entry of Answer.Density.
	Block = 8

	// MaxProofs covers a dark stretch of five minutes, in 7 kB for a city.
	MaxProofs = 16

	// MaxTracks and MaxChunks, which counts all tracks together, bound the work of one Ask.
	MaxTracks = 8
	MaxChunks = 1 << 16
	// MaxAskBytes is over twice the largest encoding of an Ask that passes Check.
	MaxAskBytes = 4 << 10
)

// An Ask says where a tablet is and what it plays. It names no tablet, and must not be kept or logged.
type Ask struct {
	// Tracks are renditions of one title, with Count chunks each.
	Tracks []chunk.TrackID
	Count  int32
	// Before, From and AP are the last three access points entered. The first two may be flow.None.
	Before, From, AP int32
	// Earlier are those entered before Before, oldest first. They are told only where the route is not known.
	Earlier []int32 `cbor:",omitempty"`
	// Route gives the access points ahead, if they are known.
	Route []int32
	// Kept has what the tablet still holds of each way, which it was told under the placement Number:
	// the access point of each hop, and then the one that the last hop leads to.
	Kept   [][]int32
	Number placement.Number
	// Seed makes the guesses repeatable.
	Seed uint64
}

// Clone gives a copy that shares no memory with a.
func (a *Ask) Clone() *Ask {
	clone := *a
	clone.Tracks = slices.Clone(a.Tracks)
	clone.Earlier = slices.Clone(a.Earlier)
	clone.Route = slices.Clone(a.Route)
	clone.Kept = nil
	for _, kept := range a.Kept {
		clone.Kept = append(clone.Kept, slices.Clone(kept))
	}
	return &clone
}

// Covers reports whether there can be a guide for so many tracks of so many chunks each.
func Covers(tracks int, count int32) bool {
	return tracks >= 1 && tracks <= MaxTracks && count >= 1 && int(count) <= MaxChunks/tracks
}

// Check reports an Ask that is out of bounds.
func (a *Ask) Check() error {
	if !Covers(len(a.Tracks), a.Count) {
		return errors.New("a guide is for 1 to 8 tracks, with at most 65,536 chunks in all")
	}
	ways, hops := a.shape()
	if len(a.Route) > KnownHops || len(a.Kept) > ways {
		return errors.New("a guide's route is too long, or it keeps too many ways")
	}
	if len(a.Earlier) > MostEarlier {
		return errors.New("a guide is told of too many earlier access points")
	}
	for _, kept := range a.Kept {
		if len(kept) > hops+1 {
			return errors.New("a guide's kept way is too long")
		}
	}
	return nil
}

// MaxWork is the most that Work gives.
const MaxWork = 1 + MaxChunks/workChunks

// workChunks is about four renditions of a film. Their sets cost as much as the rest of an answer.
const workChunks = 4096

// Work weighs an Ask that has passed Check, for limits on rates. One track of a film is 1.
func (a *Ask) Work() int { return 1 + len(a.Tracks)*int(a.Count)/workChunks }

// past appends the access points that the tablet has entered, up to the one in range.
func (a *Ask) past(to []int32) []int32 {
	return append(append(to, a.Earlier...), a.Before, a.From, a.AP)
}

// shape gives the number of ways that the answer has, and the most hops in each.
func (a *Ask) shape() (ways, hops int) { return Shape(len(a.Route) > 0) }

// Shape gives the number of ways that a tablet is told, and the most hops in each.
func Shape(routeKnown bool) (ways, hops int) {
	if routeKnown {
		return 1, KnownHops
	}
	return Guesses, GuessedHops
}

// An Answer continues the ways of an Ask.
type Answer struct {
	Number placement.Number
	// LastHop is the usual seconds for the hop that the tablet has just made, Stay for the contact that
	// it is in, and UsualHop for any hop.
	LastHop, Stay, UsualHop float32
	Likely                  []Likely
	Ways                    []Way
	// Density has a byte for each Block of each track in turn: the 255ths of busy access points that
	// hold such a chunk. It comes only when the ways start afresh.
	Density []uint8
	// Audience says how long this city's passengers watch. It comes with Density.
	Audience flow.Audience `cbor:",omitempty"`
	// District is that of the access point in range. Earlier releases name none.
	District flow.District `cbor:",omitempty"`
	// Proofs are for the nearest access points ahead that may have missed the news of this placement.
	Proofs []Proof `cbor:",omitempty"`
}

// A Proof lets an access point that is cut off from the origin switch when the tablet gets there.
type Proof struct {
	_    struct{} `cbor:",toarray"`
	AP   int32
	Path placement.Proof
}

// Likely is a step of the likeliest way on.
type Likely struct {
	_ struct{} `cbor:",toarray"`
	// To is entered Hop seconds after the step before, with this Chance if that step is taken.
	To          int32
	Hop, Chance float32
}

// A Way is a known or guessed way ahead. Its first hop is the access point in range.
type Way struct {
	_ struct{} `cbor:",toarray"`
	// Loads has an entry for every hop. The last hops are New, and those before them were kept.
	Loads []flow.Entry
	New   []Hop
	// Copies has, for each new hop and each track in turn, the set of chunks that the placement puts there.
	Copies []uint64
}

// A Hop passes one access point, and leads To the next, or to flow.None.
type Hop struct {
	_  struct{} `cbor:",toarray"`
	To int32
	// Stay is the usual seconds in range, and Hop those until the next is entered.
	Stay, Hop float32
}
