package fetch

import (
	"cmp"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

// Site is what the access point in range has said.
type Site struct {
	Load flow.Load
	// offers has one for each rung once offered is set.
	offers  []bidding.Offer
	offered bool
	// rate is what its radio could promise this tablet at the time rateAt.
	rate, rateAt float64
}

func (s *Site) hear(offers []bidding.Offer, rungs int, at float64) {
	s.offers = append(s.offers[:0], make([]bidding.Offer, rungs)...)
	copy(s.offers, offers)
	s.offered = true
	if len(offers) > 0 {
		s.Load = offers[0].Load
		s.rate, s.rateAt = float64(offers[0].Rate), at
	}
}

// Offers reports whether the access point offers a chunk.
func (s *Site) Offers(p Part) bool {
	return s.offers[p.Rung].Placed.Has(p.Index) || s.offers[p.Rung].Spare.Has(p.Index)
}

// Word gives 64 chunks of a rung's offer, as bits.
func (s *Site) Word(rung int, word int32) uint64 {
	return s.offers[rung].Placed.Word(word) | s.offers[rung].Spare.Word(word)
}

// retract notes a chunk that is not there after all.
func (s *Site) retract(p Part) {
	if s.offered {
		s.offers[p.Rung].Placed.Remove(p.Index)
		s.offers[p.Rung].Spare.Remove(p.Index)
	}
}

// linkRate is what the radio should give this tablet, or the guess if nothing has been measured.
func (s *Site) linkRate(now, guess float64) float64 {
	const fresh = 1 // second for which the rate of an offer still holds
	if now < s.rateAt+fresh && s.rate > 0 {
		return s.rate
	}
	return cmp.Or(float64(s.Load.LinkRate), guess)
}
