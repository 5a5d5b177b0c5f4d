package fetch

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
)

// takeSeconds is about what a copy takes from an access point that has just been joined.
const takeSeconds = 1.5

// A Stop is an access point ahead. A dark one has no time to send.
type Stop struct {
	Load *flow.Load
	// Stay is the seconds in which it can send, and UsualStay the length of a contact there on earlier days.
	Stay, UsualStay float64
	// First is the first chunk that it can bring in time.
	First int32
	// Dark says that it has no power.
	Dark bool
}

// Routes gives the number of known or guessed ways ahead.
func (o *Outlook) Routes() int { return len(o.routes) }

// Walk times a route, notes the copies that it meets in time, and gives the time at which it ends.
func (o *Outlook) Walk(now float64, s *Situation, route int, visit func(Stop)) (end float64) {
	r, trip := &o.routes[route], s.Trip
	clear(r.once)
	clear(r.twice)
	if len(r.hops) == 0 {
		return now
	}
	pace := trip.lately
	end = max(trip.entered+float64(r.hops[0].turn.Hop)*pace, s.Leave(now), now+s.Join)
	for n, h := range r.hops[1:] {
		pace += (trip.pace - pace) / 8
		stop := Stop{Load: &o.load, UsualStay: float64(h.turn.Stay), First: s.Clock.DueAfter(end + s.behind() + takeSeconds)}
		end += float64(h.turn.Hop) * pace
		if stop.First >= s.Clock.Count() {
			continue
		}
		o.load = h.load.Load()
		stay := float64(h.turn.Stay) * pace
		delay := crawl(float64(o.load.Stay)+s.Join, float64(h.turn.Stay), stay)
		end += delay
		if h.load.State() == flow.Unreported {
			o.load = s.Site.Load
		}
		stop.Dark = h.load.State() == flow.Dark
		if !stop.Dark {
			stop.Stay = max(stay+delay-s.Join, 0)
			o.meet(r, n+1, stop.First, o.load.RadioTaken[flow.Level(usualTakeBid)] < easyTaken)
		}
		visit(stop)
	}
	return end
}

// crawl gives the seconds that a jam adds to a contact, from how long others have just stayed. The usual
// times are of earlier days, which may have had no jam.
func crawl(measured, usual, expected float64) float64 {
	if measured < crawlFrom*usual {
		return 0
	}
	return max(measured-expected, 0)
}

// meet counts the copies of a route's n-th hop, from the given chunk on. Where the radio has time to
// spare, one copy is as sure as two.
func (o *Outlook) meet(r *route, n int, from int32, easy bool) {
	words, firstWord := uint16(chunk.Words(o.ask.Count)), uint16(from/64)
	for at := r.start(n); at < r.hops[n].end; at++ {
		met, place := r.copies[at], r.places[at]
		switch word := place % words; {
		case word < firstWord:
			continue
		case word == firstWord:
			met &= ^uint64(0) << (from % 64)
		}
		r.twice[place] |= r.once[place] & met
		r.once[place] |= met
		if easy {
			r.twice[place] |= met
		}
	}
}

// Expects reports whether most routes, as last walked, meet a placed copy of the chunk in time.
func (o *Outlook) Expects(p Part) bool {
	met := 0
	for _, r := range o.routes {
		if o.ofRung(r.once, p.Rung).Has(p.Index) {
			met++
		}
	}
	return 2*met > len(o.routes)
}

// missed gives, for the block that begins with p, the chance that no copy of each chunk is met in time. It
// goes by the routes as last walked, which end at the horizon, and beyond them by the density of copies.
func (o *Outlook) missed(now float64, s *Situation, horizon float64, p Part, into *[guide.Block]float32) {
	trust := 1.0
	if len(o.routes) > 1 {
		trust = guessTrust
	}
	due := s.Clock.Due(p.Index + guide.Block/2)
	meetRate := freshSites * o.densityOf(p.Rung, p.Index) / (o.usualHop * s.Trip.pace)
	near, far := decay(meetRate*(min(due, horizon)-now)), decay(meetRate*(due-horizon))
	unmet := float32((trust + (1-trust)*near) * far)
	perRoute := float32(trust * far / float64(len(o.routes)))
	// These count, in a byte for each chunk, the routes that meet it once and twice.
	var once, twice uint64
	word := p.Rung*chunk.Words(o.ask.Count) + int(p.Index/64)
	for i := range o.routes {
		once += spread(eight(o.routes[i].once[word], p.Index))
		twice += spread(eight(o.routes[i].twice[word], p.Index))
	}
	for at := range into {
		met := (1-copyDoubt)*float32(uint8(once>>(8*at))) + (copyDoubt-secondDoubt)*float32(uint8(twice>>(8*at)))
		into[at] = unmet - met*perRoute
	}
}

// spread gives each bit a byte of its own.
func spread(b uint8) uint64 {
	const ones = 0x0101010101010101
	return (uint64(b)*ones&0x8040201008040201 + 0x7f*ones) >> 7 & ones
}

// decay is near enough to exp(-x), and 1 for a negative x.
func decay(x float64) float64 {
	if x <= 0 {
		return 1
	}
	return 1 / (1 + x*(1+x*(0.5+x/4)))
}
