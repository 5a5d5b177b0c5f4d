package fetch

import (
	"math"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/guide"
)

// View is the fetching for one playback of one ladder. A seek starts another view.
type View struct {
	shared
	radio    radio
	cellular cellular
	stager   stager
}

// shared is what the parts of a view work on.
type shared struct {
	Situation
	plan Plan
	desk desk
	// hasLooked is set once it has, at any access point.
	hasLooked bool
}

// NewView starts playing at the given chunk. The ladder has one or more tracks with the same chunk
// times, largest first, and at most MaxRungs. The last may be a last resort.
func NewView(cfg Config, trip *Trip, now float64, tracks []*chunk.Track, first int32) *View {
	if cfg.Policy == nil {
		cfg.Policy = market{}
	}
	track := tracks[0]
	rungs, ladder := newLadder(tracks)
	v := new(View)
	v.Situation = Situation{
		Config: cfg, Trip: trip, Ladder: ladder, rungs: rungs, playing: NoRung,
		Clock:   Clock{First: first, Next: first, track: track, epoch: now + cfg.Startup - track.Start(first)},
		Buffer:  newBuffer(rungs, cfg.Room),
		Outlook: newOutlook(cfg.Seed, tracks[:len(ladder)]),
		Awaited: chunk.NewSet(track.Count),
	}
	v.plan = Plan{Rungs: make([]uint8, track.Count)}
	v.desk = desk{buffer: &v.Buffer, asked: chunk.NewSet(track.Count), pending: Orders{Wake: math.Inf(1)}}
	v.stager = stager{shared: &v.shared}
	v.cellular = cellular{shared: &v.shared, fetching: noPart}
	v.radio = radio{shared: &v.shared, cellular: &v.cellular, stager: &v.stager, contact: contact{number: -1}}
	trip.scheduler.join(now, v)
	return v
}

// Holds reports a whole, verified chunk that the tablet has from an earlier view.
func (v *View) Holds(p Part) {
	if p.Index >= v.Clock.Next && p.Index < v.Clock.Count() && !v.Buffer.Has(p) {
		v.Buffer.add(p)
	}
}

// Stocked reports a chunk of the largest rung that the tablet has in its own stock. It takes none of the view's room.
func (v *View) Stocked(index int32) {
	p := Part{Index: index}
	if index >= v.Clock.Next && index < v.Clock.Count() && !v.Buffer.Has(p) {
		v.Buffer.stocked.Add(index)
		v.Buffer.add(p)
	}
}

// Playing reports that the player needs the given chunk next, at the given time. The chunks before
// it are dropped. The caller may leave out a report while the player keeps its pace, but makes one
// after a stall or a pause.
func (v *View) Playing(index int32, due float64) {
	c := &v.Clock
	moved := c.Next < index
	hasOpened := moved && c.Next == c.First && len(v.Ladder) > 1
	if hasOpened { // What was refused behind the first chunk may fit now.
		v.radio.refusals = v.radio.refusals[:0]
	}
	for ; c.Next < min(index, c.Count()); c.Next++ {
		v.Buffer.drop(c.Next)
		v.Trip.modem.watched += float64(v.Ladder.bytes(Part{Index: c.Next}))
	}
	v.desk.cancel(func(g get) bool { return g.Index < c.Next })
	c.set(index, due)
	if moved && !v.Policy.Guided() {
		v.radio.replan()
	}
}

// Offered reports the answers to Orders.Looks. With none, it takes back the offers in hand. The view
// keeps the offers' sets, and may change them.
func (v *View) Offered(offers []bidding.Offer) { v.radio.offered(offers) }

// Guided reports the answer to Orders.Guide, or nil if there will be none. The view copies what it
// keeps, and ignores an answer that doesn't fit its question.
func (v *View) Guided(a *guide.Answer) { v.radio.guided(a) }

// Staged reports the answer to a Staging.
func (v *View) Staged(answer bidding.Staged) { v.stager.answered(answer) }

// Received reports how many bytes the cellular Get under way has brought so far. The caller reports
// this before each Step, so that a get which is too slow can give way to a smaller rung.
func (v *View) Received(bytes int64) { v.cellular.progress.received = bytes }

// Starting reports that the cellular Get under way spent the time until then on handshakes and TCP's slow start, and had so
// many bytes by that time. These say nothing of the link's rate. Without a report, a start takes one round trip.
func (v *View) Starting(until float64, bytes int64) { v.cellular.progress.excuse(until, bytes) }

// Answered reports an access point's verdict on a Get: when it is first given, and when an
// admitted request is withdrawn before its first byte. A refusal ends the Get.
func (v *View) Answered(now float64, id GetID, verdict bidding.Verdict) {
	if verdict == bidding.Admitted {
		return
	}
	g, ok := v.desk.close(id)
	if ok {
		v.charge(now, g, -1)
		v.radio.refused(now, g, verdict)
	}
}

// Ended reports the end of a Get, and how many bytes it brought.
func (v *View) Ended(now float64, id GetID, bytes int64, outcome Outcome) {
	g, ok := v.desk.close(id)
	if !ok {
		return
	}
	if g.way == overCellular {
		v.cellular.ended(now, g, bytes, outcome)
	} else if outcome == Corrupt {
		v.radio.cheated(g)
	}
	s := &v.Buffer
	switch {
	case s.Has(g.Part):
	case g.Index < v.Clock.Next:
		s.dropped = append(s.dropped, g.Part)
	case outcome == Whole:
		s.add(g.Part)
		v.desk.cancel(func(other get) bool { return other.Index == g.Index && other.Rung >= g.Rung })
	case outcome == Corrupt:
		s.setPiece(g.Part, 0)
		v.desk.cancel(func(other get) bool { return other.Part == g.Part })
	case Extends(s.piece(g.Part), g.from, bytes) && g.from+bytes < v.rungs.bytes(g.Part):
		s.setPiece(g.Part, g.from+bytes)
	}
}

// Extends reports whether a cut Get, which brought bytes from an offset on, makes a piece of the given length longer.
// Such bytes are kept, whichever link they came by.
func Extends(piece, from, bytes int64) bool { return from <= piece && piece < from+bytes }

// Step decides what to fetch. The result is valid until the next Step.
func (v *View) Step(now float64) *Orders {
	if v.Trip.inRange {
		v.Trip.lastMet = now
	}
	v.called, v.claims = false, [ways]claim{}
	v.cellular.countContenders(now, v.Buffer.Missing(v.Clock.Next))
	v.radio.step(now)
	v.cellular.step(now)
	v.cellular.noteNeed()
	v.cellular.noteFree(now)
	orders := v.desk.send()
	if len(orders.Looks) > 0 {
		orders.Looks[0].FromStock = v.Buffer.stocked.Has(v.Clock.Next)
	}
	return orders
}

// Expects reports whether the view counts on meeting a placed copy of the chunk in time.
func (v *View) Expects(index int32) bool { return v.Outlook.Expects(v.plan.Part(index)) }

// Alone reports a view that counts on no access point. Nothing is gained by keeping its player waiting.
func (v *View) Alone(now float64) bool { return v.cellular.alone(now) }
