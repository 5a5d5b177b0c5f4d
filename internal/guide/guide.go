// Package guide tells a tablet of the road ahead: the ways that it may take, how busy their access
// points are, and which chunks of its title they hold. The origin answers each Ask from all that it
// knows, so a tablet never downloads a placement.
//
// An Answer is a forecast. Only an access point's own offer says what it holds now.
package guide

import (
	"errors"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/placement"
)

// The reach of an Answer, and the limits of an Ask.
const (
	// KnownHops is how far a known route is followed, which is about half an hour. An unknown one is
	// guessed several times, over a shorter way, since longer guesses are nearly all wrong.
	KnownHops   = 96
	GuessedHops = 24
	Guesses     = 6
	// LikelyHops is how far ahead the likeliest way is told, which is as far as a tablet stages.
	LikelyHops = 6
	// Block is the number of chunks that share one entry of Answer.Density.
	Block = 8

	// MaxTracks and MaxChunks bound the work of one Ask.
	MaxTracks = 8
	MaxChunks = 1 << 15
)

// An Ask says where a tablet is and what it plays. It names no tablet.
type Ask struct {
	// Tracks are renditions of one title, with Count chunks each.
	Tracks []chunk.TrackID
	Count  int32
	// Before, From and AP are the last three access points entered. The first two may be flow.None.
	Before, From, AP int32
	// Route gives the access points ahead, if they are known.
	Route []int32
	// Kept has what the tablet still holds of each way, which it was told under the placement Number:
	// the access point of each hop, and then the one that the last hop leads to.
	Kept   [][]int32
	Number placement.Number
	// Seed makes the guesses repeatable.
	Seed uint64
}

// Check reports an Ask that is out of bounds.
func (a *Ask) Check() error {
	if len(a.Tracks) == 0 || len(a.Tracks) > MaxTracks || a.Count < 1 || a.Count > MaxChunks {
		return errors.New("a guide is for 1 to 8 tracks of at most 32,768 chunks")
	}
	ways, hops := a.shape()
	if len(a.Route) > KnownHops || len(a.Kept) > ways {
		return errors.New("a guide's route is too long, or it keeps too many ways")
	}
	for _, kept := range a.Kept {
		if len(kept) > hops+1 {
			return errors.New("a guide's kept way is too long")
		}
	}
	return nil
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

// Bytes is about the size of an Ask on the wire.
func (a *Ask) Bytes() int {
	const fixed, track, ap = 100, 9, 3
	bytes := fixed + track*len(a.Tracks) + ap*len(a.Route)
	for _, kept := range a.Kept {
		bytes += ap * len(kept)
	}
	return bytes
}

// Bytes is about the size of an Answer on the wire.
func (a *Answer) Bytes() int {
	const fixed, hop, emptyWord, word = 90, 14, 1, 9
	bytes := fixed + hop*len(a.Likely) + len(a.Density)
	for i := range a.Ways {
		w := &a.Ways[i]
		bytes += (len(flow.Entry{})+1)*len(w.Loads) + hop*len(w.New) + emptyWord*len(w.Copies)
		for _, bits := range w.Copies {
			if bits != 0 {
				bytes += word - emptyWord
			}
		}
	}
	return bytes
}
