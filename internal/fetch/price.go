package fetch

import (
	"math/bits"

	"velmora.example/roadside.git/internal/model/flow"
)

// byLevel has a figure for each level of bid.
type byLevel [flow.Levels]float32

// levelBids are the middles of the levels, and the last is where it begins.
var levelBids = func() (bids byLevel) {
	for k := range bids {
		bids[k] = (flow.Prices[k] + flow.Prices[min(k+1, flow.Levels-1)]) / 2
	}
	return bids
}()

// findPrices gives each block the price that it can expect on one kind of link. That is above a level if the
// view, buying at that level, would run short by this block or a later one: bytes in hand ease every later
// shortage too.
func (f *forecast) findPrices(ladder Ladder, link int) {
	f.findShortages(ladder, link)
	top := float32(max(stallShare*ladder.stallPrice(), ladder[0].Track.Seconds))
	var spans, worst byLevel
	for k := range spans {
		end := top
		if k+1 < flow.Levels {
			end = min(flow.Prices[k+1], top)
		}
		spans[k] = max(end-flow.Prices[k], 0)
	}
	for n := len(f.blocks) - 1; n >= 0; n-- {
		for k, chance := range f.shortages[n] {
			if chance > worst[k] {
				worst[k] = chance
			}
			f.blocks[n].prices[link] += spans[k] * worst[k]
		}
	}
}

// findPremiums follows findPrices for the backhauls. A view that runs short in a full district stalls, where
// elsewhere it would only be late. So it bids more for all that is due until then.
func (f *forecast) findPremiums(s *Situation) {
	surcharge, level := float32(s.Trip.modem.district), flow.Level(oneRungPrice)
	for n := range f.blocks {
		b := &f.blocks[n]
		if b.stops > 0 {
			surcharge = b.surcharges / b.stops
		}
		b.premium = premiumShare * surcharge * f.shortages[n][level]
	}
	for n := len(f.blocks) - 2; n >= 0; n-- {
		f.blocks[n].premium = max(f.blocks[n].premium, f.blocks[n+1].premium)
	}
}

// findShortages gives, for each block and level, the chance that the block is watched and that the road has by
// then not supplied the rungs which are worth that level's price. A road that is forecast to get better may stay as it is here.
func (f *forecast) findShortages(ladder Ladder, link int) {
	f.shortages = append(f.shortages[:0], make([]byLevel, len(f.blocks))...)
	var need, have byLevel
	for n := range f.blocks {
		b := &f.blocks[n]
		var losses rungCosts
		for r, rung := range ladder {
			losses[r] = float32(bits.OnesCount8(b.wanted)) * float32(1-rung.Picture)
		}
		needs := b.needs[link][:len(ladder)]
		for k, bid := range levelBids {
			best, least := 0, losses[0]+bid*needs[0]
			for r := 1; r < len(needs); r++ {
				cost := losses[r] + bid*needs[r]
				if cost < least {
					best, least = r, cost
				}
			}
			have[k] += b.supply[link][k]
			need[k] += needs[best]
			margin := lesser(f.margin*float32(ladder[best].Size), need[k])
			chance := shortage(need[k]+margin, have[k])
			asHere := f.here[link][k] * b.ahead
			if asHere < have[k] {
				chance += f.staysAsHere * (shortage(need[k]+margin, asHere) - chance)
			}
			f.shortages[n][k] = b.watched * chance
		}
	}
}

// shortage gives the chance that a need exceeds a supply, both being rough.
func shortage(need, have float32) float32 {
	if need <= 0 {
		return 0
	}
	ratio := have / need
	root := 1 / (1 + supplyTrust*ratio*ratio)
	return root * root
}
