package plan

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
)

const (
	repairDepth = 30
	// The approaches are the approachPart of the access points whose vehicles most often reach the
	// dark area within approachS.
	approachPart, approachS = 0.5, 600
)

// gains rates each access point as one more holder of each of these lanes, by the journeys past it
// that the holders of the lane's middle level leave uncovered.
func (r *repair) gains(lanes []int32) [][]uint8 {
	gains, bands := make([][]uint8, len(r.lanes)), bandsOf(r.now.Table)
	needed := make([]band, len(lanes))
	for i, lane := range lanes {
		needed[i] = bands[r.lanes[lane].band]
	}
	samples := r.journeys(needed, repairDepth)
	parallel.For(len(lanes), func(i int) {
		t := &r.tallies[lanes[i]]
		w := samples[i]
		cover := w.Cover()
		for _, h := range t.holdings {
			if int(h.cutOff) <= (t.bottom+t.top)/2 {
				cover.Add(h.ap)
			}
		}
		rated := make([]uint8, len(w.gains))
		for ap := range int32(len(rated)) {
			rated[ap] = uint8(min(max(toLevels(cover.Gain(ap)+w.floors[ap]), 0), 255))
		}
		gains[lanes[i]] = rated
	})
	return gains
}

// approaching marks the access points on the roads that lead into the dark area.
func (r *repair) approaching() []bool {
	sample := r.traffic().Sample(planningSeed, 4*repairDepth, func(*rand.Rand) float64 { return approachS })
	inbound := make([]float64, len(r.limit))
	for j := range int32(sample.Len()) {
		ahead := 0.0
		for _, ap := range slices.Backward(sample.Stops(j)) {
			if ahead *= 0.9; r.now.Unconfirmed[ap] {
				ahead = 1
			}
			inbound[ap] += ahead + 1e-6
		}
	}
	var open []int
	for ap, limit := range r.limit {
		if limit > 0 {
			open = append(open, ap)
		}
	}
	slices.SortStableFunc(open, func(x, y int) int { return cmp.Compare(inbound[y], inbound[x]) })
	chosen := make([]bool, len(inbound))
	for _, ap := range open[:int(math.Ceil(approachPart*float64(len(open))))] {
		chosen[ap] = true
	}
	return chosen
}
