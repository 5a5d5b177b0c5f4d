package sim

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/score"
	"velmora.example/roadside.git/internal/serve"
)

// A station is one access point: the real scheduler, on modelled links.
type station struct {
	ap        int32
	cfg       serve.Config
	scheduler *serve.Scheduler
	powered   bool
	events    []scenario.Event
	stagings  []staging

	sends      []send
	pulls      []pull
	lastTicket serve.Ticket
	wake       float64
	stale      bool // the grants

	version            uint64
	spareRoom          int64
	fillClass          serve.FillClass
	fillRate           float64
	fillLeft           float64
	filled, viewerTook float64 // in this step
	originFactor       float64
}

// A send is an admitted request.
type send struct {
	transfer
	ticket  serve.Ticket
	vehicle *vehicle
	get     fetch.GetID
	asked   float64
}

type pull struct {
	transfer
	chunk chunk.ID
}

func newStations(city *scenario.City) []station {
	stations := make([]station, len(city.APs))
	for i, ap := range city.APs {
		cfg := serve.Config{
			RadioRate: scenario.BytesPerSecond(city.RadioAPMbps), LinkRate: scenario.BytesPerSecond(city.RadioLinkMbps),
			BackhaulRate: scenario.BytesPerSecond(ap.BackhaulMbps), RadioRTT: city.RadioRTTMs / 1000, BackhaulRTT: city.BackhaulRTTMs / 1000,
		}
		stations[i] = station{ap: int32(i), cfg: cfg, scheduler: serve.New(cfg), powered: true, originFactor: 1}
	}
	return stations
}

// run takes the station and the vehicles at it through one step.
func (s *station) run(k *worker, members []*vehicle) {
	s.begin(k)
	for _, v := range members {
		v.begin(k, s)
	}
	for now := k.now; ; {
		s.applyEvents(k, now)
		for again := true; again; {
			for _, v := range members {
				if v.wake <= now {
					v.act(k, s, now)
				}
			}
			again = (s.stale || s.wake <= now) && s.grant(k, now)
		}
		next := s.nextEvent(now)
		for _, v := range members {
			next = min(next, v.wake)
		}
		s.move(k, now, min(next, k.end))
		if now = next; now >= k.end {
			break
		}
	}
	for _, v := range members {
		v.moveCellular(k, k.end)
	}
	if s.filled+s.viewerTook > 0 {
		// The control plane limits the origin's filling, so the throttle only has to leave it room.
		k.used.origin.moved += k.plane.Filled(s.ap, k.now, k.end, int64(math.Round(s.filled)), int64(s.viewerTook), k.rows)
	}
}

// begin takes in what the control plane and other stations did in the last step.
func (s *station) begin(k *worker) {
	s.filled, s.viewerTook = 0, 0
	if !s.powered {
		s.stagings = s.stagings[:0]
		return
	}
	room, class, fill := k.plane.Disk(s.ap)
	if s.fillLeft = float64(fill); fill <= 0 {
		class = serve.NoFill
	}
	if room != s.spareRoom || class != s.fillClass || s.originFactor != k.shared.origin.factor {
		s.spareRoom, s.fillClass, s.originFactor, s.stale = room, class, k.shared.origin.factor, true
		s.scheduler.SetSpareRoom(room)
		s.scheduler.SetFill(class)
	}
	if version := k.plane.Version(s.ap); version != s.version {
		s.version = version
		s.withdrawUnplaced(k)
	}
	s.answerStaging(k)
}

// withdrawUnplaced ends the sends of copies that are no longer offered.
func (s *station) withdrawUnplaced(k *worker) {
	for i := len(s.sends) - 1; i >= 0; i-- {
		if t := &s.sends[i]; t.row.Kind == score.Placed && !t.vehicle.placedAt(k, s).Has(t.row.Chunk) {
			s.withdraw(k, k.now, i, serve.NotHeld)
		}
	}
}

func (s *station) applyEvents(k *worker, now float64) {
	for ; len(s.events) > 0 && s.events[0].At <= now; s.events = s.events[1:] {
		switch e := s.events[0]; {
		case e.Kind == scenario.Backhaul:
			s.cfg.BackhaulRate, s.stale = scenario.BytesPerSecond(e.Value), true
			s.scheduler.SetBackhaul(s.cfg.BackhaulRate)
		case e.Kind == scenario.APDown || s.powered && e.Kind == scenario.APWiped:
			for len(s.sends) > 0 {
				t := s.finish(k, len(s.sends)-1)
				t.vehicle.wentSilent(k, now, &t)
			}
			s.dropPulls(k)
			s.scheduler, s.powered = serve.New(s.cfg), e.Kind != scenario.APDown
			s.spareRoom, s.fillClass, s.fillRate = 0, serve.NoFill, 0
		default:
			s.powered = true
		}
	}
}

func (s *station) dropPulls(k *worker) {
	for i := range s.pulls {
		s.pulls[i].log(k.rows)
	}
	s.pulls = s.pulls[:0]
}

// grant steps the scheduler and sets the rates. It reports whether a vehicle has news.
func (s *station) grant(k *worker, now float64) (news bool) {
	g := s.scheduler.Step(now)
	s.stale, s.wake, s.fillRate = false, g.Wake, g.FillRate
	for _, w := range g.Withdrawn {
		s.withdraw(k, now, s.sendAt(w.Ticket), w.Verdict)
	}
	for _, id := range g.Abandoned {
		if at := s.pullAt(id); at >= 0 {
			s.pulls[at].log(k.rows)
			s.pulls = slices.Delete(s.pulls, at, at+1)
		}
	}
	for i := range s.sends {
		t := &s.sends[i]
		t.rate = 0
		for _, granted := range g.Sends {
			if granted.Ticket == t.ticket {
				t.rate = granted.Rate
			}
		}
	}
	for i := range s.pulls {
		s.pulls[i].rate = 0
	}
	for _, granted := range g.Pulls {
		at := s.pullAt(granted.Chunk)
		if at < 0 {
			at = len(s.pulls)
			s.pulls = append(s.pulls, pull{chunk: granted.Chunk, transfer: transfer{
				row:  score.Row{Kind: score.Pull, AP: s.ap, Title: k.plane.Title(granted.Chunk.Track), Chunk: granted.Chunk.Index, From: score.Origin},
				size: float64(k.city.ChunkBytes), ready: now + s.cfg.BackhaulRTT,
			}})
		}
		s.pulls[at].rate = granted.Rate * s.originFactor
	}
	return len(g.Withdrawn) > 0
}

func (s *station) sendAt(ticket serve.Ticket) int {
	for i := range s.sends {
		if s.sends[i].ticket == ticket {
			return i
		}
	}
	return -1
}

func (s *station) pullAt(id chunk.ID) int {
	for i := range s.pulls {
		if s.pulls[i].chunk == id {
			return i
		}
	}
	return -1
}

func (s *station) nextEvent(now float64) float64 {
	next := s.wake
	if len(s.events) > 0 {
		next = min(next, s.events[0].At)
	}
	for i := range s.sends {
		next = min(next, s.sends[i].endsAt(now))
	}
	for i := range s.pulls {
		next = min(next, s.pulls[i].endsAt(now))
	}
	return next
}

// move runs the links from one time to the next, and ends the transfers that are then over.
func (s *station) move(k *worker, from, to float64) {
	for i := len(s.sends) - 1; i >= 0; i-- {
		t := &s.sends[i]
		if t.rate <= 0 {
			continue
		}
		if s.scheduler.Sent(t.ticket, t.move(from, to, k.rows)); t.done() {
			ended := s.finish(k, i)
			ended.vehicle.received(k, to, ended.get, &ended.transfer)
		}
	}
	for i := len(s.pulls) - 1; i >= 0; i-- {
		p := &s.pulls[i]
		if p.rate <= 0 {
			continue
		}
		moved := p.move(from, to, k.rows)
		s.viewerTook += moved
		k.used.origin.count(moved/s.originFactor, moved)
		if s.scheduler.Pulled(p.chunk, moved); p.done() {
			p.log(k.rows)
			s.scheduler.PullEnded(p.chunk, true)
			k.cached(s.ap, p.chunk)
			s.pulls, s.stale = slices.Delete(s.pulls, i, i+1), true
		}
	}
	s.filled = min(s.filled+s.fillRate*(to-from), s.fillLeft)
}

// ask puts a tablet's request to the scheduler.
func (s *station) ask(k *worker, now float64, v *vehicle, g fetch.Get) serve.Verdict {
	r, kind := g.Request, score.Passed
	if v.placedAt(k, s).Has(r.Chunk.Index) {
		kind = score.Placed
	}
	s.lastTicket++
	size := v.track.Size(r.Chunk.Index)
	verdict := s.scheduler.Ask(now, s.lastTicket, serve.Tablet(v.index), r, size, kind == score.Placed)
	if verdict == serve.Admitted {
		if kind == score.Placed {
			k.cached(s.ap, r.Chunk)
		}
		s.stale = true
		s.sends = append(s.sends, send{ticket: s.lastTicket, vehicle: v, get: g.ID, asked: now, transfer: transfer{
			row:  score.Row{Kind: kind, AP: s.ap, View: v.view, Title: k.live.Views[v.view].Title, Chunk: r.Chunk.Index},
			size: float64(size - r.From), ready: now + s.cfg.RadioRTT,
		}})
	}
	return verdict
}

// finish logs a send and takes it off the radio.
func (s *station) finish(k *worker, at int) send {
	t := s.sends[at]
	t.log(k.rows)
	s.scheduler.Finish(t.ticket)
	s.sends, s.stale = slices.Delete(s.sends, at, at+1), true
	return t
}

func (s *station) withdraw(k *worker, now float64, at int, why serve.Verdict) {
	t := s.finish(k, at)
	k.rows.Verdict(now - t.asked + s.cfg.RadioRTT)
	if t.logged > 0 {
		t.vehicle.received(k, now, t.get, &t.transfer)
	} else {
		t.vehicle.post(mail{at: now + s.cfg.RadioRTT/2, get: t.get, verdict: why})
	}
}

// cut ends a vehicle's sends: all of them, or the one of the given get.
func (s *station) cut(k *worker, now float64, v *vehicle, only fetch.GetID) {
	for i := len(s.sends) - 1; i >= 0; i-- {
		if s.sends[i].vehicle == v && (only == allGets || s.sends[i].get == only) {
			t := s.finish(k, i)
			v.received(k, now, t.get, &t.transfer)
		}
	}
}

const allGets fetch.GetID = 0
