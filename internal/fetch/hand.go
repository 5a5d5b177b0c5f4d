package fetch

import (
	"math"
	"slices"
)

// HandBy gives the latest time at which a chunk that is whole in some rung must go to the player.
// Players fetch ahead, so one that is held back for a better rung needs a chunk's time in hand.
func (s *shared) HandBy(index int32) float64 {
	const margin = 0.01
	if len(s.rungs) == 1 || index == s.Clock.First {
		return s.Clock.Due(index)
	}
	return s.Clock.Due(index) - s.Clock.track.Seconds - margin
}

// HandFrom gives the time from which a player that fetches as far ahead as it can may have a chunk.
// Such a player waits patience seconds for an answer, so each chunk takes only so much off its lead.
// It may get ahead as far as the chunks in hand can bring it back before it asks for one that is not.
func (v *View) HandFrom(now float64, index int32, patience float64) float64 {
	end := v.Buffer.imperfect(index)
	_, mends := v.cellular.mended(now, index)
	if v.Alone(now) && !mends || end == v.Clock.Count() {
		return math.Inf(-1)
	}
	following := float64(max(end-index-1, 0))
	return v.HandBy(index) - following*max(patience-v.Clock.track.Seconds, 0)
}

// Hand chooses the rung in which the player gets a chunk. It reports false if there is none yet. A
// view's first chunk waits until it is due for a better rung that is on its way.
func (v *View) Hand(now float64, index int32) (rung int, ok bool) {
	if !v.Buffer.playable.Has(index) {
		return 0, false
	}
	rung = v.steadiest(index)
	better := func(g get) bool { return g.Index == index && g.Rung < rung && !g.cancelled }
	if index == v.Clock.First && now < v.Clock.Due(index) && slices.ContainsFunc(v.desk.open, better) {
		return 0, false
	}
	v.playing, v.resorted = min(rung, v.Ladder.Lowest()), v.isResort(rung)
	return rung, true
}

// steadiest gives the whole rung of a chunk that loses least over the next chunks, by their pictures
// and by the steps between them. A chunk that is still to come is taken to come as planned.
func (s *shared) steadiest(index int32) int {
	const lookAhead = 6 // chunks, after which a step up has paid for itself several times
	if best := s.Buffer.best(index); s.isResort(best) {
		return best
	}
	var costs [lookAhead]rungCosts
	count := min(lookAhead, s.Clock.Count()-index)
	for n := range count {
		for r, rung := range s.Ladder {
			p := Part{index + n, r}
			costs[n][r] = never
			if s.Buffer.Has(p) || n > 0 && p == s.plan.Part(p.Index) {
				costs[n][r] = float32(1 - rung.Picture)
			}
		}
	}
	var rungs [lookAhead]uint8
	s.Ladder.cheapestPath(s.playing, costs[:count], rungs[:])
	return int(rungs[0])
}

// likely gives the rung in which a chunk will probably play. One that is still to come is taken to come as planned,
// since a view that counted on nothing would never find a step up worth making.
func (s *shared) likely(i int32) int {
	switch {
	case i < s.Clock.Next && s.resorted:
		return s.floor()
	case i < s.Clock.Next:
		return s.playing
	case i >= s.Clock.Count():
		return NoRung
	case s.Buffer.Has(s.plan.Part(i)) || s.desk.asked.Has(i) || !s.Buffer.playable.Has(i):
		return s.plan.Part(i).Rung
	}
	return s.Buffer.best(i)
}

// loss gives what a chunk that is due soon loses in a rung, between its neighbours.
func (s *shared) loss(p Part) float64 {
	l := s.rungs
	return 1 - l[p.Rung].Picture + l.step(s.likely(p.Index-1), p.Rung) + l.step(p.Rung, s.likely(p.Index+1))
}

// bestBuy gives the rung, from p's down, in which a chunk that is due soon costs least at a price.
func (s *shared) bestBuy(p Part, price float64) (best Part, cost float64) {
	cost = math.Inf(1)
	for ; p.Rung < len(s.Ladder); p.Rung++ {
		own := s.loss(p) + price*s.Ladder[p.Rung].Size
		if own < cost {
			best, cost = p, own
		}
	}
	return best, cost
}
