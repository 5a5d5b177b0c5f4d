// Package demo runs a small town on this machine, and shows a clip playing through a power cut in one of its vehicles.
// It is a drill with one more title and a web page: every node is a real process, with security on.
package demo

import (
	"context"
	"embed"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/rollout/console"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/tablet"
)

//go:generate ./make-clip.sh
//go:embed clip
var clip embed.FS

const (
	clipName = "clip"
	// The other titles are made up, with chunks like the clip's, and fill the disks that it competes for.
	clipChunks, clipChunkBytes = 45, 24_000
)

// Options describe a demo.
type Options struct {
	// Dir gets the nodes' disks, logs and records.
	Dir string
	// For is how long the vehicles drive.
	For time.Duration
}

// Demo is a town that is ready to drive.
type Demo struct {
	drill   *drill.Drill
	console *console.Gateway
	city    *scenario.City
	live    *scenario.Live
	clip    *publish.Package
	// cut is when each ride meets its power cut, in seconds from its start.
	cut span
}

// Start makes up a town, starts its origin and access points, publishes the titles and rolls out a
// placement. The caller must call Run, which ends the processes.
func Start(ctx context.Context, options Options) (*Demo, error) {
	return startIn(ctx, options.Dir, demoTown(options.For))
}

func demoTown(length time.Duration) citygen.Config {
	town := citygen.Town().WithLadder()
	town.APs, town.Vehicles, town.Titles, town.DiskShare = 24, 48, 12, 0.14
	town.Chunks, town.ChunkBytes = clipChunks, clipChunkBytes
	town.WarmupS, town.ScoredS = 0, length.Seconds()
	return town
}

func startIn(ctx context.Context, dir string, town citygen.Config) (*Demo, error) {
	d := &Demo{cut: usualCut}
	var err error
	if d.city, d.live, err = citygen.Generate(town); err != nil {
		return nil, err
	}
	if d.clip, err = readClip(ctx, filepath.Join(dir, clipName)); err != nil {
		return nil, err
	}
	d.drill, err = drill.Start(ctx, drill.Options{
		Config: cluster.Config{Dir: filepath.Join(dir, "cluster"), City: d.city, Origins: 1}, Live: d.live, Publish: d.publishClip,
	})
	if err != nil {
		return nil, err
	}
	d.console, err = console.Listen(ctx, d.drill.Cluster.Operator, 0)
	if err != nil {
		return nil, errors.Join(err, d.drill.Close())
	}
	return d, nil
}

// ConsoleURL gives the secret address of the operator's page, which Run serves.
func (d *Demo) ConsoleURL() string { return d.console.URL() }

func readClip(ctx context.Context, dir string) (*publish.Package, error) {
	files, err := fs.Sub(clip, "clip")
	if err == nil {
		err = os.CopyFS(dir, files)
	}
	if err != nil {
		return nil, err
	}
	return publish.ReadHLS(ctx, clipName, dir, nil)
}

// publishClip forecasts as many views for the clip as for the most popular of the other titles.
func (d *Demo) publishClip(ctx context.Context, c *cluster.Cluster) error {
	var forecast float64
	for _, t := range d.city.Titles {
		forecast = max(forecast, t.Forecast)
	}
	_, err := publish.Send(ctx, c.Operator, d.clip, forecast, nil)
	return err
}

// Run drives the vehicles and serves the page until the time is up, and scores the run.
func (d *Demo) Run(ctx context.Context, listener net.Listener) (*drill.Result, error) {
	group, driving := errgroup.WithContext(ctx)
	serving, stopServing := context.WithCancel(driving)
	group.Go(func() error {
		defer stopServing()
		return d.drill.Run(driving)
	})
	group.Go(func() error { return d.console.Serve(serving) })
	group.Go(func() error {
		rides := newRides(serving, d)
		defer rides.running.Wait()
		defer stopServing()
		vehicle := scenario.Vehicle{RouteKnown: true, Contacts: d.live.Vehicles[d.busiestVehicle(0)].Contacts}
		passengers, err := tablet.New(d.drill.TabletConfig(serving, &vehicle))
		if err != nil {
			return err
		}
		group.Go(func() error { return passengers.Run(serving) })
		return wire.PlayerLimits().Serve(serving, listener, nil, d.handler(rides, passengers))
	})
	if err := errors.Join(group.Wait(), d.drill.Close()); err != nil {
		return nil, err
	}
	return drill.Judge(d.city, d.live, d.drill.Cluster.Records(), "")
}
