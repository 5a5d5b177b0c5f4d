package fetch

import (
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
)

// In a jam every link is full, and prices no longer keep a better picture from costing another view a stall.
// journal/jams.md has what each of these rules gains.
const (
	// Tablets crawl where they stay jamCrawl times as long as is usual. A route has a jam once they do so for jamSeconds
	// beyond that. Less of either takes the usual rush for one, for which the placement has allowed.
	jamCrawl, jamSeconds = 1.8, 25.0
	// A warning lasts warnedSeconds, since guessed routes come and go.
	warnedSeconds = 120.0
	// A warned view bids cushionBid for the lowest rung of what it lacks of the next cushionSeconds. More of either costs picture.
	cushionSeconds, cushionBid = 400.0, 1.5
	// mostCushionRelays bounds a plan's work. A contact brings fewer.
	mostCushionRelays = 64
	// Cellular is failing a site beyond failingStrain, and its district beyond failingSurcharge. A usual evening has either here and there.
	failingStrain, failingSurcharge = 0.15, 1.5
	// A crowd whose lowest rung would fill swampedRadio backhauls leaves the radio no time for better ones either. That matters
	// only where cellular is strained.
	swampedRadio = 2.25
)

// jam is what a view knows of one, here or ahead.
type jam struct {
	warnedUntil float64
	// crawled sums the seconds beyond jamCrawl on the route that is being walked.
	crawled float64
	// triage is set at a site where only the lowest rung is relayed, and strict where no better one is taken either.
	triage, strict bool
}

// swamping gives how many backhauls a site's crowd would fill with the lowest rung.
func (s *Situation) swamping(load *flow.Load) float64 {
	if load.BackhaulRate <= 0 { // One that is cut off has only its own copies to give.
		return 0
	}
	return float64(load.Crowd) * s.Ladder.bitrate(s.Ladder.Lowest()) / float64(load.BackhaulRate)
}

// pass takes in the next stop of a route.
func (j *jam) pass(now float64, s *Situation, stop Stop) {
	if s.swamping(stop.Load) < swampedRadio {
		return
	}
	j.crawled = max(j.crawled+float64(stop.Load.Stay)+s.Join-jamCrawl*stop.UsualStay, 0)
	if j.crawled > jamSeconds {
		j.warnedUntil = now + warnedSeconds
	}
}

// review decides on triage at the site in range, once the routes have been walked. One sign of trouble may be chance, so it takes two.
func (j *jam) review(now float64, s *Situation) {
	warned := now < j.warnedUntil
	strained := s.Site.Load.Strain > failingStrain
	full := s.Trip.modem.surcharge() > failingSurcharge
	twoSigns := warned && (strained || full) || strained && full
	swamping := s.swamping(&s.Site.Load)
	j.triage = twoSigns && swamping > 1
	j.strict = twoSigns && strained && swamping > swampedRadio
}

// barsRelay reports a chunk that triage does not let a view relay.
func (s *Situation) barsRelay(p Part) bool { return s.jam.triage && p.Rung < s.Ladder.Lowest() }

// barsRung reports a rung that triage does not let a view plan for one of a block's chunks.
func (s *Situation) barsRung(b *block, rung, at int) bool {
	const likely = 0.5
	switch {
	case !s.jam.triage || b.lacking[rung]>>at&1 == 0:
		return false
	case s.Stock.playable.Has(b.first + int32(at)):
		return true
	case rung == s.Ladder.Lowest():
		return false
	}
	needsRelay := b.offered[rung]>>at&1 == 0 && b.missed[rung][at] > likely
	return s.jam.strict || needsRelay
}

// bidForCushion has a view that heads for a jam bid for the lowest rung of the chunks that it has in none. In the jam
// itself that would only take the links from views that need them sooner.
func (b *bidder) bidForCushion(blocks []block) {
	isUpstream := b.now < b.jam.warnedUntil && b.swamping(&b.Site.Load) <= 1
	if !isUpstream || len(b.Ladder) == 1 {
		return
	}
	relays := 0
	for i := b.Stock.Missing(b.Clock.Next); i < b.Clock.Count(); i = b.Stock.Missing(i + 1) {
		n := int(i/guide.Block - b.Clock.Next/guide.Block)
		if n >= len(blocks) || b.Clock.Due(i) > b.now+cushionSeconds {
			return
		}
		p, bid := Part{i, b.Ladder.Lowest()}, cushionBid*blocks[n].watched
		if b.Site.Offers(p) {
			b.list(&b.plan.Takes, p, float64(bid))
		} else if relays < mostCushionRelays {
			missed := &blocks[n].missed
			b.list(&b.plan.Relays, p, float64(bid*missed[p.Rung][i%guide.Block]*missed[0][i%guide.Block]))
			relays++
		}
	}
}
