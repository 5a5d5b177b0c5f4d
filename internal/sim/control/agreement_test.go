package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/score"
)

const (
	// The events come at eventsAt, once the leader has heard from everyone.
	eventsAt = 10
	// No run takes longestRun.
	longestRun = 10_000
)

// outcome is what the two ways of filling must agree on.
type outcome struct {
	// seconds runs from the events to the activation of the last placement that counts.
	seconds, bytes, originShare float64
}

// trial is some events in a town. Its outcome is taken once done accepts the plane.
type trial struct {
	city   *scenario.City
	events []scenario.Event
	done   func(*Plane) bool
}

func (tr trial) plane(t *testing.T, step float64) *Plane {
	first, err := plan.First(plan.FromCity(tr.city, false))
	require.NoError(t, err)
	return New(Config{Options: Options{GraceSeconds: 1}, City: tr.city, First: first, Step: step, OriginNodes: 3})
}

func outcomeOf(p *Plane, filled, fromOrigin int64) outcome {
	last := p.meter.Placements[len(p.meter.Placements)-1]
	return outcome{last.ActiveS - eventsAt, float64(filled), float64(fromOrigin) / float64(filled)}
}

// byLanes runs the trial as a simulation does, but with no viewers.
func (tr trial) byLanes(t *testing.T) outcome {
	p, rows := tr.plane(t, 1), score.New(tr.city, &scenario.Live{}, nil).Shard()
	var filled, fromOrigin int64
	events := tr.events
	for now := float64(eventsAt); events != nil || !tr.done(p); now++ {
		require.Less(t, now, float64(longestRun))
		require.NoError(t, p.Advance(now, events, rows))
		events = nil
		for ap := range int32(len(p.aps)) {
			_, _, offered := p.Disk(ap)
			bytes := min(offered, int64(p.aps[ap].rate))
			fromOrigin += p.Filled(ap, now, now+1, bytes, 0, rows)
			filled += bytes
		}
		p.thinking.Wait()
	}
	return outcomeOf(p, filled, fromOrigin)
}

// byChunks runs the trial on real holders.
func (tr trial) byChunks(t *testing.T) outcome {
	p := tr.plane(t, holderStep)
	town, events := newHolderTown(t, p), tr.events
	for now := 0.0; events != nil || !tr.done(p); now += holderStep {
		require.Less(t, now, float64(longestRun))
		if now >= eventsAt {
			for _, e := range events {
				town.apply(e)
			}
			events = nil
		}
		town.step(now)
	}
	return outcomeOf(p, town.filled, town.fromOrigin)
}

func released(p *Plane) bool {
	state := p.origin.state
	return state.State.Active.Reason == rollout.ReasonRelease && !state.Active.Table.InChain()
}

func repaired(p *Plane) bool { return p.origin.settled && len(p.meter.Placements) > 0 }

// The simulator fills by the lane, since a city has too many copies for real holders. This holds the
// two together: a change to the rules of one fails here until the other has it too.
func TestFillingByLanesAgreesWithRealHolders(t *testing.T) {
	cfg := citygen.Default(100)
	cfg.Kind, cfg.Seed, cfg.Vehicles = citygen.Release, 2, 100
	cfg.Titles, cfg.Chunks, cfg.DiskShare = 300, 200, 0.05
	cfg.HistoryS, cfg.WarmupS, cfg.ScoredS = 1800, 10, 10
	city, _, err := citygen.Generate(cfg)
	require.NoError(t, err)
	release := []scenario.Event{{At: eventsAt, Kind: scenario.Release}}
	var cut, slowed []scenario.Event
	for ap := range int32(6) {
		cut = append(cut, scenario.Event{At: eventsAt, Kind: scenario.APDown, Target: 40 + ap})
		slowed = append(slowed, scenario.Event{At: eventsAt, Kind: scenario.Backhaul, Target: 15 * ap, Value: 1.5})
	}
	for name, tr := range map[string]trial{
		"a release":                 {city, release, released},
		"a release with slow sites": {city, slices.Concat(slowed, release), released},
		"a power cut":               {city, cut, repaired},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lanes, chunks := tr.byLanes(t), tr.byChunks(t)
			t.Logf("by lanes %+v, by chunks %+v", lanes, chunks)
			require.InEpsilon(t, chunks.seconds, lanes.seconds, 0.06)
			require.InEpsilon(t, chunks.bytes, lanes.bytes, 0.02)
			require.InDelta(t, chunks.originShare, lanes.originShare, 0.02)
		})
	}
}
