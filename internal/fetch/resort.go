package fetch

import "slices"

// A title's last resort lies below its ladder, and no policy plans it. It is fetched only for a chunk that the lowest
// rung may leave the player waiting for. journal/last-resort.md has what each of these rules gains.
const (
	// Cellular is counted on for the lowest rung while that takes under sureLoad of it.
	sureLoad = 0.6
	// A view that is alone on a link that is too slow spends its cushion down to resortCushion seconds first.
	resortCushion = 16.0
	// A start waits up to startPatience seconds longer for the lowest rung.
	startPatience = 0.7
	// At a site that uses under quietShare of its radio and backhaul, any chunk waits up to quietPatience seconds longer for it.
	quietShare, quietPatience = 0.5, 0.25
	// A stranded view reads the last resort resortAhead seconds ahead. More takes the link from views with nothing in hand.
	resortAhead = 60.0
	// In a jam a view bids resortBid, which is above any rung's, for the last resort of what it lacks of the next resortSeconds.
	// More seconds take the backhaul from the lowest rung.
	resortSeconds, resortBid = 25.0, 60.0
)

// floor gives the rung below which there is nothing: the last resort, or else the ladder's lowest.
func (s *Situation) floor() int { return len(s.rungs) - 1 }

func (s *Situation) hasResort() bool { return len(s.rungs) > len(s.Ladder) }

func (s *Situation) isResort(rung int) bool { return rung >= len(s.Ladder) }

// holePrice is the ladder's, which the last resort leaves as it is.
func (s *Situation) holePrice(rung int) float64 {
	if s.isResort(rung) {
		return s.rungs.stallPrice()
	}
	return s.Ladder.holePrice(rung)
}

// orResort gives the last resort in place of a chunk's lowest rung, if the link is not to bring that by a time.
func (c *cellular) orResort(now float64, p Part, by float64) Part {
	if c.hasResort() && p.Rung == c.Ladder.Lowest() && (c.Trip.modem.pace.barsLowest(now) || c.mayStall(now, p, by)) {
		p.Rung = c.floor()
	}
	return p
}

func (c *cellular) mayStall(now float64, p Part, by float64) bool {
	load, spare := c.load(p.Rung), by-now-c.time(p)
	isStart := p.Index == c.Clock.First
	switch {
	case c.alone(now) && c.stranded(now):
		// It may have crossed into a fuller district than its pace is for. There a strong signal's lowest rung
		// would leave a weak one too little even for the last resort.
		crowds := c.Trip.modem.pace.isSlow(now) && load > strandedLoad
		return isStart || spare < 0 || crowds || load > stepUpLoad
	case isStart:
		return spare < -startPatience
	case c.isResort(c.likely(p.Index - 1)): // Going in and out loses more than staying.
		return spare < 0 || load > stepUpLoad || load > sureLoad && spare < resortCushion
	}
	return spare < 0 || c.alone(now) && load > stayLoad && spare < resortCushion
}

// keepsUp reports a link that can be left to bring the lowest rung.
func (c *cellular) keepsUp(now float64) bool {
	return c.CellularRate > 0 && !c.silent(now) && c.load(c.Ladder.Lowest()) <= sureLoad && !c.Trip.modem.pace.barsLowest(now)
}

// sparesNothing reports a chunk in the lowest rung whose last resort would come hardly sooner.
func (r *radio) sparesNothing(now float64, p Part, by way) bool {
	if !r.hasResort() || p.Rung != r.Ladder.Lowest() || max(r.Site.Load.Radio, r.Site.Load.Backhaul) >= quietShare {
		return false
	}
	resort := Part{p.Index, r.floor()}
	return r.leastTime(now, p, by) < r.leastTime(now, resort, r.wayFor(resort))+quietPatience
}

// resort asks for the last resort of a chunk that is due soon, and can be asked for in no other rung. Nothing is left
// after that, so a refusal holds only for a moment.
func (r *radio) resort(now float64, i int32, aim Part) {
	if !r.hasResort() || r.cellular.keepsUp(now) {
		return
	}
	p := Part{i, r.floor()}
	r.refusals = slices.DeleteFunc(r.refusals, func(no refusal) bool { return no.Part == p && now >= no.at+refusalPause })
	r.desk.wakeBy(now, now+refusalPause)
	if r.canRescue(now, p, r.wayFor(p)) && r.Buffer.makeUrgentRoom(p, r.Clock.Next) {
		r.askUrgently(now, p, aim)
	}
}
