package tablet

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/tablet/internal/meter"
)

// followAllowance has the loaders plan without cellular once the cap is reached, and with it in a new month.
func (eng *engine) followAllowance() {
	refusal := eng.meters.CheckCap()
	eng.mu.Lock()
	defer eng.mu.Unlock()
	if !eng.links.SetCapped(refusal != nil) {
		return
	}
	if refusal != nil {
		slog.Warn("only the roadside is used from now on", "error", refusal)
	}
	for _, s := range slices.Clone(eng.loaders) {
		s.restart()
	}
}

// keepAccounts brings up to date, once a second, what changes with time alone.
func (eng *engine) keepAccounts() {
	ration := newRationer(eng)
	for pause.For(eng.life, pause.OnGrid(time.Second, time.Second)) {
		eng.followAllowance()
		eng.mu.Lock()
		ration.follow()
		eng.reporter.Follow(eng.trip.Route(), eng.stateOfLinks())
		for _, s := range eng.loaders {
			s.feed.noteWait()
			s.renewNeed()
		}
		eng.reportIfOverdue()
		eng.mu.Unlock()
	}
}

func (eng *engine) stateOfLinks() meter.Links {
	return meter.Links{
		InRange: eng.links.InRange() != nil, ShutOut: eng.links.Refusal() != nil,
		HasCellular: eng.links.Origin != nil, Capped: eng.links.IsCapped(), Reads: eng.meters.Allowance.ReadCount(),
	}
}

// reportWithin bounds a report over cellular.
const reportWithin = 45 * time.Second

func (eng *engine) situation() meter.Situation {
	s := meter.Situation{Vehicle: eng.cfg.Vehicle, Line: eng.cfg.Line, Routed: len(eng.trip.Route()) > 0, Capped: eng.links.IsCapped()}
	if f := &eng.follower; f.route != nil && f.route.Line != "" {
		s.Line = experience.Name(cmp.Or(f.line, f.route.Line))
	}
	return s
}

func (eng *engine) reportIfOverdue() {
	if !eng.links.HasCellular() {
		return
	}
	report := eng.reporter.Overdue(eng.situation())
	if report == nil {
		return
	}
	eng.spawn(func() {
		ctx, cancel := context.WithTimeout(eng.life, reportWithin)
		defer cancel()
		// What is sent into a tunnel arrives at its end, and would be dated then. So any answer to a small request comes first.
		err := eng.links.Origin.Call(ctx, wire.CBOR, http.MethodGet, wire.PathHealth, nil, nil)
		if err == nil || wire.Status(err) != 0 {
			eng.reporter.Age(report)
			err = eng.links.Origin.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathReports, report, nil)
		}
		if err != nil {
			eng.reporter.PutBack(report)
		}
	})
}
