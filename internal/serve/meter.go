package serve

import (
	"math"

	"velmora.example/roadside.git/internal/flow"
)

// meter averages the use of the links over time.
type meter struct {
	load Load
	at   float64
	// age is the time averaged so far, so that a new meter is not biased toward idle.
	age              float64
	started          bool
	cellular, spread mean

	radio, backhaul, price    float64 // since the last Step
	radioTaken, backhaulTaken [flow.Levels]float32
}

// take counts a share of a link that goes to a bid.
func take(taken *[flow.Levels]float32, bid, share float64) {
	for k := 0; k < flow.Levels && float32(bid) >= flow.Bids[k]; k++ {
		taken[k] += float32(share)
	}
}

func (m *meter) advance(now float64) {
	if !m.started {
		m.at, m.started = now, true
	}
	passed := now - m.at
	if passed <= 0 {
		return
	}
	m.at, m.age = now, min(m.age+passed, loadMemory)
	weight := float32(min(passed/m.memory(), 1))
	m.load.Radio += weight * (float32(m.radio) - m.load.Radio)
	m.load.Backhaul += weight * (float32(m.backhaul) - m.load.Backhaul)
	m.load.Price += weight * (float32(m.price) - m.load.Price)
	m.load.Crowd -= weight * m.load.Crowd
	m.load.Strain -= weight * m.load.Strain
	for k := range flow.Levels {
		m.load.RadioTaken[k] += weight * (m.radioTaken[k] - m.load.RadioTaken[k])
		m.load.BackhaulTaken[k] += weight * (m.backhaulTaken[k] - m.load.BackhaulTaken[k])
	}
}

func (m *meter) memory() float64 { return max(m.age, loadMemory/6) }

// arrive counts a tablet's whole stay when it begins, since a tablet leaves without a word.
func (m *meter) arrive(now float64, l Look) {
	m.advance(now)
	if l.Stay > 0 {
		m.load.Crowd += min(l.Stay, 60) / float32(m.memory())
	}
	if l.CellularRate > 0 && finite(l.CellularRate) && finite(l.Strain) {
		// Rates are spread by factors, so their logarithms are averaged.
		level := math.Log(float64(l.CellularRate))
		if m.cellular.weight > 0 {
			m.spread.add(math.Abs(level-m.cellular.value), 1, 2*cellularMemory)
		}
		m.cellular.add(level, 1, cellularMemory)
		m.load.CellularSpread = float32(m.spread.value)
		m.load.CellularRate = float32(math.Exp(m.cellular.value))
		m.load.Strain += (min(max(l.Strain, 0), 1) - m.load.Strain) / float32(m.cellular.weight)
	}
}
