package fetch

import (
	"velmora.example/roadside.git/internal/model/bidding"
)

// rescue sees to the chunks that are due soon and whole in no rung.
func (r *radio) rescue(now float64) {
	for i := r.Buffer.Missing(r.Clock.Next); i < r.Clock.Count(); i = r.Buffer.Missing(i + 1) {
		from := r.Clock.Due(i) - rescueLead
		if now <= from {
			r.desk.wakeBy(now, from)
			return
		}
		switch {
		case r.isOpening() && i == r.Clock.First:
			r.raiseOpening(now)
		case r.isOpening() && r.awaitsPlan(now): // Its rung is not yet known.
			r.desk.wakeBy(now, now)
			return
		case !r.desk.asked.Has(i) && (i == r.Clock.First || !r.cellular.brings(now, i)):
			r.rescueChunk(now, i)
		}
	}
}

// rescueChunk asks for a chunk in the best rung, from the planned one down, that the access point or cellular
// can still bring. A start has no time for a second try, so it asks for the lowest rung beside that.
func (r *radio) rescueChunk(now float64, i int32) {
	const tieBreak = 0.01
	opening := i == r.Clock.First
	aim, _ := r.bestBuy(r.plan.Part(i), tieBreak)
	for p := aim; p.Rung < len(r.Ladder); p.Rung++ {
		by := r.wayFor(p)
		if r.canRescue(now, p, by) && r.Buffer.makeUrgentRoom(p, r.Clock.Next) {
			if opening {
				r.insure(now, p, aim)
			}
			r.askUrgently(now, p, aim)
			return
		}
		if !opening && (r.isOpening() || r.cellular.wouldBring(now, p)) {
			return
		}
	}
	r.resort(now, i, aim)
}

func (r *radio) wayFor(p Part) way {
	if r.Site.Offers(p) {
		return take
	}
	return relay
}

// askUrgently bids what a hole would cost, for a step down from the aim. A start and the lowest rung are the
// view's floor, for which an access point takes back what it has promised to others.
func (r *radio) askUrgently(now float64, p, aim Part) {
	by, isLowest := r.wayFor(p), p.Rung >= r.Ladder.Lowest()
	floor := r.starting(p.Index) || p.Rung > 0 && isLowest
	bid := r.urgency(now, p, by)
	if !r.late(now, p.Index) {
		bid = max(bid, r.plan.RescueBid)
	}
	if floor || p != aim {
		bid = max(bid, r.holePrice(p.Rung))
	}
	if p.Index == r.Clock.First && isLowest {
		bid *= openingBid
	}
	if r.takeTurn(now, p, by, float32(bid)) {
		r.ask(now, p, by, bidding.Request{Worth: float32(bid), Opening: floor})
	}
}

// starting reports a chunk of the view's start. With one rung, that is all which no plan had time to ask for.
func (r *radio) starting(i int32) bool {
	played := r.Clock.track.Start(i) - r.Clock.track.Start(r.Clock.First)
	return i == r.Clock.First || len(r.Ladder) == 1 && played < rescueLead
}

func (r *radio) canRescue(now float64, p Part, by way) bool {
	least := r.leastTime(now, p, by)
	if p.Index == r.Clock.First {
		least *= startMargin
	}
	isLast := p.Rung == r.floor() || p.Rung == r.Ladder.Lowest() && r.cellular.keepsUp(now) || r.sparesNothing(now, p, by)
	inTime := isLast || now+least < r.Clock.Due(p.Index)
	mustWait := p.Index > r.Clock.Next && r.isReserved(now, by)
	return inTime && !mustWait && !r.leftToCellular(now, p.Index, by) && r.possible(now, p, by)
}

func (r *radio) leftToCellular(now float64, i int32, by way) bool {
	works := r.cellularWorks(now)
	return by == relay && i != r.Clock.First && works && r.Clock.Due(i) < now+r.plan.LeaveWithin
}
