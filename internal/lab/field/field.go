// Package field is the street of an unscaled drill. Each vehicle is a roadside-tablet process in a
// network namespace, which roams between those of roadside-ap processes over emulated links.
// Its passenger is a client of its HLS server. The programs share nothing and know of no drill.
package field

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/scenario"
)

// startWithin is how long all tablets together get to open their HLS servers.
const startWithin = time.Minute

// Street is a drill.Street.
type Street struct {
	city      *scenario.City
	live      *scenario.Live
	roughness cluster.Roughness

	drill *drill.Drill
	lag   lag
}

// Equip turns a drill's options into those of an unscaled one, which runs the programs in a folder.
// The process must have called netns.Enter.
func Equip(options *drill.Options, programs string) {
	options.Programs = programs
	options.Namespaces = true
	options.Links.Seed = draw.Seed(options.Seed)
	if options.KernelBackhaul == 0 {
		options.KernelBackhaul = 1
	}
	options.Street = &Street{city: options.City, live: options.Live, roughness: options.Links.Roughness}
}

// SetUp implements drill.Street.
func (s *Street) SetUp(ctx context.Context, d *drill.Drill) error {
	slog.Info("starting the tablets", "count", len(s.live.Vehicles))
	s.drill = d
	if err := d.Cluster.AddTablets(ctx, len(s.live.Vehicles)); err != nil {
		return err
	}
	for i, n := range s.ownTablets {
		var first scenario.Contact
		if contacts := s.live.Vehicles[i].Contacts; len(contacts) > 0 {
			first = contacts[0]
		}
		n.Plugs.Port.Set(s.roughness.Cellular(&s.city.Physics, first.Cellular()))
		if err := n.PowerOn(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	for i, n := range s.ownTablets {
		if err := setRoute(ctx, n.Address, &s.live.Vehicles[i]); err != nil {
			return fmt.Errorf("give %s its route: %w. Its log ends:\n%s", n.Name, err, n.LogTail())
		}
	}
	return nil
}

// ownTablets yields those on this machine, by vehicle.
func (s *Street) ownTablets(yield func(int, *cluster.Node) bool) {
	for i, n := range s.drill.Cluster.Tablets {
		if n.Local && !yield(i, n) {
			return
		}
	}
}

// Drive implements drill.Street.
func (s *Street) Drive(ctx context.Context) error {
	// The links outlast the tablets, so that a transfer at the very end is shaped too.
	shaping, stopShaping := context.WithCancel(ctx)
	defer stopShaping()
	var links sync.WaitGroup
	for vehicle := range s.live.Vehicles {
		links.Go(func() { s.move(shaping, vehicle) })
	}

	var rides errgroup.Group
	for i, n := range s.ownTablets {
		rides.Go(func() error {
			s.drill.Ride(ctx, int32(i), s.opener(n.Address))
			return n.Stop()
		})
	}
	err := rides.Wait()
	s.drill.SleepUntil(ctx, s.city.ScoreToS) // Other machines' vehicles use this one's radios.
	stopShaping()
	links.Wait()
	s.lag.report()
	return err
}

// Close implements drill.Street.
func (s *Street) Close() (err error) {
	if s.drill == nil {
		return nil
	}
	return s.transcribe(s.drill.Cluster)
}
