package drill

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/thrift"
	"velmora.example/roadside.git/internal/lab/shape"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
	"velmora.example/roadside.git/tablet"
)

const (
	// askAhead is how many seconds before it needs a chunk the player asks for it, so that the time
	// to wake a goroutine isn't counted as a stall.
	askAhead = 0.5
	// retryAfter is how long a passenger waits after an error, such as for a title not yet released.
	retryAfter = time.Second
)

var kinds = map[tablet.Source]score.Kind{
	tablet.Placed: score.Placed, tablet.Passed: score.Passed, tablet.Cellular: score.Cellular, tablet.Kept: score.Kept,
	tablet.KeptCellular: score.KeptCellular,
}

// drive runs every vehicle until the end of the scored window.
func (d *Drill) drive(ctx context.Context) error {
	if d.options.Street != nil {
		return d.options.Street.Drive(ctx)
	}
	thrift.SlackenTimers(thrift.UsualSlack)
	riding, cancel := context.WithDeadline(ctx, d.at(d.options.City.ScoreToS))
	defer cancel()
	defer d.stocks.close()
	group, riding := errgroup.WithContext(riding)
	for i := d.options.Machines.This; i < len(d.options.Live.Vehicles); i += d.options.drivers() {
		err := d.board(riding, group, i)
		if err != nil {
			cancel()
			return errors.Join(err, group.Wait())
		}
	}
	return errors.Join(d.watchBrowsers(ctx), group.Wait())
}

// board starts a vehicle's tablets and passengers.
func (d *Drill) board(ctx context.Context, group *errgroup.Group, vehicle int) error {
	start := func(observer tablet.Observer, sink controlSink) (*tablet.Tablet, error) {
		config := d.tabletConfig(ctx, &d.options.Live.Vehicles[vehicle], sink)
		config.Seed, config.Observer = d.options.Seed<<32+uint64(vehicle), observer
		config.History = d.recordsOf(vehicle).history.Record
		if sink != nil { // A seeker's tablet has no stock.
			d.stocks.equip(vehicle, &config)
		}
		t, err := tablet.New(config)
		if err == nil {
			group.Go(func() error { return t.Run(ctx) })
		}
		return t, err
	}
	if vehicle < d.options.Seekers {
		t, err := start(tablet.Observer{}, nil)
		if err != nil {
			return err
		}
		group.Go(func() error {
			d.seek(ctx, t, rand.New(rand.NewPCG(d.options.Seed, uint64(vehicle))))
			return nil
		})
	}
	observer, hasBrowser := observe(d.recordsOf(vehicle).trace), d.browsers.vehicles[vehicle]
	if hasBrowser {
		observer.Handed = d.handedToBrowser
	}
	t, err := start(observer, d.traceControl(vehicle, d.views[vehicle]))
	if err != nil {
		return err
	}
	if hasBrowser {
		return d.boardBrowser(ctx, group, vehicle, t)
	}
	group.Go(func() error {
		d.Ride(ctx, int32(vehicle), func(ctx context.Context, start tablet.Start) (Playback, error) { return t.Open(ctx, start) })
		return nil
	})
	return nil
}

// traceControl logs a vehicle's control bytes under its present, last or first view. The log has no
// place for those of a vehicle without one.
func (d *Drill) traceControl(vehicle int, views []int32) controlSink {
	if len(views) == 0 {
		return nil
	}
	return func(ap int32, c shape.Control) {
		at := c.First.Sub(d.Zero).Seconds()
		next := sort.Search(len(views), func(i int) bool { return d.options.Live.Views[views[i]].Start > at })
		d.recordsOf(vehicle).trace.Add(trace.Entry{Transfer: &trace.Transfer{
			Kind: score.ControlBytes, AP: ap, View: views[max(next-1, 0)], First: trace.At(c.First), Last: trace.At(c.Last), Bytes: c.Bytes,
		}})
	}
}

func viewsByVehicle(live *scenario.Live) [][]int32 {
	views := make([][]int32, len(live.Vehicles))
	for i, v := range live.Views {
		views[v.Vehicle] = append(views[v.Vehicle], int32(i))
	}
	return views
}

func observe(w *trace.Writer) tablet.Observer {
	return tablet.Observer{
		Transfer: func(t tablet.Transfer) {
			w.Add(trace.Entry{Transfer: &trace.Transfer{
				Kind: kinds[t.Source], AP: t.AP, View: t.Label, Chunk: chunk.ID{Index: t.Chunk},
				First: trace.At(t.First), Last: trace.At(t.Last), Bytes: t.Bytes, Rung: t.Rung,
			}})
		},
	}
}

// watch is the passenger of one view.
func (d *Drill) watch(ctx context.Context, open Opener, index int32, player *score.Player) {
	v, city := d.options.Live.Views[index], d.options.City
	ctx, cancel := context.WithDeadline(ctx, d.at(min(player.End(), city.ScoreToS)))
	defer cancel()
	if !d.sleepUntil(ctx, v.Start) {
		return
	}
	witness := d.catalogue.witness(v.Title)
	view, ok := persist(ctx, v.Name, func() (Playback, error) {
		return open(ctx, tablet.Start{Title: city.Titles[v.Title].Name, First: v.First, Label: index, Ladder: true})
	})
	if !ok {
		return
	}
	defer view.Close()
	for next, at, more := player.Need(); more && d.now() < player.End(); next, at, more = player.Need() {
		// A tablet that chooses rungs is asked at once, and answers when it has chosen.
		if next > v.First && d.options.renditions().Count == 1 && !d.sleepUntil(ctx, at-askAhead) {
			return
		}
		var handed tablet.Handover
		played, ok := persist(ctx, v.Name, func() (b []byte, err error) {
			b, handed, err = view.Play(ctx, next)
			return b, err
		})
		if !ok {
			return
		}
		arrived := d.now()
		player.Play(arrived, 0)
		right := witness.confirms(next, handed.Rung, played)
		d.recordsOf(int(v.Vehicle)).trace.Add(trace.Entry{Arrival: &trace.Arrival{View: index, Rung: handed.Rung, Seconds: arrived, Wrong: !right}})
		if !right {
			slog.Error("wrong bytes were played", "view", v.Name, "chunk", next)
		}
	}
	d.sleepUntil(ctx, min(player.End(), city.ScoreToS))
}

// persist tries until it succeeds or ctx ends.
func persist[T any](ctx context.Context, view string, try func() (T, error)) (result T, ok bool) {
	for {
		result, err := try()
		if err == nil || ctx.Err() != nil {
			return result, err == nil
		}
		slog.Debug("the tablet gave the player an error", "view", view, "err", err)
		if !pause.For(ctx, retryAfter) {
			return result, false
		}
	}
}
