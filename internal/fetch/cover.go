package fetch

import (
	"iter"

	"velmora.example/roadside.git/internal/model/flow"
)

// Nearly all that stalls in a jam does so at the few crowded sites with a weak cellular signal, where no bid helps, since
// even the last resort is too much for both links. So a view brings what it will play there. journal/starved-sites.md has the trials.
const (
	// A site is starved if its crowd's last resort would fill starvedBackhaul of its backhaul, and cellular there has
	// under starvedCellular times that rung's bitrate.
	starvedBackhaul, starvedCellular = 0.75, 2.5
	// A view covers a stay that begins within coverAhead seconds, and coverMargin on either side of it.
	coverAhead, coverMargin = 150.0, 15.0
	// coverBid is above the lowest rung's, and below that for a chunk which is needed sooner.
	coverBid = 40.0
)

// cover is the time that a view expects to spend at starved sites, from the first to the last.
type cover struct{ from, to float64 }

func (s *Situation) isStarved(load *flow.Load) bool {
	if !s.hasResort() || load.BackhaulRate <= 0 || load.CellularRate <= 0 {
		return false
	}
	bitrate := s.rungs.bitrate(s.floor())
	return float64(load.Crowd)*bitrate > starvedBackhaul*float64(load.BackhaulRate) && float64(load.CellularRate) < starvedCellular*bitrate
}

// pass takes in the next stop of a route. Guessed routes come and go, so one that has been seen counts until its time is over.
func (c *cover) pass(now float64, s *Situation, stop Stop) {
	if stop.Dark || !s.isStarved(stop.Load) {
		return
	}
	arrival := s.Clock.Due(stop.First)
	if arrival >= now+coverAhead {
		return
	}
	if c.to <= now {
		c.from = arrival
	}
	c.from, c.to = min(c.from, arrival-coverMargin), max(c.to, arrival+stop.Stay+coverMargin)
}

// uncovered gives the last resort of what the view will lack at starved sites ahead. At one of them, it would only take from others.
func (s *Situation) uncovered(now float64) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		if s.cover.to <= now || s.isStarved(&s.Site.Load) {
			return
		}
		i := s.Buffer.Missing(s.Clock.DueAfter(max(s.cover.from, now+rescueLead)))
		for i < s.Clock.Count() && s.Clock.Due(i) < s.cover.to && yield(Part{i, s.floor()}) {
			i = s.Buffer.Missing(i + 1)
		}
	}
}

func (b *bidder) coverStarved() {
	for p := range b.uncovered(b.now) {
		if b.Site.Offers(p) {
			b.list(&b.plan.Takes, p, coverBid)
		} else {
			b.list(&b.plan.Relays, p, coverBid)
		}
	}
}

// coverStarved reports whether the link is wanted for that. The sites on the way are crowded too, so it brings most.
// It keeps to no pace, since it will bring nothing once those chunks are near.
func (c *cellular) coverStarved(now, free float64) bool {
	for p := range c.uncovered(now) {
		if !c.desk.asked.Has(p.Index) {
			c.tryOrder(now, p, free)
			return true
		}
	}
	return false
}
