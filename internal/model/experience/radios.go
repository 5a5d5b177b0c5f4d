package experience

import (
	"math"
	"slices"
)

// A Fault is what is wrong with a site. The empty one is none.
type Fault string

// The faults that tablets find with a radio. Each lasts until a tablet finds otherwise.
const (
	Quiet Fault = "quiet" // vehicles pass, and none can join
	Slow  Fault = "slow"  // it sends far more slowly than the others
)

const (
	// A radio is quiet once a run of misses has less than this chance, by how often it was missed before. The
	// fleet's sites share it, so that a large fleet names a sound one no more often than a small one does.
	quietChance = 0.01
	// leastMisses keeps one vehicle's trouble, and a second by chance, from naming a site with a perfect record.
	leastMisses = 3
	// A site's record begins as priorMisses in priorPasses, and covers about its last recordPasses.
	priorMisses, priorPasses, recordPasses = 0.5, 5, 200
	// A vehicle's tablets miss a site together, and tell of it within sameMissSeconds. That is one miss.
	sameMissSeconds = 60
	// A radio is slow if its last rateSamples were all below slowShare of the usual site's. One tablet with a
	// poor signal, or a crowd, gives less than the usual too, but seldom that little and so often.
	rateSamples = 3
	slowShare   = 0.2
)

// Radios judges each site's radio by what tablets say. The site itself can't tell a dead radio from an empty road.
type Radios struct {
	sites []site
	ways  ways
	usual float32
}

type site struct {
	// passes and misses are its record up to the last join.
	passes, misses float64
	// run has the misses since.
	run   []miss
	quiet bool
	// rates are the last samples, in bytes a second. They are 0 until there are enough.
	rates [rateSamples]float32
}

type miss struct {
	vehicle string
	at      float64
}

// SetFleet gives the number of access points, which never falls. What is said of others is ignored.
func (r *Radios) SetFleet(aps int) {
	r.sites = append(r.sites, make([]site, max(aps-len(r.sites), 0))...)
}

func (r *Radios) has(ap int32) bool { return ap >= 0 && int(ap) < len(r.sites) }

// Travelled notes that a vehicle joined one access point straight after another.
func (r *Radios) Travelled(from, to int32) {
	if r.has(from) && r.has(to) && from != to {
		r.ways.add(from, to)
	}
}

// hear gives the report's passes, with those that a tablet without a route must have missed.
func (r *Radios) hear(now float64, report *Report) (passes []Pass) {
	for i, pass := range report.Passes {
		if i > 0 && !pass.Missed && !report.Passes[i-1].Missed {
			from := report.Passes[i-1].AP
			skipped := r.ways.between(from, pass.AP)
			if skipped != NoAP && !report.Routed {
				passes = append(passes, Pass{AP: skipped, Missed: true})
			}
			r.Travelled(from, pass.AP)
		}
		passes = append(passes, pass)
	}
	for i, pass := range passes {
		if !r.has(pass.AP) {
			continue
		}
		s := &r.sites[pass.AP]
		switch {
		case pass.Missed:
			s.miss(now, report.Vehicle, quietChance/float64(len(r.sites)))
		case i > 0:
			s.join()
		}
		s.measure(pass)
	}
	return passes
}

func (s *site) miss(now float64, vehicle string, quietBelow float64) {
	told := func(m miss) bool { return vehicle != "" && m.vehicle == vehicle && now < m.at+sameMissSeconds }
	if s.quiet || len(s.run) == recordPasses || slices.ContainsFunc(s.run, told) {
		return
	}
	s.run = append(s.run, miss{vehicle, now})
	usual := (s.misses + priorMisses) / (s.passes + priorPasses)
	s.quiet = len(s.run) >= leastMisses && math.Pow(usual, float64(len(s.run))) < quietBelow
}

func (s *site) join() {
	missed := float64(len(s.run))
	if s.quiet { // An outage is no part of a working radio's record.
		missed = 1
	}
	kept := min(recordPasses/(s.passes+missed+1), 1)
	s.passes = kept * (s.passes + missed + 1)
	s.misses = kept * (s.misses + missed)
	s.run, s.quiet = nil, false
}

func (s *site) measure(p Pass) {
	rate := p.Bytes / p.Seconds
	if rate > 0 && rate < math.MaxFloat32 {
		copy(s.rates[1:], s.rates[:])
		s.rates[0] = rate
	}
}

// review takes the median of the sites' rates as the usual one.
func (r *Radios) review() {
	var rates []float32
	for i := range r.sites {
		rate := slices.Max(r.sites[i].rates[:])
		if rate > 0 {
			rates = append(rates, rate)
		}
	}
	if len(rates) > 0 {
		slices.Sort(rates)
		r.usual = rates[len(rates)/2]
	}
}

// Rate gives the best that tablets have lately had from a site, in bytes a second, or 0 if none has said.
func (r *Radios) Rate(ap int32) float64 {
	if !r.has(ap) {
		return 0
	}
	return float64(slices.Max(r.sites[ap].rates[:]))
}

// Fault judges one site.
func (r *Radios) Fault(ap int32) Fault {
	switch {
	case !r.has(ap):
		return ""
	case r.sites[ap].quiet:
		return Quiet
	case r.sites[ap].rates[rateSamples-1] > 0 && r.Rate(ap) < slowShare*float64(r.usual):
		return Slow
	}
	return ""
}

// Excuse forgets the misses of a site that is down, so that it isn't called quiet when it returns.
func (r *Radios) Excuse(ap int32) {
	if r.has(ap) {
		r.sites[ap].run, r.sites[ap].quiet = nil, false
	}
}
