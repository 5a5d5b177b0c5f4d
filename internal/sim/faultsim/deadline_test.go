package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

// A town's release takes under a minute, so these deadlines cut most of them short.
func TestSchedulesWithShortDeadlines(t *testing.T) {
	counts := forSeeds(t, max(*schedules/4, 1), func(seed uint64, trace func(string, ...any)) (*world, error) {
		return runScheduleWithin(float64(4+seed%7*6), seed, trace)
	})
	if counts != nil {
		require.Positive(t, counts["prepared: rest"])
	}
}

// A disk that had been let off most of its share took stand-ins, and then had no room to fill that share ahead.
func TestADiskThatCannotFillAheadIsStillMadeGood(t *testing.T) {
	_, err := runScheduleWithin(4, 1568, nil)
	require.NoError(t, err)
}

// The town's backhauls are slowed so many times, which makes its release take about twelve minutes.
const nightPace, nightDeadline = 36, 500

// hurriedTown gives a full town with slow backhauls, and a release of popular titles that has just been published.
func hurriedTown(t *testing.T, deadline float64, busy bool) (w *world, began float64) {
	w = newWorld(1, 3, 24)
	w.deadline = deadline
	for range 40 {
		w.publish()
	}
	require.NoError(t, w.settle())
	t.Cleanup(func() { require.NoError(t, w.judge()) })
	for _, a := range w.aps {
		a.slow, a.busy = nightPace, busy
	}
	w.runUntil(w.now + 15)
	for range 12 {
		w.publish()
		w.registry.tracks[len(w.registry.tracks)-1].Forecast *= 3
	}
	return w, w.now
}

func (w *world) awaitRelease(t *testing.T) {
	for end := w.now + 10*settleSeconds; !w.released(); w.runUntil(w.now + 0.5) {
		require.Less(t, w.now, end)
	}
}

func (w *world) missShare(t *testing.T) float64 {
	in, err := w.input()
	require.NoError(t, err)
	miss, err := plan.MissShare(in, w.leading().desk.Snapshot().Active.Placement)
	require.NoError(t, err)
	return miss
}

func TestAReleaseKeepsItsDeadlineWhateverSlowsDown(t *testing.T) {
	w, began := hurriedTown(t, 0, false)
	w.awaitRelease(t)
	t.Log("whole", w.now-began)
	require.Greater(t, w.now-began, 1.3*nightDeadline, "without the deadline")

	slowDown := func(aps int, times float64, unaware bool) func(*world) {
		return func(w *world) {
			for _, a := range w.aps[:aps] {
				a.slow, a.unaware = times*nightPace, unaware
			}
		}
	}
	for name, strike := range map[string]func(*world){
		"nothing":                     func(*world) {},
		"one site":                    slowDown(1, 10, false),
		"a third of the sites":        slowDown(8, 3, false),
		"all sites":                   slowDown(24, 2, false),
		"all sites, without noticing": slowDown(24, 1.4, true),
		"the leader":                  func(w *world) { w.leading().crash(150) },
		"a lost site":                 func(w *world) { w.aps[3].crash(1e6, func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			w, began := hurriedTown(t, nightDeadline, false)
			w.runUntil(w.now + 60)
			strike(w)
			w.awaitRelease(t)
			t.Log(w.now-began, w.missShare(t))
			require.Greater(t, w.now-began, 0.6*nightDeadline, "it uses the time that it has")
			require.Less(t, w.now-began, float64(nightDeadline))
			require.Positive(t, w.state().Active.Deferred)
		})
	}
}

func TestTheRestOfAReleaseTakesWhatViewersLeave(t *testing.T) {
	whole, _ := hurriedTown(t, 0, true)
	whole.awaitRelease(t)

	w, _ := hurriedTown(t, nightDeadline, true)
	before := w.state().Active.Record.Number
	w.awaitRelease(t)
	hurried := w.missShare(t)
	w.await(t, 400, func() bool { return w.counts["prepared: rest"] > 0 })

	w.leading().crash(10) // The next leader knows of the rest too.
	w.runUntil(w.now + 60)
	require.NoError(t, w.settle())
	require.Zero(t, w.state().Active.Deferred)
	require.Equal(t, rollout.ReasonRest, w.state().Active.Basis.Reason)
	t.Log(hurried, w.missShare(t), whole.missShare(t))
	require.Less(t, w.missShare(t), hurried-0.01)
	require.InDelta(t, whole.missShare(t), w.missShare(t), 0.01)
	require.Equal(t, before, w.state().Earlier[0].Record.Number, "a rollback goes to the plan before the release")
}
