package fetch

import (
	"math"
	"math/bits"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/serve"
)

// View is the fetching for one playback of one track. A seek starts another view.
type View struct {
	cfg   Config
	track *chunk.Track
	trip  *Trip

	// Chunk i is on time until epoch + track.Start(i). The player runs lag seconds behind that.
	first, next int32
	epoch, lag  float64
	stalled     float64 // the lag, and the stall under way, at the last plan

	have, asked chunk.Set // whole; being fetched over the radio
	held        int64     // bytes of both, and of the pieces
	pieces      []piece
	gets        []get
	lastID      GetID

	contact   contact
	outlook   outlook
	staged    []stagedChunk
	stagedSet chunk.Set
	fallback  fallback

	out, pending Orders
}

// A piece is the start of a chunk whose transfer was cut off.
type piece struct {
	index int32
	bytes int64
}

// A get is a Get that has not ended.
type get struct {
	id                         GetID
	index                      int32
	from                       int64
	cellular, relay, cancelled bool
}

// NewView starts playing a track at the given chunk.
func NewView(cfg Config, trip *Trip, now float64, track *chunk.Track, first int32) *View {
	// The view's sets are read together, so they lie together.
	words := len(chunk.NewSet(track.Count))
	sets := make(chunk.Set, 4*words)
	return &View{
		cfg: cfg, track: track, trip: trip, first: first, next: first,
		epoch: now + cfg.Startup - track.Start(first),
		have:  sets[:words], asked: sets[words : 2*words], stagedSet: sets[2*words : 3*words],
		fallback: fallback{fetching: -1},
		outlook:  newOutlook(cfg.Seed, track),
		contact:  contact{number: -1, refused: sets[3*words:]},
	}
}

// Holds reports a whole, verified chunk that the tablet has from an earlier view.
func (v *View) Holds(index int32) {
	if index >= v.next && index < v.track.Count && !v.have.Has(index) {
		v.have.Add(index)
		v.held += v.track.Size(index)
	}
}

// Playing reports that the player needs the given chunk next, at the given time. The chunks before
// it are dropped. The caller may leave out a report while the player keeps its pace, but makes one
// after a stall or a pause.
func (v *View) Playing(index int32, due float64) {
	moved := v.next < index
	for ; v.next < min(index, v.track.Count); v.next++ {
		v.drop(v.next)
	}
	v.lag = due - v.nominal(index)
	// A player that is far behind was paused. Its old schedule means nothing any more.
	const longestStall = 600
	if v.lag < -1e-6 || v.lag > longestStall {
		v.epoch, v.lag = v.epoch+v.lag, 0
		moved = true
	}
	if moved && (!v.cfg.Policy.guided() || v.outran()) {
		v.contact.planned = math.Inf(-1)
	}
}

// outran reports a player that has got ahead of the plan, as one that fills its own buffer can.
func (v *View) outran() bool {
	return !v.have.Has(v.next) && !v.asked.Has(v.next) && !v.contact.refused.Has(v.next)
}

// Answered reports an access point's verdict on a Get: when it is first given, and when an
// admitted request is withdrawn before its first byte. A refusal ends the Get.
func (v *View) Answered(now float64, id GetID, verdict serve.Verdict) {
	if at := v.getAt(id); at >= 0 && verdict != serve.Admitted {
		v.contact.refuse(now, v.gets[at], verdict, v.gets[at].index == v.first)
		v.Ended(now, id, 0, Cut)
	}
}

// Ended reports the end of a Get, and how many bytes it brought.
func (v *View) Ended(now float64, id GetID, bytes int64, outcome Outcome) {
	at := v.getAt(id)
	if at < 0 {
		return
	}
	g := v.gets[at]
	v.gets = slices.Delete(v.gets, at, at+1)
	size := v.track.Size(g.index)
	if g.cellular {
		v.trip.modem.measure(bytes, now-v.fallback.started)
		v.fallback.ended(now, g, outcome)
	} else {
		v.asked.Remove(g.index)
		v.held -= size - g.from
		v.contact.ended(g, outcome)
	}
	switch {
	case v.have.Has(g.index):
	case g.index < v.next:
		v.pending.Drops = append(v.pending.Drops, g.index)
	case outcome == Whole:
		v.setPiece(g.index, 0)
		v.Holds(g.index)
		v.cancel(g.index)
	case outcome == Corrupt:
		v.setPiece(g.index, 0)
		v.cancel(g.index)
	case !g.cellular && g.from == v.piece(g.index) && g.from+bytes < size:
		v.setPiece(g.index, g.from+bytes)
	}
}

// Step decides what to fetch. The result is valid until the next Step.
func (v *View) Step(now float64) *Orders {
	v.pending.Wake = math.Inf(1)
	v.stepRadio(now)
	v.stepCellular(now)
	v.out, v.pending = v.pending, Orders{
		Gets: v.out.Gets[:0], Cancels: v.out.Cancels[:0], Stagings: v.out.Stagings[:0], Drops: v.out.Drops[:0],
	}
	return &v.out
}

func (v *View) wakeBy(now, at float64) {
	const soonest = 0.02
	v.pending.Wake = min(v.pending.Wake, max(at, now+soonest))
}

// nominal is the time until which a chunk is on time, and due the time at which the player needs it.
func (v *View) nominal(i int32) float64 { return v.epoch + v.track.Start(i) }
func (v *View) due(i int32) float64     { return v.nominal(i) + v.lag }

// firstAfter gives the first chunk that is still on time at the given moment.
func (v *View) firstAfter(at float64) int32 { return max(v.next, v.track.Before(at-v.epoch)) }

// missing gives the first chunk from i on that is not whole, or the track's length.
func (v *View) missing(i int32) int32 {
	for i < v.track.Count {
		run := int32(bits.TrailingZeros64(^(v.have[i/64] >> (i % 64))))
		if run == 0 {
			break
		}
		i += run
	}
	return min(i, v.track.Count)
}

func (v *View) getAt(id GetID) int {
	return slices.IndexFunc(v.gets, func(g get) bool { return g.id == id })
}

func (v *View) order(g get, r serve.Request) {
	v.lastID++
	g.id, g.from = v.lastID, v.piece(g.index)
	v.gets = append(v.gets, g)
	r.Chunk, r.From, r.Relay = chunk.ID{Track: v.track.ID, Index: g.index}, g.from, g.relay
	v.pending.Gets = append(v.pending.Gets, Get{g.id, g.cellular, r})
	if !g.cellular {
		v.asked.Add(g.index)
		v.held += v.track.Size(g.index) - g.from
	}
}

// cancel ends every get of a chunk.
func (v *View) cancel(index int32) {
	for i := range v.gets {
		if v.gets[i].index == index {
			v.cancelGet(&v.gets[i])
		}
	}
}

func (v *View) cancelGet(g *get) {
	if !g.cancelled {
		g.cancelled = true
		v.pending.Cancels = append(v.pending.Cancels, g.id)
	}
}

func (v *View) piece(index int32) int64 {
	for _, p := range v.pieces {
		if p.index == index {
			return p.bytes
		}
	}
	return 0
}

func (v *View) setPiece(index int32, bytes int64) {
	v.held += bytes - v.piece(index)
	v.pieces = slices.DeleteFunc(v.pieces, func(p piece) bool { return p.index == index })
	if bytes > 0 {
		v.pieces = append(v.pieces, piece{index, bytes})
	}
}

func (v *View) drop(index int32) {
	if v.have.Has(index) || v.piece(index) > 0 {
		v.pending.Drops = append(v.pending.Drops, index)
	}
	if v.have.Has(index) {
		v.have.Remove(index)
		v.held -= v.track.Size(index)
	}
	v.setPiece(index, 0)
	v.cancel(index)
}

// makeRoom reports whether a chunk fits, after dropping much later ones if need be. One chunk's
// room is kept for the fallback.
func (v *View) makeRoom(index int32) bool { return v.makeRoomBeside(index, v.track.Bytes) }

func (v *View) makeRoomBeside(index int32, kept int64) bool {
	need := v.track.Size(index) + kept
	if v.held+need <= v.cfg.Room {
		return true
	}
	for last := v.track.Count - 1; last > index+(index-v.next) && v.held+need > v.cfg.Room; last-- {
		if v.have.Has(last) {
			v.drop(last)
		}
	}
	return v.held+need <= v.cfg.Room || index == v.next
}
