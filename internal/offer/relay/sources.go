// Package relay chooses where an access point gets a chunk that it pulls for viewers: from a neighbour
// that holds it, and from the origin only if none can be on time. It has no I/O and no clock.
//
// A neighbour is any other access point. All are one backhaul away.
package relay

import (
	"cmp"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/offer/serve"
)

// A Fault is why a source is left alone for a while. Its value is for how many seconds: the more that
// it costs to find out again, the longer.
type Fault float64

// The faults of a source.
const (
	// Lagged is a relay that fell short. That may have been a hiccup at either end, so its rest only doubles up to Slow as it is repeated.
	Lagged Fault = 3
	Silent Fault = 10
	Slow   Fault = 60
	Lied   Fault = 600
)

const (
	// MostAsked is how many holders are asked whether their uplinks are free, before the origin is. Each costs a
	// handshake, and a second round leaves the backhaul idle. So the first round asks as many as will all be busy only
	// with the chance allBusy, going by the last answerMemory answers.
	MostAsked             = 9
	allBusy, answerMemory = 0.1, 16
	// AskTrips is the round trips until a holder has said whether it is free: TCP, TLS and the question.
	// The request for the chunk takes one more.
	AskTrips = 3
	// CallTrips is the same for one that calls back: TCP, TLS and the request at its go-between, half a trip on to it,
	// its own TCP, and then TLS and the question.
	CallTrips = 6.5
	// Holders that are all busy are asked again after againSeconds, while the origin is of no use. A search
	// keeps the backhaul idle, so it ends after longestSearch, which is two chunks on a usual uplink.
	againSeconds, longestSearch = 0.1, 3
	// PauseSeconds is how long a pull that has lost its turn may keep a neighbour's uplink waiting.
	PauseSeconds = 0.3
	// A source must give wanted of the backhaul's rate while the origin can stand in, and leastWanted
	// otherwise, or that share of the rate that it named. A slower one holds up all that wait.
	wanted, leastWanted = 0.5, 0.125
	// worthHaving is that last share of a usual backhaul, in bytes a second. A site on fibre that asked for
	// more would have no source at all.
	worthHaving = leastWanted * serve.UsualUplink
	// Failing that, a thin uplink may give thinnest of it, for a chunk that is then still on time.
	thinnest = 0.25
)

// Asked gives the rate to ask a neighbour for, by a Try's Least. A site that is faster than its neighbours asks
// no more than they would, and pulls from several at once.
func Asked(least float64) float64 { return min(least, wanted*serve.UsualUplink) }

// Intake gives the most that a site takes in, going by the Least that it asks for. Only one that is faster than a
// usual backhaul, and has lost the origin, can take more.
func Intake(least float64) float64 { return least / leastWanted }

// Health is what is known of the origin, or of the backhaul.
type Health uint8

// Nothing new is promised from what is Suspect, and what was promised from what is Down is withdrawn.
const (
	Up Health = iota
	Suspect
	Down
)

// Sources is what an access point knows of where chunks can be had. The zero value knows only of an
// origin that is up. It is not safe for concurrent use.
type Sources struct {
	// Finder is nil until the origin has sent a map.
	Finder Finder
	Origin Health
	// Links is the directory, and Own what it is to say of this access point. Without one, all links are taken to be sound.
	Links func(ap int32) neighbour.Link
	Own   neighbour.Link

	// rests has the time until which each source is left alone, and spared the same for those that are swamped.
	rests, spared map[int32]float64
	lags          map[int32]lag
	// free is the share of holders that have lately said yes, and took the seconds in which they have answered, or 0.
	free, took float64
	// rate is the backhaul's, as the last search had it.
	rate    float64
	scratch []int32
}

// Failed notes a fault of a neighbour, or of duty.Origin.
func (s *Sources) Failed(now float64, source int32, fault Fault) {
	if source == duty.Origin { // It has no stand-in for some chunks, and is quick to try.
		fault = Silent
	}
	if fault == Lagged {
		fault = s.lagged(now, source)
	}
	extend(&s.rests, now, source, float64(fault))
}

// A lag is a source's last rest for lagging. Another before it is forgotten is a repeat.
type lag struct {
	rest      Fault
	forgotten float64
}

func (s *Sources) lagged(now float64, source int32) Fault {
	if s.lags == nil {
		s.lags = map[int32]lag{}
	}
	maps.DeleteFunc(s.lags, func(_ int32, l lag) bool { return l.forgotten <= now })
	rest := min(max(2*s.lags[source].rest, Lagged), Slow)
	s.lags[source] = lag{rest, now + float64(rest+Silent)}
	return rest
}

// extend has a source's entry last at least so many more seconds, and drops those that have ended.
func extend(until *map[int32]float64, now float64, source int32, seconds float64) {
	if *until == nil {
		*until = map[int32]float64{}
	}
	maps.DeleteFunc(*until, func(_ int32, end float64) bool { return end <= now })
	(*until)[source] = max((*until)[source], now+seconds)
}

// Spare notes that a holder has said that it is swamped.
func (s *Sources) Spare(now float64, holder int32) { extend(&s.spared, now, holder, spareSeconds) }

// Answered notes whether a holder that was asked was free, and after how many seconds it said so.
func (s *Sources) Answered(free bool, after float64) {
	s.free -= s.free / answerMemory
	if free {
		s.free += 1.0 / answerMemory
	}
	s.took += (after - cmp.Or(s.took, after)) / answerMemory
	s.took = cmp.Or(s.took, after)
}

// firstRound gives how many holders to ask at first.
func (s *Sources) firstRound() int {
	count, busy := 1, 1-s.free
	for chance := busy; chance > allBusy && count < MostAsked; chance *= busy {
		count++
	}
	return count
}

// Blame takes the sources whose bytes together failed a chunk's hash. Of several, some are innocent.
func (s *Sources) Blame(now float64, senders []int32) {
	fault := Slow
	if len(senders) == 1 {
		fault = Lied
	}
	for _, source := range senders {
		s.Failed(now, source, fault)
	}
}

// Resting reports whether a source is being left alone.
func (s *Sources) Resting(now float64, source int32) bool { return now < s.rests[source] }

func (s *Sources) link(ap int32) neighbour.Link {
	if s.Links == nil {
		return neighbour.Link{}
	}
	return s.Links(ap)
}

// Helps reports whether a peer is worth asking for a fill, by a backhaul of the given rate.
func (s *Sources) Helps(now float64, ap int32, rate float64) bool {
	return s.link(ap).Helps(s.Own, rate) && !s.Resting(now, ap)
}

// holders gives those of a chunk that may be asked for so many bytes a second, the best first. The result holds until the next call.
func (s *Sources) holders(now float64, id chunk.ID, least float64) []int32 {
	if s.Finder == nil {
		return nil
	}
	s.scratch = s.Finder.Holders(id, s.scratch[:0])
	slices.Reverse(s.scratch)
	return slices.DeleteFunc(s.scratch, func(ap int32) bool {
		link := s.link(ap)
		return !link.Meets(s.Own) || !link.Gives(least) || s.Resting(now, ap)
	})
}

// Has reports whether any source of a chunk is thought to be alive. Nothing else is to be relayed.
func (s *Sources) Has(now float64, id chunk.ID) bool {
	return s.Origin == Up || s.HasHolder(now, id)
}

// HasHolder reports whether any neighbour may be asked for a chunk.
func (s *Sources) HasHolder(now float64, id chunk.ID) bool { return len(s.holders(now, id, 0)) > 0 }

// leastWithoutOrigin gives the bytes a second that a source must give to be of use for any chunk.
func (s *Sources) leastWithoutOrigin() float64 { return min(leastWanted*s.rate, worthHaving) }

func (s *Sources) hasFastHolder(now float64, id chunk.ID) bool {
	return len(s.holders(now, id, s.leastWithoutOrigin())) > 0
}

// LeavesOrigin reports whether a pull that waits for the origin should search again.
func (s *Sources) LeavesOrigin(now float64, id chunk.ID) bool {
	return s.Origin == Down || s.Origin == Suspect && s.hasFastHolder(now, id)
}

// Stageable gives a staging without the chunks that have no source.
func (s *Sources) Stageable(now float64, st bidding.Staging) bidding.Staging {
	if s.Origin != Up {
		st.Wants = slices.DeleteFunc(slices.Clone(st.Wants), func(w bidding.Want) bool {
			return !s.Has(now, chunk.ID{Track: st.Track, Index: w.Index})
		})
	}
	return st
}

// Lead gives the seconds by which a search may make a pull's start later than one at the origin. That is two rounds of
// answers, or one that is called back, and the longer way of the request.
func (s *Sources) Lead(roundTrip float64) float64 {
	if s.Finder == nil {
		return 0
	}
	usual := AskTrips * Between(roundTrip) // A kept connection is quicker. A slower answer is no reason to keep all holders waiting.
	return 2*min(cmp.Or(s.took, usual), usual) + Between(roundTrip) - roundTrip
}

// Between gives the round trip to a neighbour, which crosses both backhauls, by that to the origin.
func Between(roundTrip float64) float64 { return 2 * roundTrip }

// Patience is the seconds after which a holder that has not said whether it is free is passed over.
func Patience(roundTrip float64) float64 { return patience(AskTrips, roundTrip) }

func patience(trips, roundTrip float64) float64 {
	const handshakeWork = 0.15 // for all of them, on a small machine
	return trips*Between(roundTrip) + handshakeWork
}

// A Search looks for a source of one chunk. A pull begins one at its start, and whenever it has lost its source.
type Search struct {
	Chunk chunk.ID
	Began float64
	// Bytes is what is left of it.
	Bytes float64
	// HoldsUp says that the backhaul is idle for it now, while other pulls wait.
	HoldsUp bool
	asked   int
}

// A Try is the next step of a search. With neither Ask nor Origin, the chunk can't be had.
type Try struct {
	// Ask lists neighbours to ask together, After so many seconds. The first that is free sends the chunk.
	Ask   []int32
	After float64
	// Patience is the seconds for which their answers are awaited.
	Patience float64
	// Origin says to take the chunk from the origin.
	Origin bool
	// Least is the bytes a second that the source must give. One that gives less is Slow, and a new search begins.
	Least float64
}

// Next gives a search's first step, or the next after nobody was free. slack is the seconds that the pull can lose
// and yet be on time. rate and roundTrip are the backhaul's.
func (s *Sources) Next(now float64, search *Search, slack, rate, roundTrip float64) Try {
	standsIn := s.Origin == Up && !s.Resting(now, duty.Origin)
	s.rate = rate
	try := Try{Least: s.leastWithoutOrigin()}
	if standsIn {
		try.Least = wanted * rate
	}
	holders := s.holders(now, search.Chunk, Asked(try.Least))
	if standsIn && len(s.spared) > 0 {
		holders = slices.DeleteFunc(holders, func(ap int32) bool { return now < s.spared[ap] })
	}
	if fast := len(holders); s.Origin == Down && search.asked >= fast && slack > 0 {
		onTime := min(max(search.Bytes/slack, thinnest*try.Least), try.Least)
		if holders = s.holders(now, search.Chunk, onTime); len(holders) > fast {
			try.Least = onTime
		}
	}
	hurried := slack < Patience(roundTrip) || search.HoldsUp
	unasked := min(MostAsked, len(holders)) - search.asked
	switch {
	case len(holders) == 0 || now-search.Began > longestSearch:
		return Try{Origin: s.Origin != Down}
	case standsIn && (unasked <= 0 || hurried):
		return Try{Origin: true, Least: wanted * rate}
	}
	if search.asked >= len(holders) {
		try.After = againSeconds
	}
	count := MostAsked
	switch {
	case search.asked == 0 && slack > 2*Patience(roundTrip):
		count = s.firstRound()
	case standsIn:
		count = unasked
	}
	try.Patience = Patience(roundTrip)
	for range min(count, len(holders)) {
		ap := holders[search.asked%len(holders)]
		try.Ask = append(try.Ask, ap)
		search.asked++
		if longer := patience(CallTrips, roundTrip); !s.link(ap).Dialable() && (slack > longer || !standsIn) {
			try.Patience = longer
		}
	}
	return try
}

// WhyNot gives what tablets are told when a chunk has no source. Other chunks can still be relayed. An origin that is only
// Suspect may have one silent node, and the chunk may be had in a moment.
func (s *Sources) WhyNot(now float64, id chunk.ID) bidding.Verdict {
	if s.hasFastHolder(now, id) || s.Origin == Suspect {
		return bidding.BackhaulBusy
	}
	return bidding.NotHeld
}

// judgedSeconds of granted transfer show a source's rate. Less would be mostly TCP's start.
const judgedSeconds = 0.5

// A Pace judges whether one source gives what a Try asked of it.
type Pace struct {
	Least float64
	// seconds counts a pull's time at the whole backhaul's rate.
	seconds, moved float64
}

// Slow takes in more of a pull, whose valve is set as for the configured rate.
func (p *Pace) Slow(more serve.Usage, configured float64) bool {
	p.seconds += more.Allowed / configured
	p.moved += more.Moved
	if p.seconds < judgedSeconds {
		return false
	}
	rate := p.moved / p.seconds
	p.seconds, p.moved = 0, 0
	return rate < p.Least
}

// A Finder names some of a chunk's holders. It is a forecast: only a neighbour's answer says what it holds.
type Finder interface {
	// Holders appends them to into. The last are those that the most chunks can do without.
	Holders(id chunk.ID, into []int32) []int32
}
