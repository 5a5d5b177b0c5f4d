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

// A vehicle is one tablet, with the real fetching code. Its seats share its radio, its modem and its disk.
type vehicle struct {
	index int32
	wake  float64

	trip    *fetch.Trip
	contact int32 // the last one joined
	joined  bool
	leaveAt float64
	lease   lessee

	seats []seat
	// lastView is the present, last or first view, under which control bytes are logged.
	lastView int32
	carrier  *carrier // nil without a stock
	modem    modem
}

// A seat is the place of one passenger after another.
type seat struct {
	*vehicle
	views []int32 // still to come
	viewing
	// due is when it next has to act. The vehicle's wake is never later.
	due float64
	// acts is set while the vehicle acts for it.
	acts   bool
	mail   []mail
	staged []stagingAnswer

	cellular    transfer
	cellularGet fetch.GetID // 0 while it has none
}

// wakeBy has the seat act by some time.
func (v *seat) wakeBy(at float64) { v.due, v.wake = min(v.due, at), min(v.wake, at) }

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
	vehicles, seats := make([]vehicle, len(live.Vehicles)), live.Seats()
	for i, v := range live.Vehicles {
		vehicles[i] = vehicle{index: int32(i), trip: fetch.NewTrip(), contact: -1, lastView: score.None, seats: make([]seat, seats[i])}
		for n := range seats[i] {
			vehicles[i].seats[n].vehicle = &vehicles[i]
		}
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
		v.seats[view.Seat].views = append(v.seats[view.Seat].views, int32(i))
		if v.lastView == score.None {
			v.lastView = int32(i)
		}
	}
	return vehicles
}

// begin prepares a vehicle for a step at a station, or with nil for one out of range.
func (v *vehicle) begin(k *worker, s *station) {
	if stop := &k.roster.stops[v.index]; s != nil && v.contact != stop.contact {
		v.wake = min(v.wake, max(stop.join, k.now))
	}
	for i := range v.seats {
		if len(v.seats[i].staged) > 0 {
			v.seats[i].readStaged()
		}
	}
	if v.modem.gets > 0 {
		v.setCellularRate(k, k.now)
		v.awaitCellular(k.now)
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
	joined, contact := v.joined, v.contact
	wake := v.drive(k, s, now)
	// A seat waits for its own time, so that forty don't all act on the news of each.
	allAct := len(v.seats) == 1 || v.joined != joined || v.contact != contact
	for i := range v.seats {
		if seat := &v.seats[i]; allAct || seat.due <= now {
			seat.due, seat.acts = seat.watch(k, s, now), true
		}
	}
	v.wake = min(wake, v.carrier.fill(k, s, now))
	v.renewLease(k, s, now)
	for i := range v.seats {
		if seat := &v.seats[i]; seat.acts && seat.fetch != nil {
			seat.step(k, s, now)
		}
	}
	for called := v.trip.Called(now); called != nil; called = v.trip.Called(now) {
		v.seats[called.Seat].step(k, s, now)
	}
	for i := range v.seats {
		v.wake, v.seats[i].acts = min(v.wake, v.seats[i].due), false
	}
}

// step has a view find its title, and then fetch.
func (v *seat) step(k *worker, s *station, now float64) {
	if now >= v.lookUpAt && (!v.found || v.lacksManifest(k, s)) {
		v.lookUpAt, v.found = v.lookUp(k, s, now)
	}
	if now < v.lookUpAt {
		v.wakeBy(v.lookUpAt)
		return
	}
	if v.carrier != nil {
		v.carrier.supply(k, now, v)
	}
	v.readMail(k, s, now)
	for again := true; again; {
		v.fetch.Received(int64(v.cellular.moved))
		again = v.obey(k, s, now, v.fetch.Step(now))
	}
	v.wakeBy(v.fetchWake)
	for _, m := range v.mail {
		v.wakeBy(m.at)
	}
	v.awaitGet(now)
}

// drive joins and leaves access points, and gives the time of the next change.
func (v *vehicle) drive(k *worker, s *station, now float64) float64 {
	if stop := &k.roster.stops[v.index]; s != nil && v.contact != stop.contact {
		if now < stop.join {
			return stop.join
		}
		if v.contact = stop.contact; s.powered {
			v.joined, v.leaveAt = true, min(stop.leave, k.city.ScoreToS)
			v.trip.Enter(now, s.ap)
			s.tell(k, now, v, contactBytes(v.leaveAt-now))
		}
	}
	if v.joined && now >= v.leaveAt {
		v.joined = false
		v.trip.Leave()
		if s != nil {
			s.scheduler.Leave(now, bidding.Tablet(v.index))
			s.orphanSends(k, now, v)
		}
		for i := range v.seats {
			v.seats[i].lastInRange = now
			v.seats[i].hangUp(k, s, now)
		}
	}
	if v.joined {
		return v.leaveAt
	}
	return math.Inf(1)
}

// hangUp ends all that the seat has under way over the radio.
func (v *seat) hangUp(k *worker, s *station, now float64) {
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

func (v *seat) post(m mail) {
	v.mail = append(v.mail, m)
	v.wakeBy(m.at)
}

func (v *seat) readMail(k *worker, s *station, now float64) {
	v.mail = slices.DeleteFunc(v.mail, func(m mail) bool {
		switch {
		case m.at > now:
			return false
		case m.kind == offerMail:
			v.fetch.Offered(m.offers)
		case m.kind == guideMail:
			v.fetch.Guided(s.guide(k, now, v.vehicle, m.guide))
		default:
			v.fetch.Answered(now, m.get, m.verdict)
		}
		return true
	})
}

// obey carries out the view's orders, and reports whether that gave the view news at once.
func (v *seat) obey(k *worker, s *station, now float64, o *fetch.Orders) (news bool) {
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
			k.stagings = append(k.stagings, staging{st, v.trackOf(st.Track), now, v.sender(), s.ap})
		}
	}
	return news
}

func (v *seat) look(k *worker, s *station, now float64, looks []bidding.Look) {
	offers := make([]bidding.Offer, len(looks))
	for rung, look := range looks {
		offers[rung] = s.scheduler.Look(now, bidding.Tablet(v.index), look, slices.Clone(v.placedAt(k, s, rung)))
	}
	s.noteVisit(k, now, looks[0])
	s.tell(k, now, v.vehicle, welcomeBytes+offerBytes*len(looks))
	v.sawOffer(k, now, &offers[0])
	s.takeManifest(k, now, v)
	if len(looks) == 1 { // Of a ladder, most rungs are never relayed.
		s.fetchHashes(k, now, v.track.ID)
	}
	v.post(mail{at: now + s.cfg.RadioRTT, kind: offerMail, offers: offers})
}

func (v *seat) trackOf(id chunk.TrackID) *chunk.Track { return v.ladder[id-v.track.ID] }

// received tells the view of a transfer that has ended, whole or not.
func (v *seat) received(k *worker, now float64, id fetch.GetID, t *transfer) {
	v.wakeBy(now)
	if t.row.Kind == score.Cellular && t.logged > 0 && len(v.seats) > 1 {
		v.byCellular.Add(t.row.Chunk)
	}
	if !t.done() {
		v.fetch.Ended(now, id, t.logged, fetch.Cut)
		return
	}
	v.noteWhole(k, now, &t.row)
	v.fetch.Ended(now, id, t.logged, fetch.Whole)
	v.share(k, now, &t.row)
}

// share offers a chunk that has just become whole to the other seats that play its title.
func (v *seat) share(k *worker, now float64, whole *score.Row) {
	for i := range v.seats {
		other, part := &v.seats[i], fetch.Part{Index: whole.Chunk, Rung: int(whole.Rendition) - k.firstRung}
		if other == v || other.fetch == nil || other.track.ID != v.track.ID || !other.found || !other.fetch.Share(part) {
			continue
		}
		other.wakeBy(now)
		row := score.Row{Kind: score.Kept, View: other.view, Title: whole.Title, Chunk: whole.Chunk, Rendition: whole.Rendition, Start: now, End: now}
		row.Bytes = v.ladder[part.Rung].Size(part.Index)
		if v.byCellular.Has(part.Index) {
			row.Kind = score.KeptCellular
		}
		k.rows.Add(row)
		other.noteWhole(k, now, &row)
	}
}
