package tariff

import (
	"math"

	"velmora.example/roadside.git/internal/model/flow"
)

const (
	// Fewer than fewSites say nothing of a district.
	fewSites = 4
	// The best level is sure to sureErrors standard errors, since it is the highest of thousands. Fewer let a lucky
	// moment set one that the district never has again. A few sites are taken to stray by usualSpread.
	sureErrors, usualSpread = 3, 0.7
	// signalReports is how many reports a site's signal is averaged over: about an hour of a busy site's.
	signalReports = 100
)

// A district shares one cellular capacity, which nobody states. It is full while tablets there get less than they have.
// Signals differ far more from site to site than that, so each site is compared with itself: which sites are heard from
// must not move the district's level. A level is the logarithm of a rate.
type district struct {
	signals map[int32]signal
	// heard are the reports since the last announcement.
	heard []report
	// best is the highest that the district's level has surely been.
	best      float64
	surcharge float64
}

// A signal is how far a site's level has been above its district's, over so many reports.
type signal struct{ above, reports float64 }

type report struct {
	ap            int32
	level, weight float64
}

func newDistrict() *district { return &district{signals: map[int32]signal{}, best: math.Inf(-1)} }

func (d *district) hear(ap int32, load *flow.Load) {
	if load.LiveRate > 0 && load.CellularSamples > 0 {
		d.heard = append(d.heard, report{ap, math.Log(float64(load.LiveRate)), min(float64(load.CellularSamples), 1)})
	}
}

func (d *district) settle(seconds float64) {
	level, spread, sites := d.level()
	slowdown := 0.0
	if sites >= fewSites {
		d.best = max(d.best-seconds/memorySeconds, level-sureErrors*spread/math.Sqrt(sites))
		slowdown = max(d.best-level, 0)
	}
	rise := (slowdown - flow.FullAt) * (riseFrom + d.surcharge) * seconds / riseSeconds
	d.surcharge = min(max(d.surcharge+rise, 0), mostSurcharge)
	d.learnSignals(level)
	d.heard = d.heard[:0]
}

// level gives the district's, how far its sites stray from that, and how many were heard. It is near 0 unless
// several with known signals say otherwise.
func (d *district) level() (level, spread, sites float64) {
	var sum, squares, known float64
	for _, r := range d.heard {
		s := d.signals[r.ap]
		weight := r.weight * s.reports / (s.reports + 1)
		own := r.level - s.above
		sum += weight * own
		squares += weight * own * own
		known += weight
		sites += r.weight
	}
	strayed := max(squares-sum*sum/max(known, 1), 0) + fewSites*usualSpread*usualSpread
	return sum / (known + fewSites), math.Sqrt(strayed / (known + fewSites)), sites
}

func (d *district) learnSignals(level float64) {
	for _, r := range d.heard {
		s := d.signals[r.ap]
		s.reports = min(s.reports+r.weight, signalReports)
		s.above += (r.level - level - s.above) * r.weight / s.reports
		d.signals[r.ap] = s
	}
}
