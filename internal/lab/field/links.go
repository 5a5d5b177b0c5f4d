package field

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

const (
	// leaveAhead is how many seconds early a vehicle is taken off the air, since a tablet reads the clock a little after its last byte.
	leaveAhead = 0.02
	// tolerableLag is how many seconds late a link may change before bytes show in the log that the scenario doesn't allow.
	tolerableLag = 0.1
)

// A change is something that happens to a vehicle's links at a time of the scenario.
type change struct {
	at   float64
	kind changeKind
	// ap is the one to join, and share that of the link's best rate from then on.
	ap    int32
	share float64
}

type changeKind int

const (
	enterCell changeKind = iota
	join
	fade
	leave
)

// changes lists what happens to a vehicle's links, in order. It is on each access point's air for its contact, less the time to associate.
func changes(physics *scenario.Physics, contacts []scenario.Contact) (all []change) {
	for _, c := range contacts {
		all = append(all, change{at: float64(c.Enter), kind: enterCell, share: c.Cellular()})
		left, kind := min(float64(c.Leave), physics.ScoreToS)-leaveAhead, join
		for at := float64(c.Enter) + physics.JoinS; at < left; kind = fade {
			share, until := physics.RadioShare(c, at)
			all = append(all, change{at, kind, c.AP, share})
			at = until
		}
		if kind != join {
			all = append(all, change{at: left, kind: leave})
		}
	}
	return all
}

// move changes a vehicle's links as the scenario says, until ctx ends.
func (s *Street) move(ctx context.Context, vehicle int) {
	physics, nodes := &s.city.Physics, s.drill.Cluster
	plugs, contacts := nodes.Tablets[vehicle].Plugs, s.live.Vehicles[vehicle].Contacts
	if !nodes.Tablets[vehicle].Local {
		contacts = slices.DeleteFunc(slices.Clone(contacts), func(c scenario.Contact) bool { return !nodes.APs[c.AP].Local })
	}
	for _, c := range changes(physics, contacts) {
		if !s.drill.SleepUntil(ctx, c.at) {
			return
		}
		switch c.kind {
		case enterCell:
			plugs.Port.Set(s.roughness.Cellular(physics, c.share))
		case join:
			up, down := s.roughness.Radio(physics, c.share)
			plugs.Station.Join(nodes.APs[c.ap].Plugs.Mast, up, down)
		case fade:
			plugs.Station.Set(s.roughness.Radio(physics, c.share))
		case leave:
			plugs.Station.Leave()
		}
		s.lag.add(s.drill.Now() - c.at)
	}
}

// lag collects how many seconds after its time each change of a link was complete.
type lag struct {
	mu      sync.Mutex
	seconds []float64
}

func (l *lag) add(seconds float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seconds = append(l.seconds, seconds)
}

func (l *lag) report() {
	if len(l.seconds) == 0 {
		return
	}
	late := score.Quantile(l.seconds, 0.99)
	log := slog.With("changes", len(l.seconds), "lag_p50_s", score.Quantile(l.seconds, 0.5), "lag_p99_s", late, "lag_max_s", slices.Max(l.seconds))
	if late > tolerableLag {
		log.Warn("this machine was too busy to change the links in time")
		return
	}
	log.Info("changed the links")
}
