package fetch

import (
	"cmp"
	"math"

	"velmora.example/roadside.git/internal/flow"
)

// modem is what a tablet knows of its cellular link here and now. It outlives views.
type modem struct {
	// rate is in bytes a second, or 0 before there is any news. The real one may be lower by the factor pad.
	rate, pad float64
	// usualPad is the pad of a rate that other tablets have measured.
	usualPad float64
	// area is the mean rate at the last few access points. Places differ widely, so only this shows that a district is full.
	area float64
	// measured is the tablet's own last sample, until that has been passed on.
	measured float64
}

// hear takes in what other tablets have measured at an access point that has just been joined.
func (m *modem) hear(load *flow.Load) {
	theirs := float64(load.CellularRate)
	if !(theirs > 0) || math.IsInf(theirs, 1) {
		return
	}
	m.area = math.Pow(theirs, areaWeight) * math.Pow(cmp.Or(m.area, theirs), 1-areaWeight)
	if m.rate > 0 {
		theirs = math.Pow(theirs, 1-ownRateWeight) * math.Pow(m.rate, ownRateWeight)
	}
	m.rate = theirs
	m.usualPad = math.Exp(spreadMargin * math.Min(math.Max(float64(load.CellularSpread), 0), 1))
	m.pad = m.usualPad
}

// measure takes in a transfer, whole or not.
func (m *modem) measure(bytes int64, seconds float64) {
	seconds -= cellularRoundTrip
	if seconds < shortestSample {
		return
	}
	m.measured = max(float64(bytes), 1) / seconds
	m.rate, m.pad = m.measured, math.Pow(max(m.usualPad, 1), ownPad)
}
