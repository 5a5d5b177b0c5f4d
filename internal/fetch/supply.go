package fetch

import (
	"cmp"

	"velmora.example/roadside.git/internal/model/flow"
)

// supply is how many chunks of the largest rung a tablet can count on from each kind of link, at each level of bid.
type supply [linkKinds][flow.Levels]float32

func (s *supply) add(more *supply, times float64) {
	for link := range s {
		for k := range s[link] {
			s[link][k] += more[link][k] * float32(times)
		}
	}
}

// supplyAt gives what an access point supplies in a second, as it has measured.
func (s *Situation) supplyAt(load *flow.Load) (out supply) {
	perByte := 1 / float32(max(s.Ladder[0].Track.Bytes, 1))
	answer := rivalsAnswer * s.caution()
	backhaul := load.BackhaulRate * perByte * (1 - answer*load.BackhaulTaken[0])
	radio := cmp.Or(load.RadioRate, float32(s.RadioRate)) * perByte * (1 - answer*load.RadioTaken[0])
	link := cmp.Or(load.LinkRate, float32(s.LinkRate)) * perByte / (1 + s.otherSharers())
	for k := range flow.Levels {
		out[backhauls][k] = backhaul * s.ownPart(1-load.BackhaulTaken[k])
		out[radios][k] = lesser(link, radio*s.ownPart(1-load.RadioTaken[k]))
	}
	return out
}

func (s *Situation) otherSharers() float32 { return sharerCounts * float32(s.sharers-1) }

// ownPart gives the view's part of a link, of which one more viewer would get the given part. Its tablet's other playbacks come too.
func (s *Situation) ownPart(ofOne float32) float32 { return ofOne / (1 + s.otherSharers()*ofOne) }

// supplyHere is supplyAt for the access point in range. A tablet that has stood there alone is no rival to itself.
func (s *Situation) supplyHere(now float64) supply {
	load := s.Site.Load
	own := float32(s.sharers * min((now-s.Trip.entered)/flow.UsualHop, 1))
	others := min(max(load.Crowd-own, 0)/max(min(load.Crowd, 1), 1e-6), 1)
	for k := range flow.Levels {
		load.BackhaulTaken[k] *= others
		load.RadioTaken[k] *= others
	}
	return s.supplyAt(&load)
}
