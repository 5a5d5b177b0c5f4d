package stock

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

// Times are in seconds.
const (
	// ListEvery is how often a tablet asks whether the list has changed. A city then sends 100 look-ups a second.
	ListEvery = 600
	// Within is how long a request waits for idle time. Few contacts are longer.
	Within = 40

	// AtOnce requests are open, so that one is pulled while the other is sent.
	AtOnce = 2
	// More are, up to all that an access point in a street admits, while verdicts take longer than chunks. A chunk counts for at least quickest.
	mostAtOnce, quickest = 8, 0.05
	// On a depot's links, a chunk takes less time to cross each than to pass the disks. One more is opened for each request that
	// ends within brisk, and one fewer for each that takes twice that.
	brisk = 0.3
	// An access point that refuses is left alone for firstRest, and then twice as long each time, so a crowd costs it little.
	firstRest, longestRest = 3, 60
	// mostMisses chunks in a row are tried where only the backhaul is busy. Each costs a round trip, and one may be held there.
	mostMisses = 24
	// missStride is the ranks between those tries. It is more than a run, so that each tries another part of the catalogue.
	missStride = 37
)

// Request gives the request for a chunk of the stock. It says nothing of the tablet.
func Request(id chunk.ID) bidding.Request {
	return bidding.Request{Chunk: id, Within: Within, Relay: true, Idle: true}
}

// A Filler chooses what to ask one access point for. The zero value is for a contact that has just begun.
type Filler struct {
	open []chunk.ID
	// So many more than AtOnce may be open, for slow verdicts or for quick links.
	ahead, quick int
	// from is the rank at which the search for a lacking chunk begins.
	from           int32
	misses         int
	rest, restEnds float64
}

// Next gives a chunk to ask for now, if there is one. The caller reports the request's end with Ended.
func (f *Filler) Next(now float64, s *Shelf) (id chunk.ID, ok bool) {
	if len(f.open) >= AtOnce+max(f.ahead, f.quick) || now < f.restEnds {
		return id, false
	}
	for _, from := range [...]int32{max(f.from, s.whole), s.whole} {
		for rank := s.lacking(from); rank < s.limit; rank = s.lacking(rank + 1) {
			id = s.list.at(rank)
			if !slices.Contains(f.open, id) {
				f.open, f.from = append(f.open, id), rank
				return id, true
			}
		}
	}
	return id, false
}

// Timed reports how long a whole chunk's verdict took, then its bytes, and then its write. Enough requests are kept open that
// the radio is busy meanwhile.
func (f *Filler) Timed(verdict, bytes, write float64) {
	f.ahead = int(min(verdict/max(bytes, quickest), mostAtOnce-AtOnce))
	switch took := verdict + bytes + write; {
	case took < brisk:
		f.quick = min(f.quick+1, mostAtOnce-AtOnce)
	case took > 2*brisk:
		f.quick = max(f.quick-1, 0)
	}
}

// Ended reports the end of a request: Admitted if the whole chunk came, and otherwise why not.
func (f *Filler) Ended(now float64, id chunk.ID, verdict bidding.Verdict) {
	f.open = slices.DeleteFunc(f.open, func(open chunk.ID) bool { return open == id })
	mayHoldOthers := verdict == bidding.NotHeld || verdict == bidding.BackhaulBusy
	if verdict != bidding.Admitted {
		f.ahead, f.quick = 0, 0
	}
	switch {
	case verdict == bidding.Admitted:
		f.misses, f.rest = 0, 0
	case mayHoldOthers && f.misses < mostMisses:
		f.misses++
		f.from += missStride
	case now >= f.restEnds:
		f.rest = min(max(2*f.rest, firstRest), longestRest)
		f.misses, f.restEnds = 0, now+f.rest
	}
}

// Wake gives when Next may have more to give, though no request has ended. It may be +Inf.
func (f *Filler) Wake(now float64) float64 {
	if now < f.restEnds {
		return f.restEnds
	}
	return math.Inf(1)
}
