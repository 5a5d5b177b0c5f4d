package fetch

import (
	"math"
	"slices"
)

// noRung is what a view plays before its first chunk.
const noRung = -1

// plannedPart gives a chunk in the rung that the plan has for it.
func (v *View) plannedPart(i int32) Part { return Part{i, int(v.planned[i/block])} }

// steadyPart is plannedPart for a chunk that is due soon, but in no better rung than both its neighbours
// have. Alone it would gain one picture, and lose two in steps.
func (v *View) steadyPart(i int32) Part {
	p, before := v.plannedPart(i), v.playing
	if i > v.next {
		before = v.bestWhole(i - 1)
	}
	if v.choosesRungs() && i+1 < v.track.Count {
		p.Rung = max(p.Rung, min(before, v.bestWhole(i+1)))
	}
	return p
}

// bestWhole gives the best rung in which a chunk is whole, or noRung.
func (v *View) bestWhole(i int32) int {
	for r := range v.rungs {
		if v.has(Part{i, r}) {
			return r
		}
	}
	return noRung
}

func (v *View) lowest() int { return len(v.rungs) - 1 }

// choosesRungs reports a view that plans its rungs by worth, and followsBuffer one that picks them by BOLA.
func (v *View) choosesRungs() bool  { return len(v.rungs) > 1 && v.cfg.Policy == Full }
func (v *View) followsBuffer() bool { return len(v.rungs) > 1 && v.cfg.Policy != Full }

// HandBy gives the latest time at which a chunk that is whole in some rung must go to the player.
// Players fetch ahead, so one that is held back for a better rung needs a chunk's time in hand.
func (v *View) HandBy(index int32) float64 {
	const margin = 0.01
	if len(v.rungs) == 1 || index == v.first {
		return v.due(index)
	}
	return v.due(index) - v.track.Seconds - margin
}

// HandFrom gives the time from which a player that fetches as far ahead as it can may have a chunk.
// Such a player waits patience seconds for an answer, so each chunk takes only so much off its lead.
// It may get ahead as far as the chunks in hand can bring it back before it asks for one that is not.
func (v *View) HandFrom(now float64, index int32, patience float64) float64 {
	end := v.firstOutside(v.rungs[0].have, index)
	_, mends := v.mendedPart(index)
	if v.Alone(now) && !mends || end == v.track.Count {
		return math.Inf(-1)
	}
	following := float64(max(end-index-1, 0))
	return v.HandBy(index) - following*max(patience-v.track.Seconds, 0)
}

// Hand chooses the rung in which the player gets a chunk. It reports false if there is none yet. A
// view's first chunk waits until it is due for a better rung that is on its way.
func (v *View) Hand(now float64, index int32) (rung int, ok bool) {
	if !v.playable.Has(index) {
		return 0, false
	}
	rung = v.steadiest(index)
	better := func(g get) bool { return g.Index == index && g.Rung < rung && !g.cancelled }
	if index == v.first && now < v.due(index) && slices.ContainsFunc(v.gets, better) {
		return 0, false
	}
	v.playing = rung
	return rung, true
}

// steadiest gives the whole rung of a chunk that loses least over the next chunks, by their pictures
// and by the steps between them. A chunk that is still to come is taken to come as planned.
func (v *View) steadiest(index int32) int {
	const lookAhead = 6 // chunks, after which a step up has paid for itself several times
	var losses [MaxRungs]float64
	for i := min(index+lookAhead, v.track.Count-1); i >= index; i-- {
		later := losses
		for r := range v.rungs {
			p := Part{i, r}
			losses[r] = math.Inf(1)
			if v.has(p) || i > index && p == v.plannedPart(i) {
				_, onward := v.bestStep(r, &later)
				losses[r] = 1 - v.rungs[r].picture + onward
			}
		}
	}
	rung, _ := v.bestStep(v.playing, &losses)
	return rung
}

// bestStep gives the rung to go on with from another, and what that loses with the step itself.
func (v *View) bestStep(from int, losses *[MaxRungs]float64) (best int, least float64) {
	least = math.Inf(1)
	for r := range v.rungs {
		loss := losses[r] + v.step(from, r)
		if loss < least {
			best, least = r, loss
		}
	}
	return best, least
}

// step gives the picture that is lost by changing from one rung to another.
func (v *View) step(from, to int) float64 {
	if from == noRung {
		return 0
	}
	return math.Abs(v.rungs[from].picture - v.rungs[to].picture)
}
