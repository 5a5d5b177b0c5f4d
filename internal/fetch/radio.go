package fetch

import (
	"math"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/flow"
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
		c.offer, c.offered, c.planned = offer, true, math.Inf(-1)
		v.fallback.hear(float64(offer.Load.Slowness))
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

func (v *View) stepRadio(now float64, f Forecast) {
	c := &v.contact
	if c.number != v.trip.contacts {
		*c = contact{number: v.trip.contacts, looked: now - lookAgainAfter, refused: c.refused, takes: c.takes[:0], relays: c.relays[:0]}
	}
	if !v.trip.inRange || c.distrusted || v.missing(v.next) == v.track.Count {
		return
	}
	v.trip.time(f.Flow)
	if now >= c.looked+lookAgainAfter {
		look := &serve.Look{Track: v.track.ID}
		if !c.offered {
			look.Stay = float32(v.trip.entered + v.stay(f) - now)
		}
		look.Slowness, v.fallback.measured = float32(v.fallback.measured), 0
		c.looked, v.pending.Look = now, look
	}
	if !c.offered {
		v.wakeBy(now, c.looked+lookAgainAfter)
		return
	}
	if now >= c.planned+v.replanEvery() {
		c.planned, c.leave = now, v.trip.entered+v.stay(f)
		c.takes, c.relays, v.fallback.early = c.takes[:0], c.relays[:0], v.fallback.early[:0]
		clear(c.refused)
		if v.cfg.Policy == Full {
			v.planByWorth(now, f)
		} else {
			v.planInOrder(now)
		}
	}
	v.wakeBy(now, c.planned+v.replanEvery())
	v.request(now)
}

func (v *View) replanEvery() float64 {
	if v.cfg.Policy == Full {
		return replanEvery
	}
	return v.track.Seconds + 0.1
}

// stay is how long the whole of this contact is likely to last, after joining.
func (v *View) stay(f Forecast) float64 {
	t, to := v.trip, flow.None
	if len(t.route) > 0 {
		to = t.route[0]
	}
	return float64(f.Flow.Pass(t.from, t.ap, to).Stay)*t.lately - v.cfg.Join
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
	for ; relays < openRelays && now >= c.relayAfter && v.requestBest(now, &c.relays, true); relays++ {
	}
}

// requestBest asks for the best choice that is still open, and reports whether there was one.
func (v *View) requestBest(now float64, from *choices, relay bool) bool {
	c := &v.contact
	for len(*from) > 0 {
		best := from.pop()
		i := best.index
		if i < v.next || v.have.Has(i) || v.asked.Has(i) || c.refused.Has(i) || relay && i != v.first && v.fallback.reserves(i) || !v.makeRoom(i) {
			continue
		}
		if relay && v.cfg.Policy == Full && v.leaveToCellular(now, i) {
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
	return v.cfg.CellularRate > 0 && i != v.first && v.hardship() == 0 && v.nominal(i) < now+leaveWithin &&
		float64(v.contact.offer.Load.BackhaulTaken[flow.Levels/2]) > leaveBusy
}

// within gives a request's deadline: the first that can still be met of the fallback's last call, the
// chunk's own and the player's. So an access point that fails its promise leaves time for cellular.
// A player that waits anyway takes the chunk as soon as it can be had.
func (v *View) within(now float64, i int32, relay bool) float64 {
	least := float64(v.track.Size(i)-v.piece(i)) / v.cfg.LinkRate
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
