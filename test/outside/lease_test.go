//go:build linux

package outside

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
)

var stepClocks = flag.Bool("step-clocks", false, "in TestLeases, also step the nodes' wall clocks; all of Go's library is then built again")

const shortLease = 3 * time.Second

func TestLeases(t *testing.T) {
	p := given
	p.aps, p.titles = min(p.aps, 6), min(p.titles, 5)
	if *stepClocks {
		p.binary = builtWithSteppedClock(t)
	}
	r, err := loadRecord(recordRun(t, built(t, p), (*town).lease))
	require.NoError(t, err)
	j, overtaken := judge{record: &r}, 0
	for _, o := range r.Openings {
		if o.Status != http.StatusOK && o.Status != http.StatusNotFound {
			continue
		}
		require.True(t, j.current(o.Title, o.Edition, o.span), "a stale start: %+v", o)
		isNewer := func(e opening) bool { return e.Title == o.Title && e.To < o.From && e.Edition > o.Edition }
		if o.Edition > 0 && slices.ContainsFunc(r.Openings, isNewer) {
			overtaken++
		}
	}
	t.Logf("%d starts were tried, under %d faults and %d changes; %d began by lease behind a change that was yet to be acknowledged",
		len(r.Openings), len(r.Faults), len(r.Changes), overtaken)
	for _, p := range r.Plays {
		require.Equal(t, sum(content(p.Title, p.Edition, p.Index)), p.Got, "%+v", p)
	}
}

func (t *town) lease(ctx context.Context, progress func(string)) error {
	t.originFlags = []string{"--longest-lease", "15m"}
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	err := t.build(ctx)
	for i := 0; i < t.plan.tablets && err == nil; i++ {
		_, err = t.park(ctx, t.aps[i%len(t.aps)], i%3 == 2, &clients)
	}
	if err != nil {
		return err
	}
	err = t.returnWithNoLease(ctx, progress)
	if err == nil {
		err = t.changeUnderLeases(ctx)
	}
	if err != nil {
		return err
	}
	progress("the faults are over")
	return t.startWithNoOrigin(ctx, &clients)
}

func (t *town) park(ctx context.Context, ap *node, cellular bool, clients *sync.WaitGroup) (*node, error) {
	var car vehicle
	car.enter(ctx, ap.address)
	return t.addTablet(ctx, &car, cellular, clients)
}

func eachNode(nodes []*node, do func(*node) error) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, do(n))
	}
	return err
}

// returnWithNoLease has a passenger wait at each tablet while the whole origin is started again.
func (t *town) returnWithNoLease(ctx context.Context, progress func(string)) error {
	err := eachNode(t.origins, (*node).kill)
	var passengers sync.WaitGroup
	started := make([]opening, len(t.tablets))
	for i, tablet := range t.tablets {
		passengers.Go(func() {
			_ = until(ctx, func(ctx context.Context, _ int) (err error) { // Its last opening tells.
				started[i], _, err = t.open(ctx, tablet, titleName(0))
				return err
			})
		})
	}
	pause.For(ctx, 2*time.Second)
	starved := t.starvation(t.aps[0])
	err = errors.Join(err, eachNode(t.origins, (*node).start))
	for i := 0; err == nil && !t.lookUp(ctx, i%len(t.each), titleName(0)) && pause.For(ctx, 10*time.Millisecond); i++ {
	}
	returned := t.now()
	passengers.Wait()
	for _, o := range started {
		progress(fmt.Sprintf("%s started %.2f s after the origin's return", o.Tablet, o.To-returned))
		if o.Status != http.StatusOK || o.To-returned > 2+o.Starved+starved() {
			err = errors.Join(err, fmt.Errorf("no start within 2 s of the origin's return at %.2f s: %+v", returned, o))
		}
	}
	return err
}

// changeUnderLeases changes two titles, which each tablet keeps starting.
func (t *town) changeUnderLeases(ctx context.Context) error {
	_, err := t.roadside(ctx, "lease", shortLease.String())
	if err != nil {
		return err
	}
	var passengers sync.WaitGroup
	defer passengers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for _, tablet := range t.tablets {
		passengers.Go(func() {
			for i := 0; pause.For(ctx, 100*time.Millisecond); i++ {
				passengers.Go(func() { _, _, _ = t.open(ctx, tablet, titleName(i%2)) }) // It is in the record.
			}
		})
	}
	err = t.awaitLease(ctx, t.tablets[0])
	if err == nil {
		err = t.changeBehindPartition(ctx)
	}
	if err != nil {
		return err
	}
	return t.changeUnderFaults(ctx)
}

func (t *town) awaitLease(ctx context.Context, tablet *node) error {
	return until(ctx, func(context.Context, int) error {
		_, err := os.Stat(t.path("spools", strings.TrimSuffix(tablet.name, roadsideOnly), "catalogue"))
		return err
	})
}

// changeBehindPartition is the case that random faults may miss: a tablet is cut off just before a change.
func (t *town) changeBehindPartition(ctx context.Context) (err error) {
	cut := func(verb string) error {
		return eachNode(t.origins, func(origin *node) error {
			return rule(ctx, fmt.Sprintf("%s pref 2 from %s to %s blackhole", verb, t.aps[0].host.IP, origin.host.IP))
		})
	}
	defer t.during(t.aps[0], cutOff)()
	err = errors.Join(cut("add"), t.change(ctx, publish, t.titles[0]))
	pause.For(ctx, time.Second)
	return errors.Join(err, cut("del"))
}

func (t *town) changeUnderFaults(ctx context.Context) error {
	trouble, calm := context.WithTimeout(ctx, t.length)
	defer calm()
	var group errgroup.Group
	for i, p := range t.titles[:2] {
		group.Go(func() error {
			for rng := t.rng("operator", i); rest(trouble, rng, 0, time.Second); {
				_ = t.change(trouble, pick(rng, []string{publish, publish, withdraw}), p) // The judge allows for a failure.
			}
			return nil
		})
	}
	harm := func(stream string, nodes []*node, kinds ...string) {
		s := saboteur{t, t.rng(stream, 0)}
		group.Go(func() error {
			return s.deal(trouble, kinds, t.longestFault, func(kind string) error {
				if kind == clockStep {
					return s.stepClock(trouble, pick(s.rng, nodes))
				}
				return s.inject(trouble, kind, pick(s.rng, nodes))
			})
		})
	}
	harm("origin", t.origins, outages...)
	harm("access points", t.aps[:min(len(t.aps), len(t.tablets))], cutOff, cutOff, oneWay, paused)
	harm("tablets", t.tablets, paused, paused, killed)
	if *stepClocks {
		harm("clocks", slices.Concat(t.origins, t.aps[:2], t.tablets), clockStep)
	}
	return group.Wait()
}

// startWithNoOrigin has new tablets play the start of each title that has not been changed.
func (t *town) startWithNoOrigin(ctx context.Context, clients *sync.WaitGroup) error {
	err := t.await(ctx, func(s *fleetapi.Status) bool { return s.Settled && s.Fleet.Up == len(t.aps) })
	if err != nil {
		return err
	}
	mapsAreDue := time.After(7 * time.Second) // docs/neighbours.md, and a second to notice each of two things
	err = until(ctx, func(ctx context.Context, _ int) error {
		_, err := t.roadside(ctx, "lease", "15m")
		return err
	})
	var tablets []*node
	for _, ap := range t.aps[len(t.aps)-2:] {
		tablet, failure := t.park(ctx, ap, false, clients)
		if failure != nil {
			return failure
		}
		tablets, err = append(tablets, tablet), errors.Join(err, t.awaitLease(ctx, tablet))
	}
	<-mapsAreDue
	err = errors.Join(err, signalAll(t.origins[:1], syscall.SIGSTOP), eachNode(t.origins[1:], (*node).kill))
	var passengers errgroup.Group
	for _, tablet := range tablets {
		for _, p := range t.titles[2:] {
			passengers.Go(func() error {
				o, view, err := t.open(ctx, tablet, p.name)
				if err == nil {
					t.play(ctx, tablet, o, view, 0, new(buffer))
				}
				return err
			})
		}
	}
	return errors.Join(err, passengers.Wait())
}
