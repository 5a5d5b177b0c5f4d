package plan

import (
	"math"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/ranking"
)

// plays gives each of the input's tracks its share of all plays, from each title's popularity and
// the use of its rungs.
func (in *Input) plays() []float64 {
	var full []Track
	slots := map[chunk.TrackID]int{}
	for _, t := range in.Tracks {
		if t.Full == 0 {
			slots[t.ID] = len(full)
			full = append(full, t)
		}
	}
	popular := popularity(full)
	if len(full) == len(in.Tracks) {
		return popular
	}
	ahead, sum := make([]float64, len(full)), 0.0
	for _, slot := range ranking.Of(popular) {
		ahead[slot] = sum
		sum += popular[slot]
	}
	plays := make([]float64, len(in.Tracks))
	for i, t := range in.Tracks {
		slot, rung := slots[t.ID], 0
		if t.Full != 0 {
			slot = slots[t.Full]
			rung = int(math.Round(math.Log2(float64(full[slot].Bytes) / float64(t.Bytes))))
		}
		use := [...]float64{1, head1, head2, head3}
		if ahead[slot] > split {
			use = [...]float64{tail0, tail1, tail2, tail3}
		}
		if ahead[slot] > split2 {
			use = [...]float64{far0, far1, far2, far3}
		}
		plays[i] = popular[slot] * use[rung] * math.Exp2(-float64(rung))
		if in.RungUse != nil {
			plays[i] = popular[slot] * in.RungUse[rung]
		}
	}
	return plays
}
