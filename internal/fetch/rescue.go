package fetch

import (
	"velmora.example/roadside.git/internal/model/bidding"
)

// rescue sees to the chunks that are due soon and whole in no rung.
func (r *radio) rescue(now float64) {
	for i := r.Stock.Missing(r.Clock.Next); i < r.Clock.Count(); i = r.Stock.Missing(i + 1) {
		from := r.Clock.Due(i) - rescueLead
		if now <= from {
			r.desk.wakeBy(now, from)
			return
		}
		if !r.desk.asked.Has(i) && (i == r.Clock.First || !r.cellular.brings(now, i)) {
			r.rescueChunk(now, i)
		}
	}
}

// rescueChunk asks for a chunk in the best rung, from the planned one down, that the access point or cellular
// can still bring. A step down bids what a hole would cost. A start and the lowest rung are the view's floor,
// for which an access point takes back what it has promised to others.
func (r *radio) rescueChunk(now float64, i int32) {
	const tieBreak = 0.01
	opening := i == r.Clock.First
	aim, _ := r.bestBuy(r.plan.Part(i), tieBreak)
	for p := aim; p.Rung < len(r.Ladder); p.Rung++ {
		by := relay
		if r.Site.Offers(p) {
			by = take
		}
		if r.canRescue(now, p, by) && r.Stock.makeUrgentRoom(p, r.Clock.Next) {
			floor := r.starting(i) || p.Rung > 0 && p.Rung == r.Ladder.Lowest()
			bid := r.urgency(now, p, by)
			if !r.late(now, i) {
				bid = max(bid, r.plan.RescueBid)
			}
			if floor || p != aim {
				bid = max(bid, r.Ladder.holePrice(p.Rung))
			}
			if opening && p.Rung == r.Ladder.Lowest() {
				bid *= openingBid
			}
			r.ask(now, p, by, bidding.Request{Worth: float32(bid), Opening: floor})
			return
		}
		if !opening && r.cellular.wouldBring(now, p) {
			return
		}
	}
}

// starting reports a chunk of the view's start. With one rung, that is all which no plan had time to ask for.
func (r *radio) starting(i int32) bool {
	played := r.Clock.track.Start(i) - r.Clock.track.Start(r.Clock.First)
	return i == r.Clock.First || len(r.Ladder) == 1 && played < rescueLead
}

func (r *radio) canRescue(now float64, p Part, by way) bool {
	inTime := p.Rung == r.Ladder.Lowest() || now+r.leastTime(now, p, by) < r.Clock.Due(p.Index)
	mustWait := p.Index > r.Clock.Next && r.isReserved(now, by)
	return inTime && !mustWait && !r.leftToCellular(now, p.Index, by) && r.possible(now, p, by)
}

func (r *radio) leftToCellular(now float64, i int32, by way) bool {
	works := r.cellularWorks(now)
	return by == relay && i != r.Clock.First && works && r.Clock.Due(i) < now+r.plan.LeaveWithin
}
