package guide

import (
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/placement"
)

// What sites have prefetched grows within minutes, so one in retellEvery answers for a prefetched track starts the ways afresh. More often
// gains nothing, and such an answer is many times as large. See journal/following-demand.md.
const retellEvery = 4

// City is what the origin knows. Any part may be missing. It is safe for concurrent use.
type City struct {
	Number    placement.Number
	Placement placement.Map
	// Tree is the placement's.
	Tree     *placement.Tree
	Flow     *flow.Model
	Bulletin flow.Bulletin
	Prefetch *demand.Forecast
	// Densities must be new for each Placement and Flow.
	Densities *Densities
}

// Answer overwrites into with the answer to an Ask that has passed Check. It reuses into's memory.
func (c *City) Answer(ask *Ask, into *Answer) {
	ways, length := ask.shape()
	prefetched := slices.ContainsFunc(ask.Tracks, c.Prefetch.Covers)
	afresh := ask.Number != c.Number || len(ask.Kept) != ways || prefetched && ask.Seed%retellEvery == 0
	dice := rand.New(rand.NewPCG(ask.Seed, 1))
	likely, next := c.likeliest(ask, into.Likely[:0]), flow.None
	if len(likely) > 0 {
		next = likely[0].To
	}
	*into = Answer{
		Number:   c.Number,
		LastHop:  c.Flow.Pass(ask.Before, ask.From, ask.AP).Hop,
		Stay:     c.Flow.Pass(ask.From, ask.AP, next).Stay,
		UsualHop: c.Flow.Pass(flow.None, flow.None, flow.None).Hop,
		District: c.Bulletin.District(ask.AP),
		Likely:   likely,
		Ways:     slices.Grow(into.Ways[:0], ways)[:ways],
		Proofs:   into.Proofs[:0],
	}
	for i := range into.Ways {
		var kept []int32
		if !afresh {
			kept = ask.Kept[i]
		}
		c.extend(ask, kept, length, dice, &into.Ways[i])
	}
	densities := c.Densities
	if prefetched {
		densities = nil
	}
	if afresh {
		into.Density = densities.of(ask, func() []uint8 { return c.density(ask, dice) })
	}
	if afresh && c.Flow != nil {
		into.Audience = c.Flow.Audience
	}
	c.proveAhead(ask, into)
}

// proveAhead adds proofs for every next turn, and then for the new hops of the ways, nearest first.
// Those of kept hops came with an earlier answer.
func (c *City) proveAhead(ask *Ask, into *Answer) {
	if c.Tree == nil {
		return
	}
	if len(ask.Route) > 0 {
		c.prove(ask.Route[0], into)
	}
	for _, turn := range c.Flow.TurnsAt(ask.AP) {
		c.prove(turn.To, into)
	}
	_, length := ask.shape()
	for n := range length {
		for i := range into.Ways {
			w := &into.Ways[i]
			kept := len(w.Loads) - len(w.New)
			if kept <= n && n < len(w.Loads) {
				c.prove(w.New[n-kept].To, into)
			}
		}
	}
}

// prove passes over an access point that is heard from, since the origin tells it the news.
func (c *City) prove(ap int32, into *Answer) {
	if ap < 0 || len(into.Proofs) == MaxProofs || c.Bulletin.Entry(ap).State() == flow.Lit {
		return
	}
	if !slices.ContainsFunc(into.Proofs, func(p Proof) bool { return p.AP == ap }) {
		into.Proofs = append(into.Proofs, Proof{AP: ap, Path: c.Tree.Proof(ap)})
	}
}

func (c *City) likeliest(ask *Ask, steps []Likely) []Likely {
	from, ap := ask.From, ask.AP
	past := ask.past(make([]int32, 0, flow.LongestRun+LikelyHops))
	for n := range LikelyHops {
		var turn flow.Turn
		chance := 1.0
		if n < len(ask.Route) {
			turn = c.Flow.Pass(from, ap, ask.Route[n])
		} else {
			turn, chance = c.Flow.LikeliestAfter(past)
		}
		if turn.To == flow.None {
			break
		}
		steps = append(steps, Likely{To: turn.To, Hop: turn.Hop, Chance: float32(chance)})
		from, ap = ap, turn.To
		past = append(past, ap)
	}
	return steps
}

// extend follows a way on from what the tablet has kept of it.
func (c *City) extend(ask *Ask, kept []int32, length int, dice *rand.Rand, w *Way) {
	*w = Way{Loads: w.Loads[:0], New: w.New[:0], Copies: w.Copies[:0]}
	from, ap := ask.From, ask.AP
	past := ask.past(make([]int32, 0, flow.LongestRun+KnownHops))
	for n := 1; n < len(kept); n++ {
		from, ap = kept[n-1], kept[n]
		past = append(past, ap)
		w.Loads = append(w.Loads, c.Bulletin.Entry(from))
	}
	for n := len(w.Loads); n < length && ap != flow.None; n++ {
		var turn flow.Turn
		if n < len(ask.Route) {
			turn = c.Flow.Pass(from, ap, ask.Route[n])
		} else {
			turn = c.Flow.DrawAfter(past, dice.Float64())
		}
		w.Loads = append(w.Loads, c.Bulletin.Entry(ap))
		w.New = append(w.New, Hop{To: turn.To, Stay: turn.Stay, Hop: turn.Hop})
		w.Copies = c.appendCopies(w.Copies, ask, ap)
		from, ap = ap, turn.To
		past = append(past, ap)
	}
}

// appendCopies appends the sets of chunks that an access point holds of each track.
func (c *City) appendCopies(copies []uint64, ask *Ask, ap int32) []uint64 {
	words := chunk.Words(ask.Count)
	track := chunk.Track{Count: ask.Count}
	for _, track.ID = range ask.Tracks {
		copies = append(copies, make([]uint64, words)...)
		if c.Placement != nil && ap >= 0 {
			c.Placement.Held(ap, &track, copies[len(copies)-words:])
		}
		c.Prefetch.Add(ap, c.Bulletin.StockDepth(ap), &track, copies[len(copies)-words:])
	}
	return copies
}

// density samples the placement where a wandering vehicle ends up, which is at the busy access points.
func (c *City) density(ask *Ask, dice *rand.Rand) []uint8 {
	const samples, wander = 64, 6
	blocks, words := Blocks(ask.Count), chunk.Words(ask.Count)
	counts := make([]int, blocks*len(ask.Tracks))
	var copies []uint64
	for n := 0; n < samples && c.Flow.APs() > 0; n++ {
		from, ap := flow.None, dice.Int32N(c.Flow.APs())
		for range wander {
			to := c.Flow.Draw(from, ap, dice.Float64()).To
			if to != flow.None {
				from, ap = ap, to
			}
		}
		copies = c.appendCopies(copies[:0], ask, ap)
		for t := range ask.Tracks {
			for i := range chunk.Set(copies[t*words:][:words]).All() {
				counts[t*blocks+min(int(i)/Block, blocks-1)]++
			}
		}
	}
	density := make([]uint8, len(counts))
	for i, count := range counts {
		density[i] = uint8(min(count*255/(samples*Block), 255))
	}
	return density
}

// Blocks gives the number of entries that Density has for a track.
func Blocks(count int32) int { return int(count)/Block + 1 }
