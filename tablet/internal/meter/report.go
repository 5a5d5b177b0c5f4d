package meter

import (
	"math/rand/v2"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/base/tally"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/viewing"
)

// Times between reports, in seconds. Only a viewer's report gets a hello of its own.
const (
	// urgentReport is for news of a viewer or a missed access point, and idleReport for any other. A city's
	// 240,000 tablets then send some 7,000 reports a second.
	urgentReport, idleReport = 15, 60
	// cellularReport is for a viewer that no access point hears of. It is most gaps between two.
	cellularReport = 45
	// helloPause is the time in which an access point has the leader's answer.
	helloPause = 5
	// leastMeasured is more than a TLS record. The bytes of one arrive all at once, which says nothing of a rate.
	leastMeasured = 20 << 10
)

// Reporter gathers the next report. Its lock is taken last.
type Reporter struct {
	now func() float64

	mu sync.Mutex
	// total has all since the start, and unsent what no report has had.
	total, unsent experience.Figures
	// passes is as in a report, and so is never empty.
	passes []experience.Pass
	// ahead is the start of the route, as it was before the next join.
	ahead []int32
	// unsentSince is when the first of unsent was counted.
	unsentSince float64
	outbox      outbox
	lastID      uint64
	// taken is when the last report was, and toldCapped what it said.
	taken      float64
	toldCapped bool
	// dialled is when one was last due over cellular, and greeted when the last hello went.
	dialled, greeted float64
	// saved has those of earlier runs, for as long as the clock can't date them.
	saved []savedReport
	trail trail
}

// A Situation is what a report says of the tablet, beside the figures.
type Situation struct {
	Vehicle, Line  string
	Routed, Capped bool
}

// mostMissed is how many access points in a row can be seen to have been missed.
const mostMissed = 3

func newReporter(now func() float64) *Reporter {
	return &Reporter{now: now, passes: []experience.Pass{{AP: experience.NoAP}}}
}

// Totals gives all since the start.
func (r *Reporter) Totals() experience.Figures {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.total
}

// Count adds to a figure.
func (r *Reporter) Count(figure experience.Figure, amount float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(figure, amount)
	switch figure {
	case experience.Stalls:
		r.trail.suffer(r.now(), experience.Stall, amount, 0)
	case experience.StalledSeconds:
		r.trail.suffer(r.now(), experience.Stall, 0, amount)
	}
}

// CountRefusal takes a request for a title or a chunk that has ended in an error.
func (r *Reporter) CountRefusal() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(experience.Failures, 1)
	r.trail.suffer(r.now(), experience.Refusal, 1, 0)
}

func (r *Reporter) add(figure experience.Figure, amount float64) {
	if r.unsent == (experience.Figures{}) {
		r.unsentSince = r.now()
	}
	r.total[figure] += amount
	r.unsent[figure] += amount
}

// CountStart takes the seconds that a view took to begin.
func (r *Reporter) CountStart(wait float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(experience.Starts, 1)
	r.add(experience.StartSeconds, wait)
	if wait > experience.SlowStartSeconds {
		r.add(experience.SlowStarts, 1)
		r.trail.suffer(r.now(), experience.SlowStart, 1, wait)
	}
}

// Follow takes the access points ahead, and the state of the links. Call it once a second.
func (r *Reporter) Follow(route []int32, links Links) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.setAhead(route)
	r.takeUpSaved()
	r.trail.follow(r.now(), r.passes[len(r.passes)-1].AP, route, links)
}

func (r *Reporter) setAhead(route []int32) {
	r.ahead = append(r.ahead[:0], route[:min(len(route), mostMissed+1)]...)
}

// Joined notes an access point, and those of the route that came before it.
func (r *Reporter) Joined(ap int32, route []int32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ap == r.passes[len(r.passes)-1].AP {
		return
	}
	for _, missed := range r.ahead[:max(slices.Index(r.ahead, ap), 0)] {
		r.passes = append(r.passes, experience.Pass{AP: missed, Missed: true})
		r.add(experience.Misses, 1)
		r.trail.miss(r.now(), missed)
	}
	r.trail.join(ap)
	r.passes = append(r.passes, experience.Pass{AP: ap})
	r.passes = r.passes[max(len(r.passes)-experience.MaxPasses, 0):]
	r.add(experience.Joins, 1)
	r.setAhead(route)
}

// Measured notes how fast a chunk came from an access point.
func (r *Reporter) Measured(ap int32, stretches tally.Tally) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, pass := range slices.Backward(r.passes) {
		if pass.AP != ap || pass.Missed {
			continue
		}
		for _, s := range stretches {
			if s.Bytes >= leastMeasured {
				r.passes[i].Bytes += float32(s.Bytes)
				r.passes[i].Seconds += float32(s.Last.Sub(s.First).Seconds())
			}
		}
		return
	}
}

// viewersFigures are the news of a passenger.
var viewersFigures = []experience.Figure{experience.PlayedSeconds, experience.StalledSeconds, experience.Failures}

func tellsOfViewer(report *experience.Report) bool {
	return slices.ContainsFunc(viewersFigures, func(f experience.Figure) bool { return report.Figures[f] > 0 })
}

// hasViewer reports news of a passenger that no report has had.
func (r *Reporter) hasViewer() bool {
	return slices.ContainsFunc(viewersFigures, func(f experience.Figure) bool { return r.unsent[f] > 0 })
}

// Due gives a report for a hello, or nil if none is due. Pass it to Answered or PutBack.
func (r *Reporter) Due(s Situation) *experience.Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.greeted = r.now()
	since := r.now() - r.taken
	urgent := r.hasViewer() || r.unsent[experience.Misses] > 0 || s.Capped != r.toldCapped
	anything := r.unsent != experience.Figures{} || s.Capped
	return r.next(s, urgent && since >= urgentReport || anything && since >= idleReport)
}

// next gives one that nobody has taken yet, or else a new one if that is wanted, or else one that has gone astray.
func (r *Reporter) next(s Situation, wantsNew bool) *experience.Report {
	if wantsNew && r.outbox.first(untaken) == nil {
		r.outbox.add(&keptReport{Report: *r.take(s)})
	}
	return r.outbox.send(r.now())
}

// SealIfFull makes a report before its incidents run out of room, so that later ones keep their own times. Call it once a second.
func (r *Reporter) SealIfFull(s Situation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.trail.isNearlyFull() || !r.outbox.hasRoom() {
		return
	}
	taken := r.taken // Nobody has heard of it, so the next is due no later.
	r.outbox.add(&keptReport{Report: *r.take(s)})
	r.taken = taken
}

// WantsHello reports whether one should go for the reports' sake.
func (r *Reporter) WantsHello() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	hasNews := len(r.outbox.reports) > 0 || r.hasViewer() && r.now()-r.taken >= urgentReport
	return hasNews && r.now() >= r.greeted+helloPause
}

func (r *Reporter) take(s Situation) *experience.Report {
	r.lastID = experience.NextID(r.lastID, rand.Uint64())
	report := &experience.Report{
		Vehicle: s.Vehicle, Line: s.Line, Version: version.Current(), Figures: map[experience.Figure]float32{},
		Passes: r.passes, Routed: s.Routed, Capped: s.Capped, ID: r.lastID, Incidents: r.trail.take(r.now()),
	}
	report.Covers = float32(r.now() - r.unsentSince + 1)
	report.Arrive(r.now())
	for figure, value := range r.unsent {
		if value > 0 {
			report.Figures[experience.Figure(figure)] = float32(value)
		}
	}
	r.unsent, r.unsentSince = experience.Figures{}, r.now()
	r.passes = []experience.Pass{{AP: r.passes[len(r.passes)-1].AP}}
	r.taken, r.toldCapped = r.now(), s.Capped
	return report
}

func (r *Reporter) countWatched(seconds float64, of viewing.Picture) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(experience.PlayedSeconds, seconds)
	r.add(experience.InRung(of.Rung), seconds)
	r.add(experience.WatchedBytes, seconds*of.ByteRate)
}

// IsOverdue reports whether it is time for cellular, since the leader has not heard of a viewer for too long.
func (r *Reporter) IsOverdue() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.hasViewer() && !r.outbox.has(tellsOfViewer) || r.now() < max(r.taken, r.dialled)+cellularReport {
		return false
	}
	r.dialled = r.now()
	return true
}

// HasLastWord reports news of a viewer that a tablet which stops has given to nobody.
func (r *Reporter) HasLastWord() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting := r.outbox.first(untaken)
	return r.hasViewer() || waiting != nil && tellsOfViewer(&waiting.Report)
}

// Rest gives the next of all that the leader may lack, whether or not it is due, or nil. Pass it to Answered or PutBack.
func (r *Reporter) Rest(s Situation) *experience.Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.next(s, r.hasViewer())
}
