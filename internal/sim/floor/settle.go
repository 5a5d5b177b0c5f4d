package floor

import "math"

const (
	// In one round a price moves by e to the power of the rate times its excess. The rate falls to
	// lastRate: a higher one leaves the prices noisy, and a lower one wastes the last rounds.
	lastRate = 0.02
	// A rush on one cheap slot raises its price by mostExcess at a time, and by mostOwed in all.
	// Without the rest being owed, slots that take turns to be rushed all sink to nothing.
	mostExcess, mostOwed = 2, 6
	// Views mistake prices by blurPerRate times the rate, which spreads them over slots of nearly one price.
	blurPerRate, mostBlur = 2, 0.9
	// Below leastPrice, a price would take too many rounds to come back.
	leastPrice = 1e-6
	// A proof costs as much as a round, so only every tenth round has one.
	roundsPerProof = 10
)

// A schedule is how long prices are moved, and how fast at first.
type schedule struct {
	rounds    int
	firstRate float64
}

// A whole city takes about a second for each round on 8 cores. Prices that are nearly right need fewer, and smaller steps.
var (
	fromNothing = schedule{80, 0.9}
	fromNear    = schedule{40, 0.3}
)

// settle raises the prices of what is overused and lowers the others, but for those of a fixed kind. It
// gives the best bound that it met.
func (m *market) settle(d *demand, s schedule, fixed kind) Bound {
	best := Bound{Least: math.Inf(-1)}
	owed := make([]float64, len(m.prices))
	for round := range s.rounds {
		rate := s.firstRate * math.Pow(lastRate/s.firstRate, float64(round)/float64(s.rounds))
		_, used := m.trade(d, min(blurPerRate*rate, mostBlur), round)
		for i, price := range m.prices {
			if price == 0 || m.capacity[i] == 0 || fixed.has(i) {
				continue
			}
			owed[i] = min(owed[i]+float64(used[i])/m.capacity[i]-1, mostOwed)
			excess := min(owed[i], mostExcess)
			owed[i] -= excess
			m.prices[i] = max(price*math.Exp(rate*excess), leastPrice)
		}
		if (round+1)%roundsPerProof != 0 {
			continue
		}
		bound, _ := m.trade(d, 0, round)
		if bound.Least > best.Least {
			best = bound
		}
	}
	return best
}
