package fetch

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/model/placement"
)

// A hop is one access point on a route.
type hop struct {
	turn guide.Hop
	ap   int32
	load flow.Entry
	// end is where its words end in the route's copies.
	end int32
}

// A route is one way ahead, known or guessed. Its first hop is the access point in range.
type route struct {
	hops []hop
	// copies has what the placement puts on each hop in turn: the words of its sets that are not empty,
	// which are few. places gives each one's index in once and twice.
	copies []uint64
	places []uint16
	// once and twice are the chunks that it meets in time, and at least two times, rung after rung.
	once, twice chunk.Set
}

// Outlook is what the view has been told of the road ahead.
type Outlook struct {
	routes  []route
	entries int // of the trip, when the routes were last moved along
	// told is set once an answer has come, and number is the placement of the last.
	told   bool
	number placement.Number
	likely []guide.Likely
	// density is in 255ths, for each block of chunks of each rung.
	density []uint8
	// stay is the usual length of this contact, and usualHop the usual time between any two.
	stay, usualHop float64
	ask            guide.Ask
	load           flow.Load // scratch of Walk
}

func newOutlook(seed uint64, ladder []*chunk.Track) Outlook {
	o := Outlook{entries: -1, stay: flow.UsualStay, usualHop: flow.UsualHop, ask: guide.Ask{Count: ladder[0].Count, Seed: seed << 20}}
	for _, track := range ladder {
		o.ask.Tracks = append(o.ask.Tracks, track.ID)
	}
	o.density = make([]uint8, len(ladder)*guide.Blocks(o.ask.Count))
	return o
}

// ofRung picks one rung's set from those of all rungs.
func (o *Outlook) ofRung(sets chunk.Set, rung int) chunk.Set {
	words := chunk.Words(o.ask.Count)
	return sets[rung*words:][:words]
}

// densityOf gives the share of busy access points that hold a chunk.
func (o *Outlook) densityOf(rung int, index int32) float64 {
	return float64(o.density[rung*guide.Blocks(o.ask.Count)+int(index/guide.Block)]) / math.MaxUint8
}

// follow moves the routes along to the access point in range, and drops what was wrong. It reports
// whether they must start afresh, as when the route has just become known.
func (o *Outlook) follow(t *Trip) (afresh bool) {
	count, _ := guide.Shape(len(t.route) > 0)
	afresh = len(o.routes) != count
	if afresh {
		o.routes = make([]route, count)
		for i := range o.routes {
			words := len(o.ask.Tracks) * chunk.Words(o.ask.Count)
			o.routes[i] = route{once: make(chunk.Set, words), twice: make(chunk.Set, words)}
		}
	}
	if o.entries == t.entries || t.ap == flow.None {
		return afresh
	}
	o.entries, o.likely = t.entries, o.likely[:0]
	stays, kept := 0.0, 0.0
	for i := range o.routes {
		r := &o.routes[i]
		r.trim(t)
		if len(r.hops) > 0 {
			stays += float64(r.hops[0].turn.Stay)
			kept++
		}
	}
	if kept > 0 {
		o.stay = stays / kept
	}
	return afresh
}

// trim keeps the part of a route that is still possible.
func (r *route) trim(t *Trip) {
	keep := 0
	if len(r.hops) > 1 && r.hops[1].ap == t.ap && r.hops[0].ap == t.from {
		passed := r.hops[0].end
		r.copies = slices.Delete(r.copies, 0, int(passed))
		r.places = slices.Delete(r.places, 0, int(passed))
		r.hops = slices.Delete(r.hops, 0, 1)
		for n := range r.hops {
			r.hops[n].end -= passed
		}
		for keep < len(r.hops) && (keep >= len(t.route) || r.hops[keep].turn.To == t.route[keep]) {
			keep++
		}
	}
	r.keep(keep)
}

func (r *route) keep(hops int) {
	r.hops = r.hops[:hops]
	r.copies, r.places = r.copies[:r.start(hops)], r.places[:r.start(hops)]
}

// start gives where the n-th hop's words begin in copies.
func (r *route) start(n int) int32 {
	if n == 0 {
		return 0
	}
	return r.hops[n-1].end
}

// question gives the Ask that makes the routes whole again. It is valid until the next.
func (o *Outlook) question(t *Trip) *guide.Ask {
	a := &o.ask
	a.Before, a.From = t.before, t.from
	a.AP, a.Route = t.ap, t.route[:min(len(t.route), guide.KnownHops)]
	a.Earlier = a.Earlier[:0]
	if len(a.Route) == 0 {
		a.Earlier = append(a.Earlier, t.earlier...)
	}
	a.Seed++
	a.Number = o.number
	a.Kept = a.Kept[:0]
	if !o.told {
		return a // Nothing is kept, so the answer brings the density too.
	}
	a.Kept = slices.Grow(a.Kept, len(o.routes))[:len(o.routes)]
	for i, r := range o.routes {
		a.Kept[i] = a.Kept[i][:0]
		for _, h := range r.hops {
			a.Kept[i] = append(a.Kept[i], h.ap)
		}
		if len(r.hops) > 0 {
			a.Kept[i] = append(a.Kept[i], r.hops[len(r.hops)-1].turn.To)
		}
	}
	return a
}

// learn takes in an answer that fits. next is the chunk that is to be played next.
func (o *Outlook) learn(a *guide.Answer, inRange, next int32) {
	o.told, o.number = true, a.Number
	o.likely = append(o.likely[:0], a.Likely...)
	o.stay, o.usualHop = float64(a.Stay), max(float64(a.UsualHop), 1)
	copy(o.density, a.Density)
	for i := range o.routes {
		o.routes[i].extend(&a.Ways[i], inRange, chunk.Words(o.ask.Count), int(next/64))
	}
}

// fits checks an answer, which came through an access point that may be at fault.
func (o *Outlook) fits(a *guide.Answer) bool {
	if len(a.Ways) != len(o.routes) || len(a.Likely) > guide.LikelyHops || !plausible(a.LastHop, a.Stay, a.UsualHop) {
		return false
	}
	for i := range a.Ways {
		w, r := &a.Ways[i], &o.routes[i]
		kept := len(w.Loads) - len(w.New)
		if kept < 0 || kept > len(r.hops) || len(w.Loads) > guide.KnownHops || len(w.Copies) != len(w.New)*len(r.once) {
			return false
		}
		if slices.ContainsFunc(w.New, func(h guide.Hop) bool { return !plausible(h.Stay, h.Hop) }) {
			return false
		}
	}
	return !slices.ContainsFunc(a.Likely, func(l guide.Likely) bool { return !plausible(l.Hop, l.Chance) })
}

func plausible(seconds ...float32) bool {
	return !slices.ContainsFunc(seconds, func(s float32) bool { return !(s >= 0 && s <= flow.LongestHop) })
}

// extend takes in a way. Each of its sets has so many words, of which the first played are of no more use.
func (r *route) extend(w *guide.Way, inRange int32, words, played int) {
	r.keep(len(w.Loads) - len(w.New))
	for n, h := range w.New {
		ap := inRange
		if len(r.hops) > 0 {
			ap = r.hops[len(r.hops)-1].turn.To
		}
		for place, word := range w.Copies[n*len(r.once):][:len(r.once)] {
			if word != 0 && place%words >= played {
				r.copies, r.places = append(r.copies, word), append(r.places, uint16(place))
			}
		}
		r.hops = append(r.hops, hop{turn: h, ap: ap, end: int32(len(r.copies))})
	}
	for n, load := range w.Loads {
		r.hops[n].load = load
	}
}

// stagesAt reports whether an access point is neither dark nor full, as far as the routes know it.
func (o *Outlook) stagesAt(ap int32) bool {
	for _, r := range o.routes {
		for _, h := range r.hops[:min(len(r.hops), guide.LikelyHops+1)] {
			if h.ap == ap {
				load := h.load.Load()
				full := load.Crowd > fullCrowd && load.Backhaul > fullBackhaul
				return h.load.State() != flow.Dark && !full
			}
		}
	}
	return true
}
