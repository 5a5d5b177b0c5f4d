package fetch

// rungCosts has what one chunk costs in each rung, in pictures.
type rungCosts [MaxRungs]float32

// never is the cost of a rung that can't be had.
const never = 1e6

// cheapestPath writes the rungs for a run of chunks that cost least in all, counting each step from the
// rung before on. It overwrites the costs.
func (l Ladder) cheapestPath(before int, costs []rungCosts, rungs []uint8) {
	var steps [MaxRungs]float32 // to the rung below
	for r := range l.Lowest() {
		steps[r] = float32(l.step(r, r+1))
	}
	for n := len(costs) - 2; n >= 0; n-- {
		// Steps add up, so one sweep down and one up find the best way on from every rung.
		onward := costs[n+1]
		for r := 1; r < len(l); r++ {
			onward[r] = lesser(onward[r], onward[r-1]+steps[r-1])
		}
		for r := len(l) - 2; r >= 0; r-- {
			onward[r] = lesser(onward[r], onward[r+1]+steps[r])
		}
		for r := range l {
			costs[n][r] += onward[r]
		}
	}
	var from [MaxRungs + 1]rungCosts // the steps from NoRung, and from each rung
	for b := NoRung; b < len(l); b++ {
		for r := range l {
			from[b+1][r] = float32(l.step(b, r))
		}
	}
	for n := range costs {
		best, least := 0, float32(2*never)
		for r := range l {
			cost := costs[n][r] + from[before+1][r]
			if cost < least {
				best, least = r, cost
			}
		}
		rungs[n], before = uint8(best), best
	}
}

// lesser is min without the care for NaN, which takes several times as long.
func lesser(a, b float32) float32 {
	if b < a {
		return b
	}
	return a
}
