package drill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	pollEvery   = 250 * time.Millisecond
	reportEvery = 10 * time.Second
)

// watched runs work, and stops it if a node exits by itself. Under random faults a node may have
// reason to, such as a full disk, and is started again as a service manager would.
func (d *Drill) watched(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	nodes := slices.Concat(d.Cluster.Origins, d.Cluster.Servers, d.Cluster.APs, d.Cluster.Tablets)
	go func() {
		for pause.For(ctx, time.Second) {
			for _, n := range nodes {
				if err := d.tend(n); err != nil {
					cancel(err)
				}
			}
		}
	}()
	err := work(ctx)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (d *Drill) tend(n *cluster.Node) error {
	if !n.Exited() {
		return nil
	}
	if !d.options.Faults {
		return fmt.Errorf("%s exited (%s). Its log ends:\n%s", n.Name, n.Ending(), n.LogTail())
	}
	d.note("exited by itself", n)
	return n.Revive()
}

// held keeps the origin from planning until change has been made whole.
func (d *Drill) held(ctx context.Context, change func() error) error {
	if err := d.Cluster.Fleet.Hold(ctx, fleetapi.Hold{Held: true}); err != nil {
		return fmt.Errorf("hold planning: %w", err)
	}
	if err := change(); err != nil {
		return err
	}
	return d.Cluster.Fleet.Hold(ctx, fleetapi.Hold{})
}

// awaitNeighbourFaults lets shipped access points find their thin uplinks and NAT before the first plan, which the simulator's knows of.
func (d *Drill) awaitNeighbourFaults(ctx context.Context) {
	const longest = 20 * time.Second // A slow link is not measured.
	if d.options.Street == nil {
		return
	}
	expected := 0
	for _, ap := range d.options.City.APs {
		if ap.Unreachable || ap.Uplink() < neighbour.Needed(scenario.BytesPerSecond(ap.BackhaulMbps)) {
			expected++
		}
	}
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	found := 0
	_ = d.await(ctx, func(s *fleetapi.Status) bool { // The log says if it was in vain.
		found = 0
		for _, sites := range s.Fleet.Neighbours {
			found += sites.Count
		}
		return found >= expected
	})
	slog.Info("sites have found thin uplinks or NAT", "found", found, "expected", expected)
}

func allUp(s *fleetapi.Status) bool { return s.Fleet.Up == s.Fleet.Total }

func whollyPlaced(s *fleetapi.Status) bool { return allUp(s) && settled(s) }

func settled(s *fleetapi.Status) bool {
	return s.Settled && s.Active != nil && s.Unplaced == 0
}

// await polls the status until it is as wanted, and says now and then what it is waiting for.
func (d *Drill) await(ctx context.Context, wanted func(*fleetapi.Status) bool) error {
	for reported := time.Now(); ; {
		s, err := d.Cluster.Fleet.Status(ctx)
		if err == nil && wanted(&s) {
			return nil
		}
		if time.Since(reported) > reportEvery {
			reported = time.Now()
			report(&s, err)
		}
		if !pause.For(ctx, pollEvery) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

func report(s *fleetapi.Status, err error) {
	if err != nil {
		slog.Warn("no status", "err", err)
		return
	}
	log := slog.With("up", s.Fleet.Up, "of", s.Fleet.Total)
	if s.Active != nil {
		log = log.With("active", s.Active.Number, "reason", s.Active.Reason)
	}
	if s.Rollout != nil {
		log = log.With("link", s.Rollout.Link, "ready", s.Rollout.Ready, "bytes_left", s.Rollout.BytesLeft)
	}
	if s.Repair != nil {
		log = log.With("repair", s.Repair.Stage)
	}
	if s.Problem != "" {
		log = log.With("problem", s.Problem)
	}
	log.Info("status")
}
