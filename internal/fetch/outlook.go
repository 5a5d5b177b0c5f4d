package fetch

import (
	"math/rand/v2"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/flow"
)

// A hop is one access point on a route.
type hop struct {
	ap   int32
	turn flow.Turn
}

// A route is one way ahead, known or guessed. Its first hop is the access point in range.
type route struct {
	hops []hop
	// copies has a set for each hop, end to end: what the placement puts there.
	copies []uint64
	// once and twice are the chunks that it meets in time, and at least two times.
	once, twice chunk.Set
	end         float64 // the time at its last hop
}

// outlook is what the view expects of the road ahead.
type outlook struct {
	routes    []route
	entries   int // of the trip, when the routes were last moved along
	placement Map
	// density is the share of busy access points that hold a chunk, for each block of chunks.
	density []float32
	dice    rand.PCG
}

// block is the number of chunks that share one entry in the tables of a forecast.
const block = 8

func newOutlook(seed uint64) outlook { return outlook{dice: *rand.NewPCG(seed, 1), entries: -1} }

func (o *outlook) roll() float64 { return float64(o.dice.Uint64()>>11) / (1 << 53) }

// follow moves the routes along to the access point in range, and draws again what was wrong.
func (o *outlook) follow(t *Trip, f Forecast, track *chunk.Track) {
	count, length := guesses, guessedHops
	if len(t.route) > 0 {
		count, length = 1, knownHops
	}
	if f.Placement != o.placement || len(o.routes) != count {
		o.placement, o.routes, o.entries = f.Placement, make([]route, count), -1
		for i := range o.routes {
			once, twice := chunk.NewSet(track.Count), chunk.NewSet(track.Count)
			o.routes[i] = route{hops: make([]hop, 0, length), copies: make([]uint64, 0, length*len(once)), once: once, twice: twice}
		}
		o.measureDensity(f, track)
	}
	if o.entries == t.entries || t.ap == flow.None {
		return
	}
	o.entries = t.entries
	for i := range o.routes {
		r := &o.routes[i]
		r.trim(t)
		for len(r.hops) < length && o.extend(r, t, f, track) {
		}
	}
}

// trim keeps the part of a route that is still possible.
func (r *route) trim(t *Trip) {
	keep := 0
	if len(r.hops) > 1 && r.hops[1].ap == t.ap && r.hops[0].ap == t.from {
		r.copies = r.copies[:copy(r.copies, r.copies[len(r.once):])]
		r.hops = r.hops[:copy(r.hops, r.hops[1:])]
		for keep < len(r.hops) && (keep >= len(t.route) || r.hops[keep].turn.To == t.route[keep]) {
			keep++
		}
	}
	r.hops, r.copies = r.hops[:keep], r.copies[:keep*len(r.once)]
}

func (r *route) heldAt(n int) chunk.Set { return r.copies[n*len(r.once):][:len(r.once)] }

func (o *outlook) extend(r *route, t *Trip, f Forecast, track *chunk.Track) bool {
	n, from, ap := len(r.hops), t.from, t.ap
	if n > 0 {
		from, ap = r.hops[n-1].ap, r.hops[n-1].turn.To
	}
	if ap == flow.None {
		return false
	}
	h := hop{ap: ap}
	if n < len(t.route) {
		h.turn = f.Flow.Pass(from, ap, t.route[n])
	} else {
		h.turn = f.Flow.Draw(from, ap, o.roll())
	}
	r.hops, r.copies = append(r.hops, h), append(r.copies, make([]uint64, len(r.once))...)
	if o.placement != nil {
		o.placement.Held(ap, track, r.heldAt(n))
	}
	return true
}

// measureDensity samples the placement where a wandering vehicle ends up.
func (o *outlook) measureDensity(f Forecast, track *chunk.Track) {
	const samples, wander = 64, 6
	o.density = make([]float32, track.Count/block+1)
	if f.Flow.APs() == 0 || o.placement == nil {
		return
	}
	held := chunk.NewSet(track.Count)
	for range samples {
		from, ap := flow.None, int32(o.roll()*float64(f.Flow.APs()))
		for range wander {
			if to := f.Flow.Draw(from, ap, o.roll()).To; to != flow.None {
				from, ap = ap, to
			}
		}
		o.placement.Held(ap, track, held)
		for i := range held.All() {
			o.density[i/block] += 1.0 / (samples * block)
		}
	}
}

// meet counts a hop's copies from the given chunk on.
func (r *route) meet(held chunk.Set, from int32) {
	mask := ^uint64(0) << (from % 64)
	for w := int(from / 64); w < len(held); w++ {
		met := held[w] & mask
		r.twice[w] |= r.once[w] & met
		r.once[w] |= met
		mask = ^uint64(0)
	}
}

// Expects reports whether the view counts on meeting a placed copy of the chunk in time.
func (v *View) Expects(index int32) bool {
	met := 0
	for _, r := range v.outlook.routes {
		if r.once.Has(index) {
			met++
		}
	}
	return 2*met > len(v.outlook.routes)
}
