package tablet

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/tally"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/model/experience"
)

// Times between reports, in seconds. A report rides on a hello that goes anyway.
const (
	// urgentReport is for news of a viewer or a missed access point, and idleReport for any other. A city's
	// 240,000 tablets then send some 7,000 reports a second.
	urgentReport, idleReport = 15, 60
	// cellularReport is for a viewer that no access point hears of. It is most gaps between two.
	cellularReport = 45
	// leastMeasured is more than a TLS record. The bytes of one arrive all at once, which says nothing of a rate.
	leastMeasured = 20 << 10
)

// reporter gathers the next report. The tablet's lock guards it.
type reporter struct {
	tablet *Tablet
	// total has all since the start, and unsent what no report has had.
	total, unsent experience.Figures
	// passes is as in a report, and so is never empty.
	passes []experience.Pass
	// ahead is the start of the route, as it was before the next join.
	ahead []int32
	// unconfirmed go before any new report, so they are no more than were under way at once.
	unconfirmed []*experience.Report
	lastID      uint64
	// taken is when the last report was, and toldCapped what it said.
	taken      float64
	toldCapped bool
	// dialled is when one last went over cellular.
	dialled float64
}

func newReporter(t *Tablet) reporter {
	return reporter{tablet: t, passes: []experience.Pass{{AP: experience.NoAP}}}
}

func (r *reporter) count(figure experience.Figure, amount float64) {
	r.total[figure] += amount
	r.unsent[figure] += amount
}

func (r *reporter) countStart(wait float64) {
	r.count(experience.Starts, 1)
	r.count(experience.StartSeconds, wait)
	if wait > experience.SlowStartSeconds {
		r.count(experience.SlowStarts, 1)
	}
}

func (r *reporter) expect(route []int32) {
	r.ahead = append(r.ahead[:0], route[:min(len(route), mostSkipped+1)]...)
}

// joined notes an access point, and those of the route that came before it.
func (r *reporter) joined(ap int32, route []int32) {
	if ap == r.passes[len(r.passes)-1].AP {
		return
	}
	for _, missed := range r.ahead[:max(slices.Index(r.ahead, ap), 0)] {
		r.passes = append(r.passes, experience.Pass{AP: missed, Missed: true})
		r.count(experience.Misses, 1)
	}
	r.passes = append(r.passes, experience.Pass{AP: ap})
	r.passes = r.passes[max(len(r.passes)-experience.MaxPasses, 0):]
	r.count(experience.Joins, 1)
	r.expect(route)
}

// measured notes how fast a chunk came from an access point.
func (r *reporter) measured(ap int32, stretches tally.Tally) {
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

// hasViewer reports news of a passenger.
func (r *reporter) hasViewer() bool {
	for _, figure := range []experience.Figure{experience.PlayedSeconds, experience.StalledSeconds, experience.Failures} {
		has := func(report *experience.Report) bool { return report.Figures[figure] > 0 }
		if r.unsent[figure] > 0 || slices.ContainsFunc(r.unconfirmed, has) {
			return true
		}
	}
	return false
}

// putBack keeps a report that may not have arrived, to be sent again as it is.
func (r *reporter) putBack(report *experience.Report) {
	if report != nil {
		r.unconfirmed = append(r.unconfirmed, report)
	}
}

// due gives a report for a hello, or nil if none is due.
func (r *reporter) due() *experience.Report {
	t := r.tablet
	since := t.now() - r.taken
	urgent := r.hasViewer() || r.unsent[experience.Misses] > 0 || t.capped != r.toldCapped
	anything := r.unsent != experience.Figures{} || t.capped
	if len(r.unconfirmed) > 0 || urgent && since >= urgentReport || anything && since >= idleReport {
		return r.take()
	}
	return nil
}

func (r *reporter) take() *experience.Report {
	t := r.tablet
	if len(r.unconfirmed) > 0 {
		report := r.unconfirmed[0]
		r.unconfirmed = r.unconfirmed[1:]
		return report
	}
	r.lastID = experience.NextID(r.lastID, rand.Uint64())
	report := &experience.Report{
		Vehicle: t.cfg.Vehicle, Line: t.cfg.Line, Version: version.Current(), Figures: map[experience.Figure]float32{},
		Passes: r.passes, Routed: len(t.trip.Route()) > 0, Capped: t.capped, ID: r.lastID,
	}
	if f := &t.follower; f.route != nil && f.route.Line != "" {
		report.Line = experience.Name(cmp.Or(f.line, f.route.Line))
	}
	for figure, value := range r.unsent {
		if value > 0 {
			report.Figures[experience.Figure(figure)] = float32(value)
		}
	}
	r.unsent = experience.Figures{}
	r.passes = []experience.Pass{{AP: r.passes[len(r.passes)-1].AP}}
	r.taken, r.toldCapped = t.now(), t.capped
	return report
}

// keepAccounts brings up to date, once a second, what changes with time alone.
func (t *Tablet) keepAccounts() {
	ration := newRationer(t)
	for pause.For(t.life, pause.OnGrid(time.Second, time.Second)) {
		t.followAllowance()
		t.mu.Lock()
		ration.follow()
		t.reporter.expect(t.trip.Route())
		for _, s := range t.streams {
			s.feed.noteWait()
			s.renewNeed()
		}
		overdue := t.reporter.hasViewer() && t.now() >= max(t.reporter.taken, t.reporter.dialled)+cellularReport
		if overdue && t.hasCellular() {
			report := t.reporter.take()
			t.reporter.dialled = t.now()
			t.spawn(func() { t.reporter.overCellular(report) })
		}
		t.mu.Unlock()
	}
}

func (r *reporter) overCellular(report *experience.Report) {
	t := r.tablet
	ctx, cancel := context.WithTimeout(t.life, seconds(cellularReport))
	defer cancel()
	err := t.origin.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathReports, report, nil)
	if err != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		r.putBack(report)
	}
}
