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
	// mostInsuredRelays bounds a plan's work. A contact brings fewer.
	mostInsuredRelays = 64
	// Cellular is failing a site beyond failingStrain, and its district beyond failingSurcharge. A usual evening has either here and there.
	failingStrain, failingSurcharge = 0.15, 1.5
	// A crowd whose lowest rung would fill swampedRadio backhauls leaves the radio no time for better ones either. That matters
	// only where cellular is strained.
	swampedRadio = 2.25
)

// A crowd that the radio can't keep playing even in the lowest rung drains each view's buffer for as long as it lasts, and it
// travels with the view. Lesser crowds hardly stall, and insurance would only cost them picture. journal/insurance.md has the trials.
const (
	// A view is exposed at a site whose crowd would fill exposedRadio of a radio's peak rate with the lowest rung, and stays so in
	// crowds of caughtRadio. So is one whose route has exposedSeconds of such sites, or of dark ones where cellular is failing.
	exposedRadio, caughtRadio, exposedSeconds = 1.0, 0.5, 60.0
	// It bids insuredBid for the lowest rung of what it lacks of the next insuredSeconds. More has those that only follow
	// the crowd, and never reach it, outbid their own picture.
	insuredSeconds, insuredBid = 600.0, 2.5
	// In a crowd of caughtRadio it is likely to need all that it can get, and outbids any better rung.
	caughtSeconds, caughtBid = 900.0, 10
)

// jam is what a view knows of one, here or ahead.
type jam struct {
	warnedUntil, exposedUntil float64
	// crawled sums the seconds beyond jamCrawl on the route that is being walked, and exposed those at sites that expose a view.
	crawled, exposed float64
	// dark sums those at dark sites, and failing says that cellular is failing here or somewhere on the way.
	dark    float64
	failing bool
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

// fillsRadio reports a crowd whose lowest rung would take over that share of a radio's peak rate.
func (s *Situation) fillsRadio(load *flow.Load, share float64) bool {
	return float64(load.Crowd)*s.Ladder.bitrate(s.Ladder.Lowest()) > share*s.RadioRate
}

// begin starts on a route.
func (j *jam) begin(now float64, s *Situation) {
	m := &s.Trip.modem
	j.crawled, j.exposed, j.dark = 0, 0, 0
	j.failing = m.district > failingSurcharge || m.pace.isFull(now)
}

// pass takes in the next stop of a route.
func (j *jam) pass(now float64, s *Situation, stop Stop) {
	if stop.Dark {
		j.dark += stop.UsualStay
	} else if s.fillsRadio(stop.Load, exposedRadio) {
		j.exposed += stop.Stay
	}
	j.failing = j.failing || stop.Load.Surcharge > failingSurcharge
	if j.exposed > exposedSeconds || j.failing && j.dark > exposedSeconds {
		j.exposedUntil = now + warnedSeconds
	}
	if s.swamping(stop.Load) < swampedRadio {
		return
	}
	j.crawled = max(j.crawled+float64(stop.Load.Stay)+s.Join-jamCrawl*stop.UsualStay, 0)
	if j.crawled > jamSeconds {
		j.warnedUntil = now + warnedSeconds
	}
}

// review decides on triage at the site in range, once the routes have been walked. One sign of trouble may be chance, so it takes two,
// or the origin's pace, which is the word of a whole district.
func (j *jam) review(now float64, s *Situation) {
	warned := now < j.warnedUntil
	strained := s.Site.Load.Strain > failingStrain
	full := s.Trip.modem.surcharge() > failingSurcharge
	twoSigns := warned && (strained || full) || strained && full || s.Trip.modem.pace.isFull(now)
	swamping := s.swamping(&s.Site.Load)
	j.triage = twoSigns && swamping > 1
	j.strict = twoSigns && strained && swamping > swampedRadio
	if s.fillsRadio(&s.Site.Load, exposedRadio) || now < j.exposedUntil && s.fillsRadio(&s.Site.Load, caughtRadio) {
		j.exposedUntil = now + warnedSeconds
	}
}

// barsRelay reports a chunk that triage does not let a view relay.
func (s *Situation) barsRelay(p Part) bool { return s.jam.triage && p.Rung < s.Ladder.Lowest() }

// barsRung reports a rung that triage does not let a view plan for one of a block's chunks.
func (s *Situation) barsRung(b *block, rung, at int) bool {
	const likely = 0.5
	switch {
	case !s.jam.triage || b.lacking[rung]>>at&1 == 0:
		return false
	case s.Buffer.playable.Has(b.first+int32(at)) && !s.isResort(s.Buffer.best(b.first+int32(at))):
		return true
	case rung == s.Ladder.Lowest():
		return false
	}
	needsRelay := b.offered[rung]>>at&1 == 0 && b.missed[rung][at] > likely
	return s.jam.strict || needsRelay
}

// insure has a view that may soon lose both links bid for the smallest form of the chunks that it has in none. The backhaul
// goes first to the lowest rung that no site ahead has. A last resort is small enough to get at the last moment.
func (b *bidder) insure(blocks []block) {
	var seconds float64
	var bid float32
	switch {
	case b.hasResort() && (b.jam.triage || b.Trip.modem.pace.isFull(b.now)):
		seconds, bid = resortSeconds, resortBid
	case !b.hasResort() && len(b.Ladder) > 1 && b.now < b.jam.exposedUntil:
		seconds, bid = insuredSeconds, insuredBid
		if b.fillsRadio(&b.Site.Load, caughtRadio) {
			seconds, bid = caughtSeconds, caughtBid
		}
	default:
		return
	}
	relays := 0
	for i := b.Buffer.Missing(b.Clock.Next); i < b.Clock.Count(); i = b.Buffer.Missing(i + 1) {
		n := int(i/guide.Block - b.Clock.Next/guide.Block)
		if n >= len(blocks) || b.Clock.Due(i) > b.now+seconds {
			return
		}
		p, worth := Part{i, b.floor()}, float64(bid*blocks[n].watched)
		if b.Site.Offers(p) {
			b.list(&b.plan.Takes, p, worth)
		} else if relays < mostInsuredRelays {
			if !b.hasResort() {
				worth *= float64(blocks[n].missed[p.Rung][i%guide.Block])
			}
			b.list(&b.plan.Relays, p, worth)
			relays++
		}
	}
}
