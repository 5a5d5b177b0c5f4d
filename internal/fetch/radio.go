package fetch

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
)

const (
	// A contact that lasts is looked at and planned again this often, in seconds.
	lookEvery, planEvery = 30, 15
	// guideWait is the seconds that a plan waits for its guide, which takes two round trips.
	guideWait = 0.2
	// So many takes and relays are kept open, so that no link waits for a round trip, and the backhaul has a choice.
	openTakes, openRelays = 2, 3
	// refusalPause is the seconds until a link that has no room for a bid is tried again. It doubles until the next plan.
	refusalPause = 1
	mostRetries  = 3
	// mostNoRelay is the longest pause, in seconds, before an access point that has no backhaul is asked to relay again.
	mostNoRelay = 4
	// awaitedPause is the seconds after which a refused chunk that is awaited, and has no other way, is asked for again.
	awaitedPause = 2
	// mostPleas bounds the doubling of a deadline from half a second, for a chunk that has no other way.
	mostPleas = 6
)

// radio deals with the access point in range: it looks, has the policy plan, and asks for the plan's choices.
type radio struct {
	*shared
	contact
	cellular *cellular
	stager   *stager
}

// contact is what begins afresh at each access point.
type contact struct {
	number int // the trip's count of contacts when this one began
	// looked and planned are when those were last done. askedGuide is when the guide was last asked for,
	// and guideBy when planning stops waiting for it.
	looked, planned, askedGuide, guideBy float64
	// unguided is set if that guide did not come.
	unguided bool
	// refusals are the chunks not to ask for again before the next plan, unless they are pardoned.
	refusals []refusal
	// plannedFrom is the chunk that was next to be played at the last plan.
	plannedFrom int32
	// After a refusal for load, nothing is taken or relayed ahead of time until these times. pauses are how long that was.
	after, pauses [2]float64
	// noRelay is the time until which the access point is taken to be unable to relay, and noRelayPause how long that was.
	noRelay, noRelayPause float64
	// retries counts the refusals of a chunk for which the passenger waits.
	retries int
	// pleas counts the further refusals of the chunk pleadFor, which has no other way.
	pleas    int
	pleadFor int32
	// distrusted is set once the access point has sent a whole chunk that failed its hash.
	distrusted bool
}

type refusal struct {
	Part
	at float64
}

func (r *radio) replan() { r.planned = math.Inf(-1) }

func (r *radio) step(now float64) {
	if r.number != r.Trip.contacts {
		r.contact = contact{number: r.Trip.contacts, looked: math.Inf(-1), askedGuide: math.Inf(-1), refusals: r.refusals[:0]}
		r.Site = Site{offers: r.Site.offers}
		r.stager.done = false
	}
	if !r.Trip.inRange || r.distrusted || r.Buffer.imperfect(r.Clock.Next) == r.Clock.Count() {
		return
	}
	if now >= r.looked+lookEvery && r.takeTurn(now, Part{Index: r.Buffer.imperfect(r.Clock.Next)}, looking, 0) {
		r.look(now)
	}
	if math.IsInf(r.looked, -1) {
		return
	}
	r.askGuide(now)
	r.desk.wakeBy(now, r.looked+lookEvery)
	if !r.Site.offered {
		return
	}
	if now < r.noRelay {
		r.desk.wakeBy(now, r.noRelay)
	}
	r.pardon(now)
	r.rescue(now)
	r.desk.cancel(func(g get) bool { return g.Index > r.Clock.Next && r.isReserved(now, g.way) }) // What has come is kept.
	if now < r.guideBy {
		r.desk.wakeBy(now, r.guideBy)
		return
	}
	if now >= r.planned+planEvery || r.outrun(now) || r.isCrowdedOut() {
		r.planned, r.plannedFrom, r.refusals = now, r.Clock.Next, r.refusals[:0]
		r.plan.clearChoices()
		clear(r.pauses[:])
		r.stager.forget(now)
		r.countSharers()
		r.Policy.Plan(now, &r.Situation, &r.plan)
		r.stager.stage(now)
	}
	r.desk.wakeBy(now, r.planned+planEvery)
	if r.pleading() && !r.Buffer.playable.Has(r.pleadFor) { // Later chunks would only fill the link.
		return
	}
	r.keepOpen(now, &r.plan.Takes, take, openTakes)
	r.keepOpen(now, &r.plan.Relays, relay, openRelays)
}

// isReserved reports a way that later chunks must leave to an overdue one, on a tablet without cellular. A relay may be
// waiting for the backhaul, so beside that a take goes on unless the Wi-Fi is slower than the film.
func (r *radio) isReserved(now float64, by way) bool {
	next := r.Clock.Next
	at := slices.IndexFunc(r.desk.open, func(g get) bool { return g.Index == next && !g.cancelled })
	if r.CellularRate > 0 || at < 0 || r.Buffer.playable.Has(next) {
		return false
	}
	if now < r.Clock.Due(next) {
		r.desk.wakeBy(now, r.Clock.Due(next))
		return false
	}
	awaited := r.desk.open[at]
	isWeak := r.Site.linkRate(now, r.LinkRate) < r.rungs.bitrate(awaited.Rung)
	return awaited.way == take || by == relay || isWeak
}

// outrun reports a reader that is ahead of playback, and has come to a chunk that the plan has not brought.
// That chunk may have found no room, and it is too early for its rescue.
func (r *radio) outrun(now float64) bool {
	next := r.Clock.Next
	coming := r.Buffer.playable.Has(next) || r.desk.asked.Has(next)
	return next != r.plannedFrom && !coming && r.Clock.Due(next) >= now+rescueLead
}

// look asks what the access point has of each rung. The first look also tells it of the tablet.
func (r *radio) look(now float64) {
	orders := &r.desk.pending
	for _, rung := range r.rungs {
		orders.Looks = append(orders.Looks, bidding.Look{Track: rung.Track.ID})
	}
	first := &orders.Looks[0]
	r.Trip.modem.tell(first)
	first.Strain = float32(r.cellular.strain())
	playing := r.Trip.scheduler.playing()
	if !r.Site.offered && (playing <= 1 || r.Trip.scheduler.greeted != r.number) { // The access point begins to measure its link afresh.
		first.Stay = float32(r.Leave(now) - now)
	}
	r.Trip.scheduler.greeted = r.number
	if playing > 1 {
		for i := range orders.Looks {
			orders.Looks[i].Seats = uint8(min(playing, bidding.MostSeats))
		}
	}
	if !r.hasLooked {
		r.playback.seat.begun++
	}
	r.looked, r.hasLooked = now, true
}

// askGuide asks for the road ahead with each look, as soon as the access point is known.
func (r *radio) askGuide(now float64) {
	if !r.Policy.Guided() {
		return
	}
	afresh := r.Outlook.follow(r.Trip)
	wanted := afresh || r.askedGuide < r.looked
	if wanted && r.Trip.ap != flow.None && guide.Covers(len(r.Ladder), r.Clock.Count()) {
		r.askedGuide, r.guideBy = now, now+guideWait
		r.desk.pending.Guide = r.Outlook.question(r.Trip)
	}
}

func (r *radio) offered(offers []bidding.Offer) {
	if r.number != r.Trip.contacts {
		return
	}
	first := !r.Site.offered
	r.Site.hear(offers, len(r.rungs), r.looked)
	if first {
		r.Trip.modem.hear(&r.Site.Load)
	}
	r.replan()
}

func (r *radio) guided(a *guide.Answer) {
	if r.number != r.Trip.contacts {
		return
	}
	r.guideBy, r.unguided = math.Inf(-1), a == nil
	if a != nil && r.Outlook.fits(a) {
		r.unsourced = unsourced{} // The origin is there.
		r.Trip.learn(a)
		r.Outlook.learn(a, r.Trip.ap, r.Clock.Next)
		r.replan()
	}
}

// refused notes a refusal. The last chance for a chunk that the passenger awaits is asked for again at
// once, with more time.
func (r *radio) refused(now float64, g get, verdict bidding.Verdict) {
	switch verdict {
	case bidding.NotHeld:
		r.Site.retract(g.Part)
		r.stepBelow(g)
	case bidding.NoBackhaul: // It may be back in a moment.
		if now >= r.noRelay {
			r.noRelayPause = min(max(2*r.noRelayPause, refusalPause), mostNoRelay)
			r.noRelay = now + r.noRelayPause
		}
		if g.way == relay {
			r.plan.Relays.Add(g.Part, float64(g.bid))
			return
		}
	case bidding.NoRoom:
		r.noRelay = now + planEvery
	case bidding.OverQuota, bidding.Outbid:
		r.backOff(now, g.way)
		r.choices(g.way).Add(g.Part, float64(g.bid))
		if r.Clock.Due(g.Index) > now+rescueLead {
			return
		}
	default:
		awaited := g.Index == r.Clock.Next && g.Rung == r.floor()
		if awaited && r.retries < mostRetries && (len(r.Ladder) > 1 || g.Index == r.Clock.First) {
			r.retries++
			return
		}
		if awaited && r.plead(now) {
			return
		}
	}
	r.refusals = append(r.refusals, refusal{g.Part, now})
}

// pardon forgets the refusals of the next chunk after a pause, if it has no other way. Whatever the access point
// lacked may be back, and the passenger would otherwise wait for the next plan.
func (r *radio) pardon(now float64) {
	next := r.Clock.Next
	if r.Buffer.playable.Has(next) || r.desk.asked.Has(next) {
		return
	}
	r.refusals = slices.DeleteFunc(r.refusals, func(no refusal) bool {
		if no.Index != next {
			return false
		}
		if now < no.at+awaitedPause {
			r.desk.wakeBy(now, no.at+awaitedPause)
			return false
		}
		return !r.cellularWorks(now)
	})
}

func (r *radio) cellularWorks(now float64) bool { return r.CellularRate > 0 && !r.cellular.silent(now) }

// plead reports whether to ask for the next chunk again, with twice the time. This tablet's link may be far
// slower than the access point's usual one, and without cellular a late chunk is better than none.
func (r *radio) plead(now float64) bool {
	if r.cellularWorks(now) {
		return false
	}
	if !r.pleading() {
		r.pleadFor, r.pleas = r.Clock.Next, 0
	}
	r.pleas++
	if r.pleas > mostPleas {
		r.pleas = 0
	}
	return r.pleas > 0
}

func (r *radio) pleading() bool { return r.pleas > 0 && r.pleadFor == r.Clock.Next }

// backOff counts the refusals of requests that were sent together as one.
func (r *radio) backOff(now float64, by way) {
	if now >= r.after[by] {
		r.pauses[by] = max(2*r.pauses[by], refusalPause)
	}
	r.after[by] = now + r.pauses[by]
}

func (r *radio) choices(by way) *Choices {
	if by == relay {
		return &r.plan.Relays
	}
	return &r.plan.Takes
}

// cheated notes a chunk that failed its hash.
func (r *radio) cheated(g get) {
	r.distrusted = r.distrusted || g.from == 0
	r.replan()
}

// keepOpen keeps the best choices asked for. A get that bids much less than a choice doesn't hold its place.
func (r *radio) keepOpen(now float64, from *Choices, by way, open int) {
	if now < r.after[by] {
		r.desk.wakeBy(now, r.after[by])
		return
	}
	if by == relay && now < r.noRelay || r.isReserved(now, by) {
		return
	}
	for len(*from) > 0 {
		at := from.best()
		if r.desk.count(by, (*from)[at].bid/overtake) >= open {
			return
		}
		p := (*from)[at].part()
		wanted := r.wants(now, p, by) && !r.comesForAnother(p, math.Inf(1))
		if wanted && !r.takeTurn(now, p, by, (*from)[at].bid) {
			return
		}
		best := from.remove(at)
		if wanted && r.Buffer.makeRoom(p, r.Clock.Next) {
			r.ask(now, p, by, bidding.Request{Worth: best.bid})
		}
	}
}

// wants reports whether a choice is still to be asked for.
func (r *radio) wants(now float64, p Part, by way) bool {
	i := p.Index
	switch {
	case i < r.Clock.Next || r.Buffer.Has(p) || r.desk.asked.Has(i) || !r.possible(now, p, by):
		return false
	case r.cellular.fetching.Index == i:
		return false
	case r.Buffer.playable.Has(i):
		return now+r.leastTime(now, p, by) < r.HandBy(i)
	}
	return r.Clock.Due(i) >= now+rescueLead && !r.leftToCellular(now, i, by)
}

func (r *radio) possible(now float64, p Part, by way) bool {
	refused := slices.ContainsFunc(r.refusals, func(no refusal) bool { return no.Part == p })
	return !refused && (by == take || now >= r.noRelay && (r.isResort(p.Rung) || !r.isStarved(&r.Site.Load)))
}

func (r *radio) ask(now float64, p Part, by way, request bidding.Request) {
	request.Within = float32(r.within(now, p, by))
	request.Stay = float32(r.Leave(now) - now)
	if r.doubted {
		request.Worth, request.Opening = min(request.Worth, doubtedBid), false
	}
	r.order(now, p, by, request)
}

// leastTime is what a chunk takes from the access point in range, if nothing is ahead of it.
func (r *radio) leastTime(now float64, p Part, by way) float64 {
	least := r.Buffer.rest(p) / r.Site.linkRate(now, r.LinkRate)
	backhaul := float64(r.Site.Load.BackhaulRate)
	if by == relay && backhaul > 0 {
		least += float64(r.rungs.bytes(p)) / backhaul
	}
	return least
}

// within gives a request's deadline: cellular's last call if that can still be met, so that an access
// point that fails its promise leaves time to fall back. A player that waits anyway takes the chunk as
// soon as it can be had.
func (r *radio) within(now float64, p Part, by way) float64 {
	if r.Buffer.playable.Has(p.Index) {
		return r.HandBy(p.Index) - now
	}
	least := r.leastTime(now, p, by)
	soonest := least*(1.15+0.5*float64(r.retries)) + cellularRoundTrip
	due := r.Clock.Due(p.Index) - now
	call := r.cellular.lastCall(p.Index) - now
	switch {
	case r.pleading() && p.Index == r.pleadFor:
		return math.Ldexp(max(due, soonest, 0.5), r.pleas)
	case p.Index == r.Clock.First:
		return max(due, soonest)
	case due-r.behind() > least && due-r.behind() < call:
		return due - r.behind()
	case call > least:
		return call
	case due > least:
		return due
	}
	return 2 * soonest
}
