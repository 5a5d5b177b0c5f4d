package serve

import (
	"math"

	"velmora.example/roadside.git/internal/model/flow"
)

const (
	// slowdownSeconds is how long a tablet's word on cellular counts toward the slowdown. A district fills within a minute.
	slowdownSeconds = 30.0
	// The best rate is the best mean of bestSamples in a row, and is unknown before leastSamples.
	bestSamples  = 40.0
	leastSamples = 6.0
	// bestSeconds is how long the best rate is remembered, to within a factor of e: some days.
	bestSeconds = 3 * 86400.0
	// A link below deadRate, in bytes a second, has no signal. That says nothing of how full it is.
	deadRate = 1000.0
)

// slowdown compares the cellular rates that tablets tell of now with the best that they have had here. Sites differ
// widely in their signal, so only that shows a district that is full. It works on the rates' logarithms.
type slowdown struct {
	level, square mean
	// best is the highest that the mean has surely been.
	best float64
	// weight and sum are of the recent samples, as they counted at the time at.
	weight, sum, at float64
}

func (s *slowdown) add(now, rate float64) {
	if rate < deadRate {
		return
	}
	level := math.Log(rate)
	s.level.add(level, 1, bestSamples)
	s.square.add(level*level, 1, bestSamples)
	if s.level.weight >= leastSamples {
		variance := max(s.square.value-sq(s.level.value), 0)
		doubt := math.Sqrt(variance / (s.level.weight - 1))
		s.best = max(s.best-(now-s.at)/bestSeconds, s.level.value-2*doubt)
	}
	kept := s.kept(now)
	s.weight = s.weight*kept + 1
	s.sum = s.sum*kept + level
	s.at = now
}

func (s *slowdown) kept(now float64) float64 { return math.Exp((s.at - now) / slowdownSeconds) }

func (s *slowdown) report(now float64, into *flow.Load) {
	if s.weight == 0 {
		return
	}
	level := s.sum / s.weight
	into.LiveRate = float32(math.Exp(level))
	into.CellularSamples = float32(s.weight * s.kept(now))
	if s.level.weight >= leastSamples {
		into.Slowdown = float32(s.best - level)
	}
}
