package tablet

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/tablet/internal/meter"
)

const (
	// reportWithin bounds a round of reports over cellular, and lastReportWithin how long they may put off a stop.
	reportWithin, lastReportWithin = 45 * time.Second, time.Second
	// mostInRound lets a backlog drain, at little cost.
	mostInRound = 4
)

func (eng *engine) situation() meter.Situation {
	s := meter.Situation{Vehicle: eng.cfg.Vehicle, Line: eng.cfg.Line, Routed: len(eng.trip.Route()) > 0, Capped: eng.links.IsCapped()}
	if f := &eng.follower; f.route != nil && f.route.Line != "" {
		s.Line = experience.Name(cmp.Or(f.line, f.route.Line))
	}
	return s
}

// lastSituation takes the lock.
func (eng *engine) lastSituation() meter.Situation {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	return eng.situation()
}

// custodyIn takes no word of another cluster's access point, whose leader keeps another history.
func (eng *engine) custodyIn(w *apapi.Welcome) *experience.Custody {
	if w.List.Cluster.Differs(eng.withheld.List.Cluster()) {
		return &experience.Custody{}
	}
	return w.Reports
}

func (eng *engine) reportIfDue() {
	s := eng.situation()
	eng.reporter.SealIfFull(s)
	if eng.radio != nil && eng.reporter.WantsHello() {
		eng.radio.hello(nil, nil)
	}
	if !eng.links.HasCellular() || !eng.reporter.IsOverdue() {
		return
	}
	eng.spawn(func() {
		ctx, cancel := context.WithTimeout(eng.life, reportWithin)
		defer cancel()
		eng.reporter.GiveUpOnSites()
		eng.reportOverCellular(ctx, s)
	})
}

// reportOverCellular is called without the lock.
func (eng *engine) reportOverCellular(ctx context.Context, s meter.Situation) {
	// What is sent into a tunnel arrives at its end, and would be dated then. So any answer to a small request comes first.
	err := eng.links.Origin.Call(ctx, wire.CBOR, http.MethodGet, wire.PathHealth, nil, nil)
	if err != nil && wire.Status(err) == 0 {
		return
	}
	eng.sendRest(s, experience.NoAP, func(report *experience.Report) (*experience.Custody, error) {
		var custody experience.Custody
		err := eng.links.Origin.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathReports, report, &custody)
		if len(custody.Waiting) == 0 { // Release 6 names it in neither list.
			return nil, err
		}
		return &custody, err
	})
}

// sendRest sends what the leader may lack, until that fails.
func (eng *engine) sendRest(s meter.Situation, ap int32, send func(*experience.Report) (*experience.Custody, error)) {
	for range mostInRound {
		report := eng.reporter.Rest(s)
		if report == nil {
			return
		}
		custody, err := send(report)
		if err != nil {
			eng.reporter.PutBack(report)
			return
		}
		eng.reporter.Answered(ap, report, nil, custody)
	}
}

// reportForTheLastTime is for a tablet that is about to stop, and may not start again for days. It takes the lock.
func (eng *engine) reportForTheLastTime(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastReportWithin)
	defer cancel()
	eng.mu.Lock()
	r, s, hasCellular := eng.radio, eng.situation(), eng.links.HasCellular()
	hello := apapi.Hello{Tablet: eng.visitor.alias, Record: eng.placement.record}
	eng.mu.Unlock()
	if r != nil && eng.reporter.HasLastWord() {
		eng.sendRest(s, r.ap, func(report *experience.Report) (*experience.Custody, error) {
			hello.Report = report
			welcome, err := r.Client.Hello(ctx, hello)
			return eng.custodyIn(&welcome), err
		})
	}
	if hasCellular && eng.reporter.HasLastWord() {
		eng.reportOverCellular(ctx, s)
	}
}
