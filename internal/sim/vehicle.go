package sim

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// silence is how long a tablet waits on an access point that has lost power, and an access point on a
// tablet that has left, in seconds.
const silence = 0.85

// A vehicle is one tablet, with the real fetching code, and its passenger.
type vehicle struct {
	index int32
	wake  float64

	trip    *fetch.Trip
	contact int32 // the last one joined
	joined  bool
	leaveAt float64
	mail    []mail
	staged  []stagingAnswer
	lease   lessee

	views []int32 // still to come
	// lastView is the present, last or first view, under which control bytes are logged.
	lastView int32
	viewing
	carrier *carrier // nil without a stock

	cellular         transfer
	cellularGet      fetch.GetID // 0 while the link is idle
	cellularAt       float64     // up to when it has been moved
	cellularDistrict int32
	// cellularContact is the last contact entered, whose cellular signal holds until cellularUntil.
	cellularContact int
	cellularUntil   float64
}

// mail is an answer on its way to the tablet.
type mail struct {
	at      float64
	kind    mailKind
	offers  []bidding.Offer
	guide   *guide.Ask
	get     fetch.GetID
	verdict bidding.Verdict
}

type mailKind uint8

const (
	refusalMail mailKind = iota
	offerMail
	guideMail
)

func newVehicles(live *scenario.Live) []vehicle {
	vehicles := make([]vehicle, len(live.Vehicles))
	for i, v := range live.Vehicles {
		vehicles[i] = vehicle{index: int32(i), trip: fetch.NewTrip(), contact: -1, lastView: score.None}
		if v.RouteKnown {
			route := make([]int32, len(v.Contacts))
			for n, c := range v.Contacts {
				route[n] = c.AP
			}
			vehicles[i].trip.SetRoute(route)
		}
	}
	for i, view := range live.Views {
		v := &vehicles[view.Vehicle]
		v.views = append(v.views, int32(i))
		v.lastView = v.views[0]
	}
	return vehicles
}

// begin prepares a vehicle for a step at a station, or with nil for one out of range.
func (v *vehicle) begin(k *worker, s *station) {
	if seat := &k.roster.seats[v.index]; s != nil && v.contact != seat.contact {
		v.wake = min(v.wake, max(seat.join, k.now))
	}
	if len(v.staged) > 0 {
		v.readStaged()
	}
	if v.cellularGet != 0 {
		v.setCellularRate(k, k.now)
		v.wake = min(v.wake, v.cellular.endsAt(k.now), v.cellularUntil)
	}
}

func (v *vehicle) runAlone(k *worker) {
	for v.begin(k, nil); v.wake < k.end; {
		v.act(k, nil, max(v.wake, k.now))
	}
	v.moveCellular(k, k.end)
}

// act does all that is due, and sets the next wake.
func (v *vehicle) act(k *worker, s *station, now float64) {
	v.moveCellular(k, now)
	v.wake = min(v.drive(k, s, now), v.watch(k, s, now), v.carrier.fill(k, s, now))
	v.renewLease(k, s, now)
	if v.fetch == nil {
		return
	}
	if now >= v.lookUpAt && (!v.found || v.lacksManifest(k, s)) {
		v.lookUpAt, v.found = v.lookUp(k, s, now)
	}
	if now < v.lookUpAt {
		v.wake = min(v.wake, v.lookUpAt)
		return
	}
	if v.carrier != nil {
		v.carrier.supply(k, now)
	}
	v.readMail(k, s, now)
	for again := true; again; {
		v.fetch.Received(int64(v.cellular.moved))
		again = v.obey(k, s, now, v.fetch.Step(now))
	}
	v.wake = min(v.wake, v.fetchWake)
	for _, m := range v.mail {
		v.wake = min(v.wake, m.at)
	}
	if v.cellularGet != 0 {
		v.wake = min(v.wake, v.cellular.endsAt(now), v.cellularUntil)
	}
}

// drive joins and leaves access points, and gives the time of the next change.
func (v *vehicle) drive(k *worker, s *station, now float64) float64 {
	if seat := &k.roster.seats[v.index]; s != nil && v.contact != seat.contact {
		if now < seat.join {
			return seat.join
		}
		if v.contact = seat.contact; s.powered {
			v.joined, v.leaveAt = true, min(seat.leave, k.city.ScoreToS)
			v.trip.Enter(now, s.ap)
			s.tell(k, now, v, contactBytes(v.leaveAt-now))
		}
	}
	if v.joined && now >= v.leaveAt {
		v.joined, v.lastInRange = false, now
		v.trip.Leave()
		if s != nil {
			s.scheduler.Leave(now, bidding.Tablet(v.index))
			s.orphanSends(k, now, v)
		}
		v.hangUp(k, s, now)
	}
	if v.joined {
		return v.leaveAt
	}
	return math.Inf(1)
}

// hangUp ends all that is under way over the radio.
func (v *vehicle) hangUp(k *worker, s *station, now float64) {
	if s != nil {
		s.cut(k, now, v, allGets)
	}
	for _, m := range v.mail {
		if m.kind == refusalMail {
			v.fetch.Ended(now, m.get, 0, fetch.Cut)
		}
	}
	v.mail = v.mail[:0]
}

// wentSilent reports a send whose access point lost power. The tablet finds out by its own timer.
func (v *vehicle) wentSilent(k *worker, now float64, t *send) {
	v.leaveAt = min(v.leaveAt, now+silence)
	if t.get != stockGet {
		k.rows.Verdict(v.leaveAt - t.asked)
		k.admissions.count(true)
	}
	t.deliver(k, now)
}

func (v *vehicle) post(m mail) {
	v.mail, v.wake = append(v.mail, m), min(v.wake, m.at)
}

func (v *vehicle) readMail(k *worker, s *station, now float64) {
	v.mail = slices.DeleteFunc(v.mail, func(m mail) bool {
		switch {
		case m.at > now:
			return false
		case m.kind == offerMail:
			v.fetch.Offered(m.offers)
		case m.kind == guideMail:
			v.fetch.Guided(s.guide(k, now, v, m.guide))
		default:
			v.fetch.Answered(now, m.get, m.verdict)
		}
		return true
	})
}

// obey carries out the view's orders, and reports whether that gave the view news at once.
func (v *vehicle) obey(k *worker, s *station, now float64, o *fetch.Orders) (news bool) {
	v.fetchWake = o.Wake
	for _, id := range o.Cancels {
		if news = true; id == v.cellularGet {
			v.endCellular(k, now)
		} else if s != nil {
			s.cut(k, now, v, id)
		}
	}
	heard := v.joined && s.powered
	if len(o.Looks) > 0 && heard {
		v.look(k, s, now, o.Looks)
	}
	if o.Guide != nil && heard {
		// A tablet on a gateway learns which access point it has joined only from the welcome.
		v.post(mail{at: now + 2*s.cfg.RadioRTT + s.cfg.BackhaulRTT, kind: guideMail, guide: o.Guide})
	}
	for _, g := range o.Gets {
		if g.Cellular {
			v.startCellular(k, now, g)
		} else if !heard {
			v.leaveAt = min(v.leaveAt, now+silence)
			v.post(mail{at: v.leaveAt, get: g.ID, verdict: bidding.RadioBusy})
		} else if verdict := s.ask(k, now, v, g); verdict != bidding.Admitted {
			k.rows.Verdict(s.cfg.RadioRTT)
			v.post(mail{at: now + s.cfg.RadioRTT, get: g.ID, verdict: verdict})
		}
	}
	for _, st := range o.Stagings {
		if heard && s.reachesNeighbours() {
			k.stagings = append(k.stagings, staging{st, v.trackOf(st.Track), now, stagingSender{v.index, v.contact, v.view}, s.ap})
		}
	}
	return news
}

func (v *vehicle) look(k *worker, s *station, now float64, looks []bidding.Look) {
	offers := make([]bidding.Offer, len(looks))
	for rung, look := range looks {
		offers[rung] = s.scheduler.Look(now, bidding.Tablet(v.index), look, slices.Clone(v.placedAt(k, s, rung)))
	}
	s.noteVisit(k, now, looks[0])
	s.tell(k, now, v, welcomeBytes+offerBytes*len(looks))
	v.sawOffer(k, now, &offers[0])
	s.takeManifest(k, now, v)
	if len(looks) == 1 { // Of a ladder, most rungs are never relayed.
		s.fetchHashes(k, now, v.track.ID)
	}
	v.post(mail{at: now + s.cfg.RadioRTT, kind: offerMail, offers: offers})
}

func (v *vehicle) trackOf(id chunk.TrackID) *chunk.Track { return v.ladder[id-v.track.ID] }

// received tells the view of a transfer that has ended, whole or not.
func (v *vehicle) received(k *worker, now float64, id fetch.GetID, t *transfer) {
	v.wake = min(v.wake, now)
	if !t.done() {
		v.fetch.Ended(now, id, t.logged, fetch.Cut)
		return
	}
	v.noteWhole(k, now, &t.row)
	v.fetch.Ended(now, id, t.logged, fetch.Whole)
}
