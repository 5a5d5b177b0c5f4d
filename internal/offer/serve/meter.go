package serve

import (
	"math"

	"velmora.example/roadside.git/internal/base/recent"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

// meter averages the use of the links over time.
type meter struct {
	load flow.Load
	at   float64
	// age is the time averaged so far, so that a new meter is not biased toward idle.
	age              float64
	started          bool
	cellular, spread mean
	cellularAt       float64 // when a tablet last spoke of cellular
	slowdown         slowdown
	// crowd has the tablets in range that look or ask.
	crowd recent.Presence[bidding.Tablet]
	// These have the seconds for which viewers used each link.
	radioUse, backhaulUse recent.Sum

	// pullRate is the bytes a second that pulls have lately brought. Load.Backhaul also counts their waiting.
	pullRate float64

	radio, backhaul, price float64 // since the last Step
	radios, backhauls      contest
}

const (
	// crowdSpan is the seconds over which the crowd is averaged: about one contact, so that a jam shows as it forms.
	crowdSpan = 30
	// UseSpan is the same for the links as an operator sees them, so that they go idle with the crowd.
	UseSpan = crowdSpan
	// cellularLife is the seconds for which the last word on cellular holds. Tablets that are told of a
	// slow one leave it alone, so they may never bring the news that it has recovered.
	cellularLife = 300
	// spendMemory is the seconds over which the use of cellular is averaged: two reports to the origin.
	spendMemory = 60
	// mostTold bounds the bytes that one look may tell of, to over twenty minutes of a film. A wild figure would set the
	// whole city's price for as long as it took to fade.
	mostTold = 1e9
)

func newMeter() meter {
	return meter{crowd: recent.NewPresence[bidding.Tablet](crowdSpan, guestMemory), radioUse: recent.NewSum(UseSpan), backhaulUse: recent.NewSum(UseSpan)}
}

// Use gives the shares of the links that viewers took in the last half minute. Load has a longer
// memory, which suits a forecast, but shows an idle link as busy for minutes.
func (s *Scheduler) Use(now float64) (radio, backhaul float64) {
	s.meter.advance(now)
	return s.meter.radioUse.Rate(now), s.meter.backhaulUse.Rate(now)
}

func (m *meter) advance(now float64) {
	if !m.started {
		m.at, m.started = now, true
	}
	passed := now - m.at
	if passed <= 0 {
		return
	}
	m.radioUse.AddRate(m.at, now, m.radio)
	m.backhaulUse.AddRate(m.at, now, m.backhaul)
	m.at, m.age = now, min(m.age+passed, loadMemory)
	weight := float32(min(passed/m.memory(), 1))
	m.load.Radio += weight * (float32(m.radio) - m.load.Radio)
	m.load.Backhaul += weight * (float32(m.backhaul) - m.load.Backhaul)
	m.load.Price += weight * (float32(m.price) - m.load.Price)
	m.pullRate -= float64(weight) * m.pullRate
	m.load.Strain -= weight * m.load.Strain
	kept := float32(math.Exp(-passed / spendMemory))
	m.load.Spent *= kept
	m.load.Watched *= kept
	quick := float32(min(passed/min(m.memory(), contestMemory), 1))
	m.radios.advance(quick)
	m.backhauls.advance(quick)
	if now > m.cellularAt+cellularLife {
		m.cellular, m.spread = mean{}, mean{}
		m.load.CellularRate, m.load.CellularSpread = 0, 0
	}
}

func (m *meter) memory() float64 { return max(m.age, loadMemory/6) }

// hear takes a tablet's word on cellular.
func (m *meter) hear(now float64, l bidding.Look) {
	m.advance(now)
	if l.Spent >= 0 && l.Watched >= 0 && finite(l.Spent+l.Watched) {
		m.load.Spent += min(l.Spent, mostTold) / spendMemory
		m.load.Watched += min(l.Watched, mostTold) / spendMemory
	}
	if l.CellularRate > 0 && finite(l.CellularRate) && finite(l.Strain) {
		// Rates are spread by factors, so their logarithms are averaged.
		level := math.Log(float64(l.CellularRate))
		if m.cellular.weight > 0 {
			m.spread.add(math.Abs(level-m.cellular.value), 1, 2*cellularMemory)
		}
		m.cellularAt = now
		m.slowdown.add(now, float64(l.CellularRate))
		m.cellular.add(level, 1, cellularMemory)
		m.load.CellularSpread = float32(m.spread.value)
		m.load.CellularRate = float32(math.Exp(m.cellular.value))
		m.load.Strain += (min(max(l.Strain, 0), 1) - m.load.Strain) / float32(m.cellular.weight)
	}
}
