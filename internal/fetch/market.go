package fetch

import (
	"math/bits"
	"sync"
)

// market is the product's policy. Its one currency is what a passenger loses: a price of 1 is one chunk's
// whole picture for the bytes of one chunk of the largest rung.
//
// It works out what the view will have to pay for its bytes on the road ahead, plans the rungs that are
// worth that, and bids the same here. An access point serves the highest bid, so each chunk is bought at
// the cheapest place on the way, and a view that heads into a jam loads up first.
type market struct{}

var forecasts = sync.Pool{New: func() any { return new(forecast) }}

func (market) Guided() bool { return true }

func (market) Plan(now float64, s *Situation, p *Plan) {
	f, _ := forecasts.Get().(*forecast)
	defer forecasts.Put(f)
	f.survey(now, s, p)
	s.jam.review(now, s)
	f.findPrices(s.Ladder, radios)
	f.findPrices(s.Ladder, backhauls) // Its shortages stay, for findPremiums.
	if len(s.Ladder) > 1 {
		f.chooseRungs(s, p.Rungs)
	} else {
		f.findPremiums(s)
		f.planOneRung(s, p)
	}
	b := bidder{Situation: s, plan: p, now: now}
	for n := range f.blocks {
		b.bidFor(&f.blocks[n])
	}
	b.insure(f.blocks)
	b.coverStarved()
}

// planOneRung adds what only a view needs that has no smaller rung to turn to.
func (f *forecast) planOneRung(s *Situation, p *Plan) {
	const busy = 0.5
	p.LeaveWithin = 0
	if s.Site.Load.Backhaul > busy {
		p.LeaveWithin = leaveWithin
	}
	p.RescueBid = rescueMarkup * float64(f.blocks[0].prices[backhauls]+f.blocks[0].premium)
}

// chooseRungs plans the rungs that lose least in picture, steps and the price of their bytes.
func (f *forecast) chooseRungs(s *Situation, rungs []uint8) {
	cellular := float32(s.CellularPrice())
	slowness := unevenCellular * shortage(float32(s.Ladder.bitrate(0)), f.cellularRate)
	tooSlow := min(s.caution()*slowness, 1)
	markup := 1 + rungMarkup*s.caution()
	f.costs = f.costs[:0]
	for n := range f.blocks {
		b := &f.blocks[n]
		for left := b.wanted; left != 0; left &= left - 1 {
			var costs rungCosts
			for r, rung := range s.Ladder {
				price := markup * b.price(r, bits.TrailingZeros8(left))
				if price > cellular { // Cellular stands in as far as it is fast enough.
					price = cellular + tooSlow*(price-cellular)
				}
				costs[r] = float32(1-rung.Picture) + float32(rung.Size)*price
				if s.unsourced.bars(b, r, bits.TrailingZeros8(left)) || s.barsRung(b, r, bits.TrailingZeros8(left)) {
					costs[r] += float32(s.Ladder.stallPrice())
				}
			}
			f.costs = append(f.costs, costs)
		}
	}
	s.Ladder.cheapestPath(s.playing, f.costs, rungs[s.Clock.Next:])
}

// price gives what the roadside should ask for one of a block's chunks in a rung, if the block is watched.
func (b *block) price(rung, at int) float32 {
	switch {
	case b.lacking[rung]>>at&1 == 0:
		return 0
	case b.offered[rung]>>at&1 != 0:
		return b.saved(0) / b.watched
	}
	return b.saved(b.missed[rung][at]) / b.watched
}

// saved gives what a chunk in hand saves on the road ahead, if it has that chance of meeting no copy.
func (b *block) saved(missed float32) float32 { return missed*b.prices[backhauls] + b.prices[radios] }
