// Package drill runs a scenario on real processes in real time: a cluster with shaped links, and
// the real tablet in every vehicle. Start sets it up, Run plays it, and Judge scores its records.
package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
	"velmora.example/roadside.git/internal/sim/tablets"
	"velmora.example/roadside.git/tablet"
)

// Options describe a drill.
type Options struct {
	cluster.Config
	Live *scenario.Live
	// Policy is how the tablets fetch. The default is the product's.
	Policy tablets.Kind
	Seed   uint64
	// Rendition, if not nil, is the only one of the scenario's ladder to be published.
	Rendition *int

	// Faults injects random faults, drawn from Seed, besides the scenario's events. It needs Namespaces.
	Faults bool
	// EmptyStocks has tablets with room for a stock start without one.
	EmptyStocks bool
	// Seekers is the number of vehicles that carry a second tablet, whose passenger keeps seeking.
	Seekers int
	// Browsers is the number of vehicles whose passenger is hls.js in Chromium. It needs chromium and ffmpeg.
	Browsers int

	// Street, if set, runs the vehicles in place of this process.
	Street Street

	// Publish, if set, may publish more titles before the first placement is planned.
	Publish func(context.Context, *cluster.Cluster) error
	// StartAt, if set, is time 0. The parts of a drill on several machines must agree on one.
	StartAt time.Time
	// AskStart, if set, gives StartAt once this part has been set up.
	AskStart func() (time.Time, error)
	// Settle is the longest that the drill goes on, without viewers, for repair and rollout to end.
	Settle time.Duration
}

// Drill is a drill that has been set up.
type Drill struct {
	Cluster *cluster.Cluster
	clock

	options    Options
	records    // the drill's own
	allRecords []records
	catalogue  *catalogue
	airwaves   *airwaves
	browsers   browsers
	stocks     stocks
	leader     int // the origin node that led at the start
	shared     *tablet.Shared
	views      [][]int32 // by vehicle
	// players only keep time. The run is scored from the trace.
	players *score.Scorer
}

// Start starts the cluster, publishes the live titles and rolls out the first placement, over links
// that are not yet shaped. Time 0 is shortly after it returns. The caller must call Close.
func Start(ctx context.Context, options Options) (*Drill, error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	c, err := cluster.Start(ctx, options.Config)
	if err != nil {
		return nil, err
	}
	d := &Drill{Cluster: c, options: options, airwaves: newAirwaves(options.City, options.drivers()), shared: tablet.NewShared()}
	d.views, d.players = viewsByVehicle(options.Live), score.New(options.City, options.Live, nil)
	if err := d.watched(ctx, d.setUp); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (o *Options) check() error {
	for _, e := range o.Live.Events {
		if (e.Kind == scenario.OriginDown || e.Kind == scenario.OriginUp) && int(e.Target) >= o.Origins {
			return fmt.Errorf("the scenario has an event for origin node %d, and the drill has only nodes 0 to %d: raise --origins", e.Target, o.Origins-1)
		}
	}
	if err := cmp.Or(o.Policy, tablets.Full).Check(); err != nil {
		return err
	}
	if err := errors.Join(o.checkRendition(), o.checkStreet(), o.checkBrowsers()); err != nil {
		return err
	}
	if o.Servers < 0 || o.Servers > 0 && o.Namespaces && o.Street == nil {
		return errors.New("--servers must be 0 or more, and only 0 with --faults or --kernel-backhaul")
	}
	m := o.Machines
	switch {
	case len(m.Hosts) == 0:
	case m.Drivers < 1 || m.Drivers >= len(m.Hosts):
		return errors.New("a drill on several machines needs at least one for vehicles and one for nodes")
	case m.OriginsApart && m.Drivers+o.Origins+o.Servers >= len(m.Hosts):
		return fmt.Errorf("%d machines for vehicles and %d for origin nodes leave none for access points", m.Drivers, o.Origins+o.Servers)
	case m.CheckThis() != nil:
		return m.CheckThis()
	case m.Rejoin && (m.This < m.Drivers || slices.ContainsFunc(o.Live.Events, hitsNode)):
		return errors.New("only a machine with nodes can rejoin, and only in a scenario whose events are all republish or release")
	case o.Namespaces && (o.Street == nil || m.Rejoin):
		return errors.New("a drill on several machines can't use network namespaces, unless it is unscaled and no machine rejoins")
	case o.Keys == "" || o.StartAt.IsZero() && (o.AskStart == nil || m.Rejoin):
		return errors.New("the machines of a drill must all be given the same keys and the same time to start at")
	}
	return o.checkFit()
}

// leads reports whether this part of the drill is the one that publishes.
func (d *Drill) leads() bool { return d.options.Machines.This == 0 }

// drivers is the number of parts that share the vehicles. They are the first ones.
func (o *Options) drivers() int {
	if len(o.Machines.Hosts) == 0 {
		return 1
	}
	return o.Machines.Drivers
}

func (d *Drill) drives() bool { return d.options.Machines.This < d.options.drivers() }

func (d *Drill) setUp(ctx context.Context) (err error) {
	if err := d.openRecords(); err != nil {
		return err
	}
	d.catalogue, d.stocks.drill = newCatalogue(d), d
	d.catalogue.film, err = d.options.streetFilm(ctx)
	if err != nil {
		return err
	}
	err = d.seatBrowsers(ctx)
	if err != nil {
		return err
	}
	switch {
	case d.leads():
		err = d.firstPlacement(ctx)
	case d.drives():
		err = d.catalogue.foresee(ctx)
	case d.options.Machines.Rejoin:
		d.Zero = d.options.StartAt
		// The audit sees the disks as the power loss left them.
		return errors.Join(d.auditAPs(), d.Cluster.Shape(ctx), d.Cluster.StartAPs())
	default:
		err = d.startOwnAPs(ctx)
	}
	if err == nil {
		err = d.stocks.fill(ctx)
	}
	if err == nil && d.options.Street != nil {
		err = d.options.Street.SetUp(ctx, d)
	}
	if err == nil && d.options.AskStart != nil {
		d.options.StartAt, err = d.options.AskStart()
	}
	if err != nil {
		return err
	}
	if d.Zero = d.options.StartAt; d.Zero.IsZero() {
		defer func() { d.Zero = time.Now().Add(time.Second) }()
	} else if late := time.Since(d.Zero); late > 0 {
		return fmt.Errorf("setting up ended %v after the time to start at", late.Round(time.Second))
	}
	if !d.sleepUntil(ctx, -5) {
		return context.Cause(ctx)
	}
	if err := d.findLeader(ctx); err != nil {
		return err
	}
	return d.Cluster.Shape(ctx)
}

// startOwnAPs is the set-up of a machine that neither leads nor drives.
func (d *Drill) startOwnAPs(ctx context.Context) error {
	if !slices.ContainsFunc(d.Cluster.APs, func(n *cluster.Node) bool { return n.Local }) {
		return nil
	}
	if d.options.Street != nil { // Shipped ones use no depot.
		return d.Cluster.StartAPs()
	}
	err := d.catalogue.forEach(ctx, d.catalogue.deposit, scenario.StatusLive, scenario.StatusRetiring)
	if err != nil {
		return err
	}
	return d.Cluster.StartAPs()
}

func (d *Drill) firstPlacement(ctx context.Context) error {
	c, city := d.Cluster, d.options.cityToLoad()
	slog.Info("publishing", "origin_nodes", len(c.Origins))
	err := d.held(ctx, func() error {
		if _, err := c.Fleet.LoadCity(ctx, city, true); err != nil {
			return fmt.Errorf("load the city: %w", err)
		}
		if err := d.announceTraffic(ctx); err != nil {
			return err
		}
		if err := d.catalogue.publishAll(ctx, scenario.StatusLive, scenario.StatusRetiring); err != nil {
			return err
		}
		if d.options.Publish != nil {
			if err := d.options.Publish(ctx, c); err != nil {
				return err
			}
		}
		if d.options.Lease > 0 {
			if err := c.Operator.SetLease(ctx, originapi.LeaseTerm{Seconds: d.options.Lease.Seconds()}); err != nil {
				return err
			}
		}
		slog.Info("starting the access points", "count", len(c.APs))
		if err := c.StartAPs(); err != nil {
			return err
		}
		if err := d.await(ctx, allUp); err != nil {
			return err
		}
		d.awaitNeighbourFaults(ctx)
		return nil
	})
	if err != nil || len(d.catalogue.acknowledged) == 0 && d.options.Publish == nil {
		return err // With every title still to be released, there is nothing to place.
	}
	slog.Info("rolling out the first placement")
	return d.await(ctx, whollyPlaced)
}

// Run plays the scenario to the end of its scored window, waits for repair and rollout, and audits
// the disks.
func (d *Drill) Run(ctx context.Context) error {
	return d.watched(ctx, func(ctx context.Context) error {
		slog.Info("driving", "vehicles", len(d.options.Live.Vehicles), "seconds", d.options.City.ScoreToS)
		d.foretell()
		defer d.watchMachine(ctx)()
		group, playing := errgroup.WithContext(ctx)
		group.Go(func() error { return d.announceAway(playing) })
		group.Go(func() error { return d.applyEvents(playing) })
		group.Go(func() error {
			d.traceUsage(playing)
			return nil
		})
		if d.drives() || d.options.Street != nil {
			group.Go(func() error { return d.drive(playing) })
		}
		if d.options.Faults {
			group.Go(func() error { return d.sabotage(playing) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		return d.finish(ctx)
	})
}
