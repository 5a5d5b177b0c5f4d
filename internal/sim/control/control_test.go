package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/control"
	"velmora.example/roadside.git/internal/sim/tablets"
)

const eventAt = 60

// generate gives a small city with few vehicles, whose disks hold 3,000 chunks.
func generate(t *testing.T, change func(*citygen.Config)) (*scenario.City, *scenario.Live) {
	cfg := citygen.Default(200)
	cfg.Seed, cfg.Vehicles, cfg.Titles, cfg.Chunks, cfg.DiskShare = 2, 100, 300, 200, 0.05
	cfg.HistoryS, cfg.WarmupS, cfg.ScoredS = 1800, eventAt, 300
	change(&cfg)
	city, live, err := citygen.Generate(cfg)
	require.NoError(t, err)
	return city, live
}

func simulate(t *testing.T, city *scenario.City, live *scenario.Live, opt control.Options) *sim.Result {
	r, err := sim.Simulate(t.Context(), city, live, sim.Scatter, sim.Options{Tablet: tablets.Full, Control: opt})
	require.NoError(t, err)
	require.Zero(t, r.Violations)
	t.Logf("%+v, fill %d, from the origin %d", r.Figures, r.FillBytes, r.OriginFillBytes)
	return r
}

func TestPowerCut(t *testing.T) {
	city, live := generate(t, func(c *citygen.Config) { c.Kind = "powercut" })
	r := simulate(t, city, live, control.Options{})
	require.LessOrEqual(t, r.KnownWithinS, 10.0)
	require.LessOrEqual(t, *r.RepairFirstS, 300.0)
	require.LessOrEqual(t, *r.RepairEarlyS, 600.0)
	require.Greater(t, *r.RepairFullS, float64(rollout.DefaultGraceSeconds))
	require.InEpsilon(t, belowTargets(t, city, live).Bytes, r.FillBytes, 0.1, "each copy that fell below its target is replaced once")

	r = simulate(t, city, live, control.Options{Reserve: plan.DefaultReserve + 1e-9})
	require.InEpsilon(t, r.LostBytes, r.FillBytes, 0.1, "with no extra copies, each lost copy is replaced once")
}

// belowTargets says how far a scenario's power cut takes its first plan below the targets.
func belowTargets(t *testing.T, city *scenario.City, live *scenario.Live) plan.Shortfall {
	first, err := plan.First(plan.FromCity(city, false))
	require.NoError(t, err)
	down := make([]bool, len(city.APs))
	for _, e := range live.Events {
		down[e.Target] = down[e.Target] || e.Kind == scenario.APDown
	}
	return plan.Short(first, down)
}

func powerReturns(c *citygen.Config) { c.Kind, c.PowerBackS, c.ScoredS = "powercut", 600, 720 }

func TestPowerReturns(t *testing.T) {
	city, live := generate(t, powerReturns)
	r := simulate(t, city, live, control.Options{})
	var urgent int64
	for _, p := range r.Placements {
		if p.Reason.Urgent() {
			urgent += p.Bytes
		}
	}
	require.LessOrEqual(t, r.FillBytes, urgent, "only urgent and early copies have moved")
	require.InEpsilon(t, belowTargets(t, city, live).EarlyCopies*city.ChunkBytes, r.FillBytes, 0.01, "and all of those, once")
	require.Zero(t, r.Placements[len(r.Placements)-1].Bytes, "intact disks are taken back without refilling")
}

func TestRelease(t *testing.T) {
	city, live := generate(t, func(c *citygen.Config) { c.Kind = "release" })
	r := simulate(t, city, live, control.Options{})
	require.Greater(t, len(r.Placements), 1, "a chain")
	require.Less(t, *r.RolloutS, 2*r.BackhaulLimitS)
	require.LessOrEqual(t, r.OriginFillBytes, r.FillBytes/5)
}

func TestAReleaseKeepsItsDeadlineAndItsRestFollows(t *testing.T) {
	city, live := generate(t, func(c *citygen.Config) { c.Kind = "release" })
	whole := simulate(t, city, live, control.Options{})
	require.Nil(t, whole.RestS)

	deadline := 0.8 * *whole.RolloutS
	r := simulate(t, city, live, control.Options{DeadlineSeconds: deadline})
	require.Less(t, *r.RolloutS, deadline)
	require.Positive(t, r.DeferredBytes)
	require.Greater(t, *r.RestS, *r.RolloutS)
	require.Zero(t, r.BacklogBytes)

	skipped := simulate(t, city, live, control.Options{DeadlineSeconds: deadline, SkipRest: true})
	require.Equal(t, *r.RolloutS, *skipped.RolloutS)
	require.Nil(t, skipped.RestS)
	require.Equal(t, r.DeferredBytes, skipped.BacklogBytes)
	require.Less(t, skipped.FillBytes, r.FillBytes)
}

func TestARunCanStartWhereAReleaseEnded(t *testing.T) {
	city, live := generate(t, func(c *citygen.Config) { c.Kind = "release" })
	night := simulate(t, city, live, control.Options{})
	stored, err := placement.Decode(night.Last.Encode())
	require.NoError(t, err)
	opt := sim.Options{Tablet: tablets.Full, First: stored}
	_, err = sim.Simulate(t.Context(), city, live, sim.Scatter, opt)
	require.ErrorContains(t, err, "on the other side of its release")

	opt.Control.Released = true
	next, err := sim.Simulate(t.Context(), city, live, sim.Scatter, opt)
	require.NoError(t, err)
	require.Zero(t, next.FillBytes)
	require.Equal(t, stored.Tree().Root(), next.Last.Tree().Root())
	opt.First = nil
	fresh, err := sim.Simulate(t.Context(), city, live, sim.Scatter, opt)
	require.NoError(t, err)
	require.NotEqual(t, stored.Tree().Root(), fresh.Last.Tree().Root())
	require.InDelta(t, fresh.LateShare, next.LateShare, 0.01)

	opt.First = stored
	city.APs[0].StorageGB /= 2
	_, err = sim.Simulate(t.Context(), city, live, sim.Scatter, opt)
	require.ErrorContains(t, err, "whose disk has")
}

func TestARunCanStartWhereAReleaseWithLaddersAndLossesEnded(t *testing.T) {
	city, live := generate(t, func(c *citygen.Config) { c.Kind = "release" })
	city.Ladder = []float64{1, 0.5, 0.25, 0.125}
	live.Events = append(live.Events, scenario.Event{At: 200, Kind: scenario.APDown, Target: 7})
	night := simulate(t, city, live, control.Options{})
	require.NotNil(t, night.RolloutS)
	require.NotNil(t, night.RepairFullS)

	live.Events = nil
	opt := sim.Options{Tablet: tablets.Full, First: night.Last, Control: control.Options{Released: true}}
	next, err := sim.Simulate(t.Context(), city, live, sim.Scatter, opt)
	require.NoError(t, err)
	require.True(t, next.Last.Shares[7].IsEmpty())
	require.Equal(t, night.Last.Shares[8].Digest(), next.Last.Shares[8].Digest())
}

func TestARunCanStopWithItsViewers(t *testing.T) {
	city, live := generate(t, func(c *citygen.Config) { c.Kind = "release" })
	r, err := sim.Simulate(t.Context(), city, live, sim.Scatter, sim.Options{Tablet: tablets.Full, StopWithViewers: true})
	require.NoError(t, err)
	require.Positive(t, r.FillBytes)
	require.Nil(t, r.RolloutS)
	require.NotEmpty(t, r.Placements, "a chain has begun")
	require.Equal(t, placement.Number{Serial: 1}, r.Last.Number, "the next run can't start in mid-chain")
}

func TestSingleSwitch(t *testing.T) {
	city, live := generate(t, func(c *citygen.Config) { c.Kind = "release" })
	_, err := sim.Simulate(t.Context(), city, live, sim.Scatter, sim.Options{Tablet: tablets.Full, Control: control.Options{SingleSwitch: true}})
	require.ErrorIs(t, err, plan.ErrNoRoom)

	r := simulate(t, city, live, control.Options{SingleSwitch: true, Reserve: 0.4})
	require.Equal(t, r.Placements[0].ActiveS-eventAt, *r.RolloutS)
}

func TestAReleaseEndsThroughEveryKindOfEvent(t *testing.T) {
	city, live := generate(t, func(c *citygen.Config) { c.Kind, c.ScoredS = "release", 600 })
	for i, e := range []scenario.Event{
		{Kind: scenario.Corrupt, Target: 100, Value: 30}, {Kind: scenario.Backhaul, Target: 1}, {Kind: scenario.Backhaul, Target: 2, Value: 2},
		{Kind: scenario.APDown, Target: 10}, {Kind: scenario.APDown, Target: 11}, {Kind: scenario.APDown, Target: 12}, {Kind: scenario.APDown, Target: 13},
		{Kind: scenario.OriginDown}, {Kind: scenario.Republish, Target: 5}, {Kind: scenario.APWiped}, {Kind: scenario.APUp, Target: 10},
		{Kind: scenario.OriginDown, Target: 1}, {Kind: scenario.OriginUp}, {Kind: scenario.Backhaul, Target: 1, Value: 20},
	} {
		e.At = 200 + 2.5*float64(i*i)
		live.Events = append(live.Events, e)
	}
	r := simulate(t, city, live, control.Options{})
	require.NotNil(t, r.RolloutS)
	require.NotNil(t, r.RepairFullS)
}
