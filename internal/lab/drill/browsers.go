package drill

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/lab/screen"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/tablet"
)

// browsers are the passengers who watch with hls.js in Chromium, through their tablets' HLS servers. Their
// views are scored like all others, from the handovers. What their screens showed is recorded beside that.
type browsers struct {
	ladder screen.Ladder
	// vehicles are those that carry one, and titles those that they watch, which are made of film.
	vehicles map[int]bool
	titles   map[int32]bool
	film     []publish.Reel

	// chromium plays the views of the vehicles that this part of the drill drives. indexes has their numbers.
	chromium *screen.Browser
	views    []screen.View
	indexes  []int32
}

func (o *Options) checkBrowsers() error {
	switch {
	case o.Browsers < 0:
		return errors.New("the number of browsers can't be negative")
	case o.Browsers > 0 && (o.Namespaces || o.Rendition != nil):
		return errors.New("browsers ride only in a drill with the whole ladder, and without network namespaces")
	}
	return nil
}

// seatBrowsers picks the first vehicles that have a view, makes their film and starts Chromium.
func (d *Drill) seatBrowsers(ctx context.Context) (err error) {
	city, b := d.options.City, &d.browsers
	b.ladder = screen.NewLadder(&city.Physics)
	b.vehicles, b.titles = map[int]bool{}, map[int32]bool{}
	var longest int32
	for vehicle := 0; vehicle < len(d.views) && len(b.vehicles) < d.options.Browsers; vehicle++ {
		for _, index := range d.viewsInRun(vehicle) {
			title := d.options.Live.Views[index].Title
			b.vehicles[vehicle], b.titles[title] = true, true
			longest = max(longest, city.Titles[title].Chunks)
		}
	}
	if len(b.vehicles) == 0 || !d.drives() {
		return nil
	}
	b.film, err = b.ladder.Film(ctx, int(longest))
	if err != nil {
		return err
	}
	b.chromium, err = screen.Open(ctx, filepath.Join(d.options.Dir, "chromium"))
	return err
}

func (d *Drill) viewsInRun(vehicle int) []int32 {
	return slices.DeleteFunc(slices.Clone(d.views[vehicle]), func(index int32) bool {
		return d.options.Live.Views[index].Start >= d.options.City.ScoreToS
	})
}

// filmOf gives nil for a title that no browser watches.
func (b *browsers) filmOf(title int32) []publish.Reel {
	if b.titles[title] {
		return b.film
	}
	return nil
}

func (b *browsers) close() {
	if b.chromium != nil {
		b.chromium.Close()
	}
}

// boardBrowser serves a vehicle's tablet until ctx ends, and adds its views to those for Chromium.
func (d *Drill) boardBrowser(ctx context.Context, group *errgroup.Group, vehicle int, t *tablet.Tablet) error {
	listener, err := wire.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		return err
	}
	group.Go(func() error { return wire.PlayerLimits().Serve(ctx, listener, nil, t.Handler()) })
	city, b := d.options.City, &d.browsers
	zero := trace.At(d.Zero).Since(0)
	for _, index := range d.viewsInRun(vehicle) {
		v := &d.options.Live.Views[index]
		until := min(d.players.Player(index).End(), city.ScoreToS)
		b.indexes = append(b.indexes, index)
		b.views = append(b.views, screen.View{
			URL:         fmt.Sprintf("http://%s%s?label=%d", listener.Addr(), tablet.TitlePath(city.Titles[v.Title].Name), index),
			Leg:         screen.Leg{From: zero + v.Start, Until: zero + until, Position: positionOf(city, v.First)},
			EndPosition: positionOf(city, v.First+v.Chunks),
		})
	}
	return nil
}

func positionOf(city *scenario.City, chunk int32) float64 { return float64(chunk) * city.ChunkS }

// handedToBrowser records a chunk that the scenario's passenger plays. A browser asks for some more.
func (d *Drill) handedToBrowser(h tablet.Handover) {
	player, at := d.players.Player(h.Label), h.At.Sub(d.Zero).Seconds()
	next, _, more := player.Need()
	if more && h.Chunk == next && at < min(player.End(), d.options.City.ScoreToS) {
		player.Play(at, 0)
		vehicle := int(d.options.Live.Views[h.Label].Vehicle)
		d.recordsOf(vehicle).trace.Add(trace.Entry{Arrival: &trace.Arrival{View: h.Label, Rung: h.Rung, Seconds: at}})
	}
}

// watchBrowsers plays the views that have boarded, and records what they showed.
func (d *Drill) watchBrowsers(ctx context.Context) error {
	const reportWithin = time.Minute // of the run's end, on a machine that is busy
	b := &d.browsers
	if len(b.views) == 0 {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, d.at(d.options.City.ScoreToS).Add(reportWithin))
	defer cancel()
	all, err := b.chromium.Watch(ctx, b.views)
	for n, samples := range all {
		leg := b.views[n].Leg
		leg.Until = samples[len(samples)-1].At
		s := b.ladder.Judge(samples, []screen.Leg{leg})
		viewing := viewingOf(s, &d.options.City.Physics)
		d.trace.Add(trace.Entry{Shown: &trace.Shown{View: b.indexes[n], Viewing: viewing, Rungs: b.ladder.Rungs(samples)}})
	}
	return err
}
