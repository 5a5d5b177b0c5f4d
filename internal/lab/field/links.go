package field

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

const (
	// leaveAhead is how many seconds early a vehicle is taken off the air, since that takes a command.
	leaveAhead = 0.02
	// lastLeaveAhead is the same at the end of the run, when all leave at once and the kernel takes them in turn.
	lastLeaveAhead = 0.3
	// The seconds of its present rate that a link queues: Wi-Fi drivers keep little, and cellular networks much.
	radioQueue, cellularQueue = 0.1, 0.5
	// tolerableLag is how many seconds late a link may change before bytes show in the log that the scenario doesn't allow.
	tolerableLag = 0.1
)

// A pass is one contact, as its access point sees it.
type pass struct {
	scenario.Contact
	vehicle int
}

func (s *Street) passesByAP() [][]pass {
	passes := make([][]pass, len(s.city.APs))
	for i, v := range s.live.Vehicles {
		for _, c := range v.Contacts {
			passes[c.AP] = append(passes[c.AP], pass{c, i})
		}
	}
	return passes
}

// wire gives each vehicle its two links, and each access point its radio.
func (s *Street) wire(ctx context.Context) error {
	c := s.drill.Cluster
	for i, n := range c.Tablets {
		station, err := n.Host().AddStation(ctx)
		if err != nil {
			return err
		}
		s.stations = append(s.stations, station)
		var first scenario.Contact
		if contacts := s.live.Vehicles[i].Contacts; len(contacts) > 0 {
			first = contacts[0]
		}
		if err := n.Host().Limit(ctx, s.cellularRate(first), cellularQueue); err != nil {
			return err
		}
	}
	for ap, passes := range s.passesByAP() {
		var visitors []netns.Station
		for _, p := range passes {
			visitors = append(visitors, s.stations[p.vehicle])
		}
		mast, err := c.APs[ap].Host().AddMast(ctx, slices.Compact(visitors))
		if err != nil {
			return err
		}
		s.masts = append(s.masts, mast)
	}
	return nil
}

func (s *Street) cellularRate(c scenario.Contact) float64 {
	return scenario.BytesPerSecond(s.city.CellularLinkMbps) * c.Cellular()
}

// A change is something that happens to a link at a time of the scenario.
type change struct {
	at   float64
	make func(context.Context) error
}

// moveAll changes every link as the scenario says, until ctx ends.
func (s *Street) moveAll(ctx context.Context, group *errgroup.Group) {
	for vehicle := range s.live.Vehicles {
		group.Go(func() error { return s.follow(ctx, s.roams(vehicle)) })
		group.Go(func() error { return s.follow(ctx, s.cells(vehicle)) })
	}
	for ap, passes := range s.passesByAP() {
		group.Go(func() error { return s.follow(ctx, s.fades(s.masts[ap], passes)) })
	}
}

func (s *Street) follow(ctx context.Context, changes []change) error {
	for _, c := range changes {
		if !s.drill.SleepUntil(ctx, c.at) {
			return nil
		}
		err := c.make(ctx)
		if err != nil && ctx.Err() == nil {
			return err
		}
		s.lag.add(s.drill.Now() - c.at)
	}
	return nil
}

// roams puts a vehicle on each access point's air for its contact, less the time to associate.
func (s *Street) roams(vehicle int) (changes []change) {
	station := s.stations[vehicle]
	for _, c := range s.live.Vehicles[vehicle].Contacts {
		joined, left := float64(c.Enter)+s.city.JoinS, min(float64(c.Leave)-leaveAhead, s.city.ScoreToS-lastLeaveAhead)
		if joined < left {
			join := func(ctx context.Context) error { return station.Join(ctx, s.masts[c.AP]) }
			changes = append(changes, change{joined, join}, change{left, station.Leave})
		}
	}
	return changes
}

// cells gives a vehicle each contact's cellular rate. It has had the first one's from the start.
func (s *Street) cells(vehicle int) (changes []change) {
	host := s.drill.Cluster.Tablets[vehicle].Host()
	contacts := s.live.Vehicles[vehicle].Contacts
	for _, c := range contacts[min(1, len(contacts)):] {
		changes = append(changes, change{float64(c.Enter), func(ctx context.Context) error {
			return host.SetDownlink(ctx, s.cellularRate(c), cellularQueue)
		}})
	}
	return changes
}

// fades follows the signals of all who pass one access point.
func (s *Street) fades(mast netns.Mast, passes []pass) (changes []change) {
	for _, m := range moments(&s.city.Physics, passes) {
		each := map[netns.Station]float64{}
		for vehicle, share := range m.shares {
			each[s.stations[vehicle]] = share * scenario.BytesPerSecond(s.city.RadioLinkMbps)
		}
		// The kernel shares bytes, not time. This total is exact for the best signal, and generous to the others.
		total := m.best * scenario.BytesPerSecond(s.city.RadioAPMbps)
		changes = append(changes, change{m.at, func(ctx context.Context) error { return mast.SetRates(ctx, each, total, radioQueue) }})
	}
	return changes
}

// A moment has the shares of the radio's rate that hold from then on, by vehicle.
type moment struct {
	at     float64
	shares map[int]float64
	best   float64
}

// moments lists the times at which a signal changes at one access point, while anyone is in range.
func moments(physics *scenario.Physics, passes []pass) (all []moment) {
	for at := 0.0; !math.IsInf(at, 1); {
		m := moment{at: at, shares: map[int]float64{}}
		next := math.Inf(1)
		for _, p := range passes {
			enter, leave := float64(p.Enter), float64(p.Leave)
			if at < enter {
				next = min(next, enter)
			} else if at < leave {
				share, until := physics.RadioShare(p.Contact, at)
				m.shares[p.vehicle] = share
				m.best = max(m.best, share)
				next = min(next, until, leave)
			}
		}
		if len(m.shares) > 0 {
			all = append(all, m)
		}
		at = next
	}
	return all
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
