package plan

import (
	"math"
	"slices"
)

var (
	sweeps = int(knob("sweeps", 0))
	rivals = int(knob("rivals", 6))
	margin = float32(knob("margin", 0.03))
)

// polisher improves a ranking by swaps. Greedy choice never looks back, so its early picks end up
// overlapping its later ones.
type polisher struct {
	cutOffs []uint8 // by access point; none is 255
	lowest  []uint8 // by journey: the lowest cut-off on it
	shared  []float32
	touched []int32
	worth   [levels + 1]float32 // of the lane's chunks at or above a level
}

const none = levels - 1

func (r *ranker) polish(l *lane, w *journeys, bids []bid) []bid {
	p := &r.polisher
	if p.cutOffs == nil {
		p.cutOffs, p.shared = slices.Repeat([]uint8{none}, len(r.prices)), make([]float32, len(r.prices))
	}
	p.lowest = append(p.lowest[:0], slices.Repeat([]uint8{none}, w.Len())...)
	clear(p.worth[:])
	for level := min(l.top, none-1); level >= 0; level-- {
		p.worth[level] = p.worth[level+1] + float32(l.bytes[level]-l.bytes[level+1])*float32(math.Exp2(float64(level-l.top)/levelsPerOctave))
	}
	hold := func(ap int32, cutOff uint8) {
		p.cutOffs[ap] = cutOff
		for _, j := range w.Passing(ap) {
			p.lowest[j] = min(p.lowest[j], cutOff)
		}
	}
	for _, b := range bids {
		if c := l.cutOff(b.cutOff(0)); c < none {
			hold(b.ap, uint8(c))
		}
	}
	for range sweeps {
		for i := range bids {
			ap := bids[i].ap
			if p.cutOffs[ap] == none {
				continue
			}
			r.release(w, ap)
			best, most := r.offer(l, w, ap)
			most *= 1 + margin
			for _, rival := range r.rivals(ap) {
				if b, profit := r.offer(l, w, rival); profit > most {
					best, most = b, profit
				}
			}
			bids[i] = best
			if c := l.cutOff(best.cutOff(0)); c < none {
				hold(best.ap, uint8(c))
			}
		}
	}
	// An access point may have come in while it had a bid that was too low.
	slices.SortFunc(bids, func(a, b bid) int {
		if a.ap != b.ap {
			return int(a.ap - b.ap)
		}
		return int(math.Copysign(1, float64(a.fetch-b.fetch)))
	})
	bids = slices.CompactFunc(bids, func(a, b bid) bool { return a.ap == b.ap })
	for _, b := range bids {
		p.cutOffs[b.ap] = none
	}
	return bids
}

// release takes a holder out, and notes how much of what that loses each other access point meets.
func (r *ranker) release(w *journeys, ap int32) {
	p := &r.polisher
	cutOff := p.cutOffs[ap]
	p.cutOffs[ap], p.touched = none, p.touched[:0]
	for _, j := range w.Passing(ap) {
		if p.lowest[j] != cutOff {
			continue
		}
		lowest := uint8(none)
		for _, other := range w.Stops(j) {
			lowest = min(lowest, p.cutOffs[other])
		}
		p.lowest[j] = lowest
		if loss := float32(w.weights[j]) * (p.worth[cutOff] - p.worth[lowest]); loss > 0 {
			for _, other := range w.Stops(j) {
				if p.shared[other] == 0 {
					p.touched = append(p.touched, other)
				}
				p.shared[other] += loss
			}
		}
	}
}

// rivals gives the access points that meet the most of the last loss, for their price.
func (r *ranker) rivals(ap int32) []int32 {
	p := &r.polisher
	var top [16]int32
	var scores [16]float32
	n := 0
	for _, other := range p.touched {
		score := toLevels(p.shared[other]) - rivalPrice*r.prices[other]
		if p.shared[other] = 0; other == ap || p.cutOffs[other] != none || n == rivals && score <= scores[n-1] {
			continue
		}
		n = min(n+1, rivals)
		i := n - 1
		for ; i > 0 && scores[i-1] < score; i-- {
			top[i], scores[i] = top[i-1], scores[i-1]
		}
		top[i], scores[i] = other, score
	}
	return append(p.touched[:0], top[:n]...)
}

var rivalPrice = float32(knob("rprice", 0.5))

// offer gives an access point's best bid beside the present holders, and what it gains beyond its rent.
func (r *ranker) offer(l *lane, w *journeys, ap int32) (bid, float32) {
	p := &r.polisher
	var open [levels]int32
	for _, j := range w.Passing(ap) {
		open[p.lowest[j]] += int32(w.weights[j])
	}
	rent := float32(math.Exp2(float64(r.prices[ap]-float32(l.top)) / levelsPerOctave))
	gain := float32(open[none]) + w.floors[ap]
	best := max(r.prices[ap]-toLevels(gain), float32(l.top)+0.01)
	var profit, most float32
	for level := min(l.top, none-1); level >= l.bottom; level-- {
		profit += gain*(p.worth[level]-p.worth[level+1]) - rent*float32(l.bytes[level]-l.bytes[level+1])
		gain += float32(open[level])
		if profit > most {
			best, most = min(max(r.prices[ap]-toLevels(gain), float32(level)-0.99), float32(level)), profit
		}
	}
	return bid{ap, best, best, noCutOff}, most
}
