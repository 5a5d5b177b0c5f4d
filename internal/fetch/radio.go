package fetch

import (
	"cmp"
	"math"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/guide"
	"velmora.example/roadside.git/internal/serve"
)

// contact is the view's dealings with the access point in range.
type contact struct {
	number  int // the trip's count of contacts when this one began
	looked  float64
	offer   serve.Offer
	offered bool
	// refused are the chunks not to ask for again before the next plan.
	refused chunk.Set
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
	// Requests kept open at once, so that the links never wait for a round trip.
	openTakes      = 2
	lookAgainAfter = 30
	mostRetries    = 3
	refusalPause   = 0.5
)

// Offered reports the answer to a Look. The view keeps the offer's sets, and may change them.
func (v *View) Offered(offer serve.Offer) {
	if c := &v.contact; c.number == v.trip.contacts {
		if !c.offered {
			v.trip.modem.hear(&offer.Load)
		}
		c.offer, c.offered = offer, true
		c.planned = math.Inf(-1)
	}
}

func (c *contact) has(i int32) bool { return c.offer.Placed.Has(i) || c.offer.Spare.Has(i) }

// refuse notes a refusal. A chunk that the passenger awaits is asked for again at once, with more time.
func (c *contact) refuse(now float64, g get, verdict serve.Verdict, awaited bool) {
	switch verdict {
	case serve.NotHeld:
		c.offer.Placed.Remove(g.index)
		c.offer.Spare.Remove(g.index)
	case serve.NoBackhaul, serve.NoRoom:
		c.relayAfter = now + replanEvery
	case serve.OverQuota:
		c.takeAfter, c.relayAfter = now+refusalPause, now+refusalPause
	case serve.RadioBusy, serve.BackhaulBusy:
		if awaited && c.retries < mostRetries {
			c.retries, c.planned = c.retries+1, math.Inf(-1)
			return
		}
	default:
	}
	c.refused.Add(g.index)
}

func (c *contact) ended(g get, outcome Outcome) {
	if outcome == Corrupt {
		c.distrusted, c.planned = c.distrusted || g.from == 0, math.Inf(-1)
	}
}

func (v *View) stepRadio(now float64) {
	c := &v.contact
	if c.number != v.trip.contacts {
		*c = contact{number: v.trip.contacts, looked: now - lookAgainAfter, guided: math.Inf(-1), refused: c.refused, takes: c.takes[:0], relays: c.relays[:0]}
	}
	if !v.trip.inRange || c.distrusted || v.missing(v.next) == v.track.Count {
		return
	}
	if v.cfg.Policy.guided() {
		v.outlook.follow(v.trip)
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

func (v *View) look(now float64) {
	c, m := &v.contact, &v.trip.modem
	look := &serve.Look{Track: v.track.ID, CellularRate: float32(m.measured), Strain: float32(v.strain())}
	if !c.offered {
		look.Stay = float32(v.leave() - now)
	}
	m.measured = 0
	c.looked, v.pending.Look = now, look
}

// askGuide asks for the road ahead with each look, as soon as the access point is known.
func (v *View) askGuide(now float64) {
	c := &v.contact
	if v.cfg.Policy.guided() && c.guided < c.looked && v.trip.ap != flow.None && v.track.Count <= guide.MaxChunks {
		c.guided, c.guideBy = now, now+guideWait
		v.pending.Guide = v.outlook.question(v.trip)
	}
}

func (v *View) plan(now float64) {
	c := &v.contact
	c.planned, c.leave = now, v.leave()
	c.takes, c.relays = c.takes[:0], c.relays[:0]
	v.fallback.early = v.fallback.early[:0]
	clear(c.refused)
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
	if now < c.looked+fresh && c.offer.Rate > 0 {
		return float64(c.offer.Rate)
	}
	return cmp.Or(float64(c.offer.Load.LinkRate), v.cfg.LinkRate)
}

// request keeps the best of the planned takes and relays open.
func (v *View) request(now float64) {
	c := &v.contact
	takes, relays := 0, 0
	for _, g := range v.gets {
		switch {
		case g.cellular:
		case g.relay:
			relays++
		default:
			takes++
		}
	}
	for ; takes < openTakes && now >= c.takeAfter && v.requestBest(now, &c.takes, false); takes++ {
	}
	for ; relays < int(openRelays) && now >= c.relayAfter && v.requestBest(now, &c.relays, true); relays++ {
	}
}

// requestBest asks for the best choice that is still open, and reports whether there was one.
func (v *View) requestBest(now float64, from *choices, relay bool) bool {
	c := &v.contact
	for len(*from) > 0 {
		best := from.pop()
		i := best.index
		if i < v.next || v.have.Has(i) || v.asked.Has(i) || c.refused.Has(i) || relay && i != v.first && v.reserves(i) || !v.makeRoom(i) {
			continue
		}
		if relay && v.cfg.Policy.guided() && v.leaveToCellular(now, i) {
			c.refused.Add(i)
			continue
		}
		v.order(get{index: i, relay: relay}, serve.Request{
			Within: float32(v.within(now, i, relay)), Stay: float32(c.leave - now), Worth: best.worth, Opening: i == v.first,
		})
		return true
	}
	return false
}

// leaveToCellular reports a chunk that is too near its deadline to be worth a busy backhaul.
func (v *View) leaveToCellular(now float64, i int32) bool {
	busy := v.cfg.Policy == Greedy || float64(v.contact.offer.Load.BackhaulTaken[flow.Levels/2]) > leaveBusy
	return v.cfg.CellularRate > 0 && i != v.first && v.hardship() == 0 && v.nominal(i) < now+leaveWithin && busy
}

// within gives a request's deadline: the first that can still be met of the fallback's last call, the
// chunk's own and the player's. So an access point that fails its promise leaves time for cellular.
// A player that waits anyway takes the chunk as soon as it can be had.
func (v *View) within(now float64, i int32, relay bool) float64 {
	least := float64(v.track.Size(i)-v.piece(i)) / v.linkRate(now)
	if rate := float64(v.contact.offer.Load.BackhaulRate); relay && rate > 0 {
		least += float64(v.track.Size(i)) / rate
	}
	if i == v.first {
		return max(v.nominal(i)-now, least*(1.15+0.5*float64(v.contact.retries)))
	}
	for _, deadline := range [...]float64{min(v.nominal(i), v.lastCall(i)), v.nominal(i), v.due(i)} {
		if deadline-now > least {
			return deadline - now
		}
	}
	return 2*least + v.track.Seconds
}
