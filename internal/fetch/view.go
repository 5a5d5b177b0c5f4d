package fetch

import (
	"math"
	"math/bits"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/serve"
)

// View is the fetching for one playback of one ladder. A seek starts another view.
type View struct {
	cfg  Config
	trip *Trip
	// rungs are the renditions, largest first. track is the first of them, which gives the chunks' times.
	rungs []rung
	track *chunk.Track

	// Chunk i is on time until epoch + track.Start(i). The player runs lag seconds behind that.
	first, next int32
	epoch, lag  float64
	stalled     float64 // the lag, and the stall under way, at the last plan

	// planned has the rung to fetch for each block of chunks, and playing is the last handed over.
	planned []uint8
	playing int

	// playable are the chunks that are whole in any rung, and asked those being fetched over the radio.
	playable, asked chunk.Set
	held            int64 // bytes of both, and of the pieces
	pieces          []piece
	gets            []get
	lastID          GetID

	contact   contact
	outlook   outlook
	staged    []stagedChunk
	stagedSet chunk.Set
	fallback  fallback

	out, pending Orders
}

// A rung is one rendition of the ladder.
type rung struct {
	track *chunk.Track
	// size is a share of the largest rendition's, and picture is from 0 to 1.
	size, picture float64
	// have are the whole chunks, and refused those not to ask for again before the next plan.
	have, refused chunk.Set
}

// A get is a Get that has not ended.
type get struct {
	Part
	id                         GetID
	from                       int64
	cellular, relay, cancelled bool
}

// NewView starts playing at the given chunk. The ladder has one or more tracks with the same chunk
// times, largest first, and at most MaxRungs.
func NewView(cfg Config, trip *Trip, now float64, ladder []*chunk.Track, first int32) *View {
	track := ladder[0]
	// The view's sets are read together, so they lie together.
	words := chunk.Words(track.Count)
	sets := make(chunk.Set, (3+2*len(ladder))*words)
	newSet := func() (set chunk.Set) {
		set, sets = sets[:words:words], sets[words:]
		return set
	}
	v := &View{
		cfg: cfg, track: track, trip: trip, first: first, next: first, playing: noRung,
		epoch:    now + cfg.Startup - track.Start(first),
		planned:  make([]uint8, track.Count/block+1),
		playable: newSet(), asked: newSet(), stagedSet: newSet(),
		fallback: fallback{fetching: noPart},
		outlook:  newOutlook(cfg.Seed, ladder),
		contact:  contact{number: -1},
	}
	share := func(t *chunk.Track) float64 { return float64(max(t.Bytes, 1)) / float64(max(track.Bytes, 1)) }
	for _, t := range ladder {
		picture := chunk.Picture(share(t), share(ladder[len(ladder)-1]))
		v.rungs = append(v.rungs, rung{track: t, size: share(t), picture: picture, have: newSet(), refused: newSet()})
	}
	return v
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
	// A player that is far behind was paused, and one with a ladder has nothing to catch up with.
	// Their old schedules mean nothing any more.
	const longestStall = 600
	if v.lag < -1e-6 || v.lag > longestStall || v.lag > 1e-6 && v.choosesRungs() {
		v.epoch, v.lag = v.epoch+v.lag, 0
		moved = true
	}
	if moved && (!v.cfg.Policy.guided() || v.followsBuffer() || v.outran()) {
		v.contact.planned = math.Inf(-1)
	}
}

// outran reports a player that has got ahead of the plan, as one that fills its own buffer can.
func (v *View) outran() bool {
	if v.next >= v.track.Count || v.choosesRungs() { // With a ladder, rescue sees to the next chunks.
		return false
	}
	return !v.playable.Has(v.next) && !v.asked.Has(v.next) && !v.rungs[0].refused.Has(v.next)
}

// Answered reports an access point's verdict on a Get: when it is first given, and when an
// admitted request is withdrawn before its first byte. A refusal ends the Get.
func (v *View) Answered(now float64, id GetID, verdict serve.Verdict) {
	at := v.getAt(id)
	if at >= 0 && verdict != serve.Admitted {
		v.refused(now, v.gets[at].Part, verdict)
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
	size := v.size(g.Part)
	if g.cellular {
		v.measureCellular(now, g, bytes, outcome)
		v.fallback.ended(now, g, outcome)
	} else {
		v.asked.Remove(g.Index)
		v.held -= size - g.from
		v.contact.ended(g, outcome)
	}
	switch {
	case v.has(g.Part):
	case g.Index < v.next:
		v.pending.Drops = append(v.pending.Drops, g.Part)
	case outcome == Whole:
		v.setPiece(g.Part, 0)
		v.Holds(g.Part)
		v.cancel(func(other *get) bool { return other.Index == g.Index && (other.Rung >= g.Rung || other.cellular) })
	case outcome == Corrupt:
		v.setPiece(g.Part, 0)
		v.cancel(func(other *get) bool { return other.Part == g.Part })
	case !g.cellular && g.from == v.piece(g.Part) && g.from+bytes < size:
		v.setPiece(g.Part, g.from+bytes)
	}
}

// Step decides what to fetch. The result is valid until the next Step.
func (v *View) Step(now float64) *Orders {
	v.pending.Wake = math.Inf(1)
	if v.trip.inRange {
		v.trip.lastMet = now
	}
	v.stepRadio(now)
	v.stepCellular(now)
	v.mend(now)
	v.out, v.pending = v.pending, Orders{
		Looks: v.out.Looks[:0], Gets: v.out.Gets[:0], Cancels: v.out.Cancels[:0], Stagings: v.out.Stagings[:0], Drops: v.out.Drops[:0],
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

// missing gives the first chunk from i on that is whole in no rung, or the track's length.
func (v *View) missing(i int32) int32 { return v.firstOutside(v.playable, i) }

func (v *View) firstOutside(set chunk.Set, i int32) int32 {
	for i < v.track.Count {
		run := int32(bits.TrailingZeros64(^(set[i/64] >> (i % 64))))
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
	g.id, g.from = v.lastID, v.piece(g.Part)
	v.gets = append(v.gets, g)
	r.Chunk = chunk.ID{Track: v.rungs[g.Rung].track.ID, Index: g.Index}
	r.From, r.Relay = g.from, g.relay
	v.pending.Gets = append(v.pending.Gets, Get{ID: g.id, Rung: g.Rung, Cellular: g.cellular, Request: r})
	if !g.cellular {
		v.asked.Add(g.Index)
		v.held += v.size(g.Part) - g.from
	}
}

// cancel ends the gets that which picks.
func (v *View) cancel(which func(*get) bool) {
	for i := range v.gets {
		g := &v.gets[i]
		if !g.cancelled && which(g) {
			g.cancelled = true
			v.pending.Cancels = append(v.pending.Cancels, g.id)
		}
	}
}
