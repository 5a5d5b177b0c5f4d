package faultsim

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/sim/check"
)

var (
	schedules = flag.Int("schedules", 200, "how many fault schedules to run")
	firstSeed = flag.Uint64("from", 1, "the first schedule's seed")
	onlySeed  = flag.Uint64("seed", 0, "replay this schedule alone, with a trace")
)

const (
	stormSeconds = 240
	// settleSeconds bounds the time from the last fault's end until the cluster has settled.
	settleSeconds = 1500
)

// newWorld starts a town whose disks, catalogue and clocks the seed picks.
func newWorld(seed uint64, nodes, aps int) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), blocked: map[[2]*host]bool{}, checker: check.New(0), counts: map[string]int{}}
	w.registry = registry{host: w.newHost("registry%d", 0), blobs: map[placement.Digest][]byte{}, diskBytes: (25 + w.Int64N(50)) * chunkBytes}
	w.registry.up = true
	for i := range nodes {
		w.nodes = append(w.nodes, &node{host: w.newHost("origin%d", i), world: w})
		w.nodes[i].start()
	}
	for range aps {
		w.addAP()
	}
	for range 4 + w.IntN(8) {
		w.publish()
	}
	w.drive()
	w.addTablet()
	w.addTablet()
	return w
}

// storm strikes faults for a while. Each schedule leaves out some kinds, so that the others pile up.
func (w *world) storm() {
	kinds := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.name != "release" && w.chance(0.4) })
	gap := w.between(2, 15)
	w.weather = weather{lose: w.between(0, 0.15), repeat: w.between(0, 0.15), delay: w.between(0, 0.1)}
	for end := w.now + stormSeconds; w.now < end; {
		w.runUntil(w.now + w.ExpFloat64()*gap)
		w.strike(kinds)
	}
	w.weather = weather{}
}

// settle waits until nothing is left to do, and says what is if that takes too long. After a
// rollback it asks for the next plan, as an operator would.
func (w *world) settle() (err error) {
	for end := w.now + settleSeconds; w.now < end && w.failure == nil; w.runUntil(w.now + 5) {
		if err = w.unsettled(); err == nil {
			break
		}
		if w.rolledBack(err) {
			w.leading().command(rollout.Command{})
		}
	}
	return errors.Join(w.failure, err)
}

func (w *world) unsettled() error {
	n := w.leading()
	if n.leader == nil || !n.up || w.now < n.pausedUntil {
		return errors.New("there is no leader")
	}
	status, active := n.leader.Status(w.clock(&n.host)), n.leader.Snapshot().Active
	if !status.Settled || active == nil || active.Number.Era != w.registry.era {
		return fmt.Errorf("the leader has not settled: %+v %+v %+v", status, status.Rollout, status.Repair)
	}
	if short := plan.Short(active.Placement, nil); short.Copies > 0 {
		return fmt.Errorf("copies are missing: %+v %+v", short, status.Repair)
	}
	for _, ap := range w.aps {
		if err := ap.unsettled(active); err != nil {
			return fmt.Errorf("%s %w", ap.name, err)
		}
	}
	unplaced := slices.ContainsFunc(w.registry.tracks, func(t plan.Track) bool { return active.Table.Entry(t.ID) == nil })
	if unplaced || len(active.Table.Entries()) != len(w.registry.tracks) || active.Table.InChain() {
		return errNotTheCatalogue
	}
	return nil
}

var errNotTheCatalogue = errors.New("the active placement is not that of the catalogue")

// rolledBack reports whether all is settled, but that a rollback has left later titles to the next plan.
func (w *world) rolledBack(unsettled error) bool {
	return errors.Is(unsettled, errNotTheCatalogue) && w.leading().leader.Snapshot().State.Active.Basis.Reason == rollout.ReasonRollback
}

func (a *accessPoint) unsettled(active *rollout.Layout) error {
	share, retired := slices.Collect(active.Share(a.index).Chunks()), slices.Contains(a.registry.retired, a.index)
	switch {
	case !a.up || a.holder.Record().Number != active.Number:
		return errors.New("doesn't serve the active placement")
	case retired && len(share) > 0:
		return errors.New("is retired, and has a share")
	case !retired && !active.Requires(a.index):
		return errors.New("was not taken back")
	case !slices.Equal(share, a.disk.chunks()):
		return fmt.Errorf("holds %d copies, and not the %d of its share", len(a.disk.intact), len(share))
	}
	return nil
}

// judge gives the violations that the checker found.
func (w *world) judge() (err error) {
	for _, v := range w.checker.Report().Promises {
		if v.Violations > 0 {
			err = errors.Join(err, fmt.Errorf("broke %q: %s", v.Promise, v.Examples[0]))
		}
	}
	return err
}

func runSchedule(seed uint64, trace func(string, ...any)) (*world, error) {
	return runScheduleWithin(0, seed, trace)
}

// runScheduleWithin gives plans so many seconds, or the default for zero.
func runScheduleWithin(deadline float64, seed uint64, trace func(string, ...any)) (*world, error) {
	w := newWorld(seed, 1+2*int(seed%3), 3+int(seed%10))
	w.trace, w.deadline = trace, deadline
	w.runUntil(w.between(0, 60))
	w.storm()
	w.runUntil(w.now + longestOutage)
	err := w.settle()
	return w, errors.Join(w.judge(), err)
}

// forSeeds runs one schedule for each seed on all cores, and adds up what happened in them.
func forSeeds(t *testing.T, seeds int, run func(seed uint64, trace func(string, ...any)) (*world, error)) map[string]int {
	if *onlySeed != 0 {
		_, err := run(*onlySeed, t.Logf)
		require.NoError(t, err)
		return nil
	}
	var group errgroup.Group
	var mu sync.Mutex
	counts := map[string]int{}
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range uint64(seeds) {
		group.Go(func() error {
			w, err := run(*firstSeed+seed, nil)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				t.Errorf("-seed %d: %v", *firstSeed+seed, err)
			}
			for what, n := range w.counts {
				counts[what] += n
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[what], what)
	}
	return counts
}

func TestSchedules(t *testing.T) {
	counts := forSeeds(t, *schedules, runSchedule)
	if counts == nil {
		return
	}
	// The schedules prove nothing about a path that they never take.
	for _, what := range []string{
		"superseded", "link of a chain", "switch on contact", "served", "collected", "repaired", "prepared: release", "prepared: rollback",
		"prepared: restore", "prepared: repair approaches", "prepared: repair early", "prepared: repair bulk",
	} {
		require.Positive(t, counts[what], what)
	}
}

// In 960 and 4260, half-wiped disks had no room for a plan that took them for empty. In 6656, a
// retired access point kept its share, and in 2301 and 7901 a repair that counted on one was called complete.
// In 2210, a repair that began a chain counted on the room of titles that were still on the disks.
// In 1472, a refilling disk waited for a chunk that its only feed lacked, and was never asked for its share.
func TestSchedulesThatOnceDidNotSettle(t *testing.T) {
	for _, seed := range []uint64{960, 4260, 6656, 2301, 7901, 2210, 1472} {
		_, err := runSchedule(seed, nil)
		require.NoError(t, err, "-seed %d", seed)
	}
}

func TestASeedReplays(t *testing.T) {
	first, _ := runSchedule(7, nil)
	again, _ := runSchedule(7, nil)
	require.Equal(t, first.fingerprint, again.fingerprint)
	require.Equal(t, first.counts, again.counts)
}

// An access point crashes or loses its disk every three seconds, and that never stops.
func TestARolloutEndsUnderSteadyFailures(t *testing.T) {
	forSeeds(t, max(*schedules/10, 1), func(seed uint64, trace func(string, ...any)) (*world, error) {
		w := newWorld(seed, 3, 30)
		if err := w.settle(); err != nil {
			return w, err
		}
		w.trace = trace
		w.release()
		w.release()
		for end := w.now + settleSeconds; w.now < end && w.failure == nil; w.runUntil(w.now + 3) {
			w.strike(faults[:2])
			if active := w.leading().desk.Snapshot().Active; !active.Table.InChain() && active.Table.Entry(w.registry.lastTrack) != nil {
				return w, w.judge()
			}
		}
		return w, errors.Join(w.failure, errors.New("the release never ended"))
	})
}
