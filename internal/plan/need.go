package plan

import "math"

// A view of a popular title misses little, and relays that where backhaul is cheap. One of a rare title has used all
// of that up, and pays for each further miss in picture. So with ladders a title is placed by its popularity to the power
// needPower. Less has popular views run short too, at crowded radios. journal/picture.md has the trials.
const needPower = 0.92

// needs gives, for each title's share of all views, what a miss costs one of them. The mean over all views is 1.
func needs(shares []float64) []float64 {
	total := 0.0
	for _, share := range shares {
		total += math.Pow(share, needPower)
	}
	costs := make([]float64, len(shares))
	for i, share := range shares {
		costs[i] = math.Pow(share, needPower-1) / total
	}
	return costs
}

// need gives that of the input's n-th track.
func (l *ladders) need(n int) float64 {
	if l.needs == nil {
		return 1
	}
	return l.needs[n]
}
