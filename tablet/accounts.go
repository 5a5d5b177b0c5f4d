package tablet

import (
	"log/slog"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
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
		eng.reportIfDue()
		eng.mu.Unlock()
	}
}

func (eng *engine) stateOfLinks() meter.Links {
	return meter.Links{
		InRange: eng.links.InRange() != nil, ShutOut: eng.links.Refusal() != nil,
		HasCellular: eng.links.Origin != nil, Capped: eng.links.IsCapped(), Reads: eng.meters.Allowance.ReadCount(),
	}
}
