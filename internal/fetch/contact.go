package fetch

import (
	"cmp"
	"math"

	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/guide"
	"velmora.example/roadside.git/internal/serve"
)

// contact is the view's dealings with the access point in range.
type contact struct {
	number int // the trip's count of contacts when this one began
	looked float64
	// offers has one for each rung once offered is set. load and rate come with them.
	offers  []serve.Offer
	offered bool
	load    flow.Load
	rate    float64
	// After a refusal for load, nothing is taken or relayed until these times.
	takeAfter, relayAfter float64
	// retries counts the refusals of the view's first chunk.
	retries int
	// distrusted is set once the access point has sent a whole chunk that failed its hash.
	distrusted bool

	// guided is when the guide was last asked for, and guideBy when planning stops waiting for it.
	guided, guideBy float64

	planned, leave float64
	staged         bool
	takes, relays  choices
}

const (
	lookAgainAfter = 30
	mostRetries    = 3
	refusalPause   = 0.5
)

// Offered reports the answers to Orders.Looks. With none, it takes back the offers in hand. The view
// keeps the offers' sets, and may change them.
func (v *View) Offered(offers []serve.Offer) {
	c := &v.contact
	if c.number != v.trip.contacts {
		return
	}
	c.offers = append(c.offers[:0], make([]serve.Offer, len(v.rungs))...)
	copy(c.offers, offers)
	if len(offers) > 0 {
		c.load, c.rate = offers[0].Load, float64(offers[0].Rate)
	}
	if !c.offered {
		v.trip.modem.hear(&c.load)
	}
	c.offered, c.planned = true, math.Inf(-1)
}

// has reports whether the access point offers a chunk.
func (c *contact) has(p Part) bool {
	return c.offers[p.Rung].Placed.Has(p.Index) || c.offers[p.Rung].Spare.Has(p.Index)
}

// offeredWord gives 64 chunks of a rung's offer, as bits.
func (c *contact) offeredWord(rung int, word int32) uint64 {
	return c.offers[rung].Placed.Word(word) | c.offers[rung].Spare.Word(word)
}

// refused notes a refusal. A chunk that the passenger awaits is asked for again at once, with more
// time, unless there is a smaller rung to try.
func (v *View) refused(now float64, p Part, verdict serve.Verdict) {
	c := &v.contact
	switch verdict {
	case serve.NotHeld:
		if c.offered {
			c.offers[p.Rung].Placed.Remove(p.Index)
			c.offers[p.Rung].Spare.Remove(p.Index)
		}
	case serve.NoBackhaul, serve.NoRoom:
		c.relayAfter = now + replanEvery
	case serve.OverQuota:
		c.takeAfter, c.relayAfter = now+refusalPause, now+refusalPause
	case serve.RadioBusy, serve.BackhaulBusy:
		awaited := p.Index == v.first || v.choosesRungs() && p.Index == v.next
		if awaited && c.retries < mostRetries && (p.Rung == v.lowest() || !v.choosesRungs()) {
			c.retries, c.planned = c.retries+1, math.Inf(-1)
			return
		}
	default:
	}
	v.rungs[p.Rung].refused.Add(p.Index)
}

func (c *contact) ended(g get, outcome Outcome) {
	if outcome == Corrupt {
		c.distrusted, c.planned = c.distrusted || g.from == 0, math.Inf(-1)
	}
}

func (v *View) stepRadio(now float64) {
	c := &v.contact
	if c.number != v.trip.contacts {
		*c = contact{
			number: v.trip.contacts, looked: now - lookAgainAfter, guided: math.Inf(-1),
			offers: c.offers[:0], takes: c.takes[:0], relays: c.relays[:0],
		}
	}
	if !v.trip.inRange || c.distrusted || v.firstOutside(v.rungs[0].have, v.next) == v.track.Count {
		return
	}
	if v.cfg.Policy.guided() && v.outlook.follow(v.trip) {
		c.guided = math.Inf(-1)
	}
	if now >= c.looked+lookAgainAfter {
		v.look(now)
	}
	v.askGuide(now)
	if !c.offered {
		v.wakeBy(now, c.looked+lookAgainAfter)
		return
	}
	if now < c.guideBy && v.due(v.missing(v.next)) > now+guideLead {
		v.wakeBy(now, c.guideBy)
		return
	}
	if now >= c.planned+v.replanEvery() {
		v.plan(now)
	}
	v.wakeBy(now, c.planned+v.replanEvery())
	v.request(now)
}

// look asks what the access point has of each rung. The first look also tells it of the tablet.
func (v *View) look(now float64) {
	c, m := &v.contact, &v.trip.modem
	for _, r := range v.rungs {
		v.pending.Looks = append(v.pending.Looks, serve.Look{Track: r.track.ID})
	}
	first := &v.pending.Looks[0]
	first.CellularRate, first.Strain = float32(m.measured), float32(v.strain())
	if !c.offered {
		first.Stay = float32(v.leave() - now)
	}
	m.measured, c.looked = 0, now
}

// askGuide asks for the road ahead with each look, as soon as the access point is known.
func (v *View) askGuide(now float64) {
	c := &v.contact
	if v.cfg.Policy.guided() && c.guided < c.looked && v.trip.ap != flow.None && guide.Covers(len(v.rungs), v.track.Count) {
		c.guided, c.guideBy = now, now+guideWait
		v.pending.Guide = v.outlook.question(v.trip)
	}
}

func (v *View) plan(now float64) {
	c := &v.contact
	c.planned, c.leave = now, v.leave()
	c.takes, c.relays = c.takes[:0], c.relays[:0]
	v.fallback.early = v.fallback.early[:0]
	for _, r := range v.rungs {
		clear(r.refused)
	}
	switch v.cfg.Policy {
	case Full:
		v.planByWorth(now)
	case Greedy:
		v.planGreedily(now)
	default:
		v.planInOrder(now)
	}
}

func (v *View) replanEvery() float64 {
	if v.cfg.Policy.guided() {
		return replanEvery
	}
	return v.track.Seconds + 0.1
}

// leave is when this contact is likely to end.
func (v *View) leave() float64 { return v.trip.entered + v.outlook.stay*v.trip.lately - v.cfg.Join }

// linkRate is what the radio in range should give this tablet.
func (v *View) linkRate(now float64) float64 {
	const fresh = 1 // second for which the rate of an offer still holds
	c := &v.contact
	if now < c.looked+fresh && c.rate > 0 {
		return c.rate
	}
	return cmp.Or(float64(c.load.LinkRate), v.cfg.LinkRate)
}
