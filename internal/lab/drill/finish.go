package drill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
)

// finish lets repair and rollout end, and then looks at what is really on the disks.
func (d *Drill) finish(ctx context.Context) error {
	if err := d.settle(ctx); err != nil {
		return err
	}
	slog.Info("auditing")
	if d.leads() {
		if err := d.auditOrigin(ctx); err != nil {
			return fmt.Errorf("audit the origin: %w", err)
		}
	} else if !d.drives() {
		d.awaitLeadingPart(ctx)
	}
	// Access points trace the transfers that losing power breaks off.
	d.Cluster.PowerOffAPs()
	if d.leads() {
		files, err := d.recordFiles()
		if err != nil {
			return err
		}
		d.trace.Add(trace.Entry{Run: &trace.Run{
			Zero: trace.At(d.Zero), End: trace.At(time.Now()), Renditions: d.Renditions(),
			Scenario: digestOf(d.options.City, d.options.Live), Files: files,
		}})
	}
	return d.auditAPs()
}

// settle waits for repair and rollout. An origin that the scenario left without a majority can do
// neither, and can't be audited, so it gets its power back.
func (d *Drill) settle(ctx context.Context) (err error) {
	dark := slices.DeleteFunc(slices.Clone(d.Cluster.Origins), func(n *cluster.Node) bool { return !n.Dark() })
	if 2*len(dark) > len(d.Cluster.Origins) {
		slog.Info("powering the origin on again, for the audit", "nodes", len(dark))
		for _, n := range dark {
			err = errors.Join(err, n.PowerOn())
		}
		return err
	}
	settling, cancel := context.WithDeadline(ctx, d.at(d.options.City.ScoreToS).Add(d.options.Settle))
	defer cancel()
	if d.await(settling, atRest) != nil && d.options.Settle > 0 && ctx.Err() == nil {
		slog.Warn("repair or rollout has not ended", "waited", d.options.Settle)
	}
	return nil
}

func atRest(s *fleetapi.Status) bool {
	return settled(s) && (s.Repair == nil || s.Repair.Stage == "done" || s.Repair.Stage == "exempt" || s.Repair.Stage == "shortfall")
}

// awaitLeadingPart keeps this machine's nodes running until the leading part has audited the origin.
// It shows that by holding planning, which no part does at any other time after the window.
func (d *Drill) awaitLeadingPart(ctx context.Context) {
	for reached := time.Now(); time.Since(reached) < time.Minute && pause.For(ctx, pollEvery); {
		asking, cancel := context.WithTimeout(ctx, 10*time.Second)
		s, err := d.Cluster.Fleet.Status(asking)
		cancel()
		if err == nil && s.Held {
			pause.For(ctx, 8*pollEvery) // so that the other parts see it too
			return
		} else if err == nil {
			reached = time.Now()
		}
	}
}

// auditOrigin reads back every chunk of every version that was acknowledged.
func (d *Drill) auditOrigin(ctx context.Context) error {
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for _, track := range d.catalogue.acknowledged {
		group.Go(func() error { return d.auditTrack(reading, track) })
	}
	if err := group.Wait(); err != nil || len(d.options.Machines.Hosts) == 0 {
		return err
	}
	return d.Cluster.Fleet.Hold(ctx, fleetapi.Hold{Held: true})
}

func (d *Drill) auditTrack(ctx context.Context, track *title.Track) error {
	began, whole := time.Now(), chunk.NewSet(int32(len(track.Chunks)))
	_, err := d.Cluster.Operator.Track(ctx, track.ID)
	if err == nil {
		err = d.auditChunks(ctx, track, whole)
	}
	if answer, ok := errors.AsType[*wire.Error](err); err != nil && (!ok || answer.Status != http.StatusNotFound) {
		return err
	}
	d.history.Record(history.Event{Kind: history.OriginAudited, Track: track.ID, Chunks: whole, Took: time.Since(began).Seconds()})
	return nil
}

// auditChunks adds to whole each chunk that the origin gives, until one fails.
func (d *Drill) auditChunks(ctx context.Context, track *title.Track, whole chunk.Set) error {
	var index int32
	for batch := range title.Batches(track.Chunks) {
		var hashes []title.Hash
		for _, c := range batch {
			hashes = append(hashes, c.Hash)
		}
		got := d.Cluster.Operator.Download(ctx, hashes)
		for _, c := range batch {
			if got[c.Hash] == nil {
				if _, err := d.Cluster.Operator.Chunk(ctx, c); err != nil {
					return err
				}
			}
			whole.Add(index)
			index++
		}
	}
	return nil
}

func (d *Drill) auditAPs() error {
	var group errgroup.Group
	group.SetLimit(16)
	for i, n := range d.Cluster.APs {
		if !n.Local {
			continue
		}
		group.Go(func() error {
			damaged, err := n.Audit()
			if err != nil {
				return fmt.Errorf("audit %s: %w", n.Name, err)
			}
			d.history.Record(history.Event{Kind: history.Audited, AP: int32(i), Count: damaged})
			return nil
		})
	}
	return group.Wait()
}
