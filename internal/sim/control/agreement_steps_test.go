package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// lastStepIsActive also has the planner give steps, which it would not for so small a catalogue.
func lastStepIsActive(p *Plane) bool {
	p.known().input.AnyCatalogue = true
	state := p.origin.state
	return state.State.Active.StepSeconds > 0 && !state.Active.Rises()
}

// Steps fill each lane from its top level down, so a feed has a peer's part long before it has all of its own.
func TestFillingByLevelsAgreesWithRealHolders(t *testing.T) {
	t.Parallel()
	cfg := citygen.Default(100)
	cfg.Kind, cfg.Seed, cfg.Vehicles = citygen.Release, 2, 100
	cfg.Titles, cfg.Chunks, cfg.DiskShare = 300, 200, 0.05
	cfg.HistoryS, cfg.WarmupS, cfg.ScoredS = 1800, 10, 10
	city, _, err := citygen.Generate(cfg)
	require.NoError(t, err)
	release := trial{city, []scenario.Event{{At: eventsAt, Kind: scenario.Release}}, lastStepIsActive}

	lanes, chunks := release.byLanes(t), release.byChunks(t)
	t.Logf("by lanes %+v, by chunks %+v", lanes, chunks)
	require.InEpsilon(t, chunks.seconds, lanes.seconds, 0.06)
	require.InEpsilon(t, chunks.bytes, lanes.bytes, 0.02)
	require.InDelta(t, chunks.originShare, lanes.originShare, 0.03)
}
