package faultsim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/rollout"
)

// forever outlasts any schedule.
const forever = 1e6

// memberChanges are what operators and the street do to a fleet. Unlike faults, they last.
var memberChanges = []fault{
	{"hold", 3, func(w *world) { w.registry.held = !w.registry.held }},
	{"retirement", 3, (*world).retire},
	{"retirement taken back", 3, func(w *world) { w.registry.retired = w.registry.retired[min(1, len(w.registry.retired)):] }},
	{"theft", 2, func(w *world) {
		if w.retire(); len(w.registry.retired) > 0 {
			w.aps[pick(w, w.registry.retired)].crash(forever, func() {})
		}
	}},
	{"loss", 1, func(w *world) { pick(w, w.aps).crash(forever, func() {}) }},
	{"new access point", 2, (*world).addAP},
	{"release", 1, (*world).release},
	{"leader crash", 1, func(w *world) { w.leading().crash(w.outage()) }},
}

// members lists the access points that are running and not retired.
func (w *world) members() []*accessPoint {
	return slices.DeleteFunc(slices.Clone(w.aps), func(a *accessPoint) bool {
		return !a.up || slices.Contains(w.registry.retired, a.index)
	})
}

// rest runs until the leader says that it has nothing left to do, and gives the stage of its repair.
func (w *world) rest() (stage string, err error) {
	// The leader must first have heard of the last change.
	w.runUntil(w.now + 15)
	for end := w.now + settleSeconds; w.now < end && w.failure == nil; w.runUntil(w.now + 1) {
		if n := w.leading(); n.leader == nil || !n.up {
			continue
		}
		switch status := w.status(); {
		case !status.Settled:
		case status.Repair == nil:
			return "", nil
		case status.Repair.Stage != "grace":
			return status.Repair.Stage, nil
		}
	}
	return "", errors.Join(w.failure, fmt.Errorf("the leader has not settled: %+v %+v", w.status(), w.status().Repair))
}

// belowTargets counts the copies that the members' own offers lack. A chunk that all of able offer lacks none.
func (w *world) belowTargets(able []*accessPoint) (short int) {
	active := w.leading().desk.Snapshot().Active
	offering := func(aps []*accessPoint, id chunk.ID) (n int) {
		for _, a := range aps {
			if a.holder.Offers(id) {
				n++
			}
		}
		return n
	}
	for _, e := range active.Table.Entries() {
		for index := range e.Count() {
			id := chunk.ID{Track: e.Track, Index: index}
			short += max(min(active.Index().Target(id)-offering(w.members(), id), len(able)-offering(able, id)), 0)
		}
	}
	return short
}

// repairedOrSaysSo fails if the leader comes to rest with copies missing, and reports no shortfall.
func (w *world) repairedOrSaysSo() error {
	stage, err := w.rest()
	if short := w.belowTargets(w.members()); err == nil && stage != "shortfall" && short > 0 {
		return fmt.Errorf("settled at stage %q with %d copies missing", stage, short)
	}
	return err
}

func (w *world) plannedForMembers() error {
	active := w.leading().desk.Snapshot().Active
	for _, a := range w.aps {
		planned := int(a.index) < len(active.Planned) && !active.Planned[a.index].IsEmpty()
		switch retired := slices.Contains(w.registry.retired, a.index); {
		case retired && (planned || a.up && len(a.disk.intact) > 0):
			return fmt.Errorf("%s is retired, and has a share", a.name)
		case !retired && a.up && !planned:
			return fmt.Errorf("%s is in no plan", a.name)
		}
	}
	return nil
}

func TestAnyChangeOfMembersIsRepairedAndPlannedFor(t *testing.T) {
	forSeeds(t, max(*schedules/4, 1), func(seed uint64, trace func(string, ...any)) (*world, error) {
		w := newWorld(seed, 3, 16)
		if err := w.settle(); err != nil {
			return w, err
		}
		w.trace, w.registry.held = trace, seed%2 == 0
		for range 1 + w.IntN(6) {
			w.strike(memberChanges)
			w.runUntil(w.now + w.ExpFloat64()*20)
		}
		asItStands := w.repairedOrSaysSo()
		w.registry.held = false
		return w, errors.Join(asItStands, w.repairedOrSaysSo(), w.plannedForMembers(), w.judge())
	})
}

func TestARetiredAccessPointServesUntilItsCopiesAreReplaced(t *testing.T) {
	w := town(t)
	leaver, began := w.aps[4], w.now
	held := leaver.disk.chunks()
	w.registry.held, w.registry.retired = true, []int32{leaver.index}
	for len(leaver.disk.intact) == len(held) {
		require.Less(t, w.now, began+graceSeconds, "it is not coming back, so there is no grace period")
		w.runUntil(w.now + 0.1)
	}
	require.Zero(t, w.belowTargets(w.members()))
}

func TestOneRetirementIsNotMistakenForAnother(t *testing.T) {
	w := town(t)
	for ap := range int32(2) {
		w.registry.retired = []int32{ap}
		require.NoError(t, w.repairedOrSaysSo())
		require.NoError(t, w.plannedForMembers())
	}
}

func TestAResizedDiskIsPlannedFor(t *testing.T) {
	w := town(t)
	for _, part := range []int64{2, 1} {
		w.aps[3].quota = w.registry.diskBytes / part
		w.aps[3].crash(1, func() {})
		require.NoError(t, w.repairedOrSaysSo())
		require.InEpsilon(t, w.aps[3].quota, w.leading().desk.Snapshot().Active.Planned[3].Bytes(), 0.25)
	}
}

func TestNoRepairWaitsForTwoFaultySites(t *testing.T) {
	for name, fault := range map[string]func(*accessPoint){
		"slow":       func(a *accessPoint) { a.slow = 1000 },
		"unwritable": func(a *accessPoint) { a.refusesChunks = true },
		"wiped":      func(a *accessPoint) { a.slow = 1000; a.crash(1, a.wipe) },
		"diskless":   func(a *accessPoint) { a.quota = chunkBytes / 2; a.crash(1, a.wipe) },
		"small":      func(a *accessPoint) { a.quota = 3 * chunkBytes; a.crash(1, a.wipe) },
	} {
		t.Run(name, func(t *testing.T) {
			// With few titles, many chunks are on nearly every disk. The reserve covers all three sites.
			w := newWorld(1, 3, 60)
			w.registry.tracks = w.registry.tracks[:4]
			require.NoError(t, w.settle())
			fault(w.aps[1])
			fault(w.aps[2])
			w.runUntil(w.now + 10)
			w.release()
			_, err := w.rest()
			require.NoError(t, err)

			w.cut(1, forever)
			stage, err := w.rest()
			require.NoError(t, err)
			want := "exempt"
			if name == "diskless" {
				want = "done" // No target counts on those.
			}
			require.Equal(t, want, stage)
			require.Zero(t, w.belowTargets(w.aps[3:]))
			require.NoError(t, w.judge())
		})
	}
}

func TestCopiesThatADiskCannotRefillAreReplacedElsewhere(t *testing.T) {
	w := town(t)
	a := w.aps[5]
	index := w.leading().desk.Snapshot().Active.Index()
	chunks := a.disk.chunks()
	rare := chunks[slices.IndexFunc(chunks, func(id chunk.ID) bool { return index.Target(id) < len(w.aps)/2 })]
	a.refusesChunks, a.disk.intact[rare] = true, false
	a.read(rare)
	w.runUntil(w.now + 900)
	require.Zero(t, w.belowTargets(slices.Delete(slices.Clone(w.aps), 5, 6)))
}

func TestRepeatedPowerCutsDoNotPutOffTheBulkForGood(t *testing.T) {
	w := newWorld(1, 3, 40)
	w.grace = rollout.DefaultGraceSeconds
	require.NoError(t, w.settle())
	w.aps[39].crash(forever, func() {})
	for cuts := 0; w.counts["repaired"] == 0; cuts++ {
		require.Less(t, cuts, 4)
		w.cut(3, 60)
		w.runUntil(w.now + 700)
	}
}
