package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/scenario"
)

// bidForOne gives the relay's bid for the only chunk that a view lacks, on a dear road that has the given copies.
func bidForOne(index int32, known bool, at map[int32]chunk.Set) float32 {
	return bidForOneAmong(flow.Load{}, index, known, at)
}

// bidForOneAmong is bidForOne where the access points ahead have this load.
func bidForOneAmong(load flow.Load, index int32, known bool, at map[int32]chunk.Set) float32 {
	s := newScene([]*chunk.Track{track}, busy(6), 0)
	s.city.Placement = &copies{at}
	s.city.Flow.Audience = flow.NewAudience(func(float64) float64 { return 1 })
	for ap := range int32(40) {
		s.city.Bulletin.Set(ap, load)
	}
	s.here = flow.Load{}
	if known {
		s.route = []int32{1, 2, 3, 4}
	}
	v := s.join()
	for i := range track.Count {
		if i != index {
			v.Holds(fetch.Part{Index: i})
		}
	}
	return step(v, 0, s.city).Gets[0].Request.Worth
}

func TestNoCopyAheadIsCountedOnWholly(t *testing.T) {
	var fullRadio flow.Load
	for k := range flow.Levels {
		fullRadio.RadioTaken[k] = 0.5
	}
	oneCopy := map[int32]chunk.Set{2: set(40)}
	none := bidForOneAmong(fullRadio, 40, true, nil)
	once := bidForOneAmong(fullRadio, 40, true, oneCopy)
	twice := bidForOneAmong(fullRadio, 40, true, map[int32]chunk.Set{2: set(40), 3: set(40)})
	require.Less(t, twice, once/2)
	require.Less(t, once, none/2)
	require.Less(t, bidForOne(40, true, oneCopy), once/2, "a copy is surer where the radio is idle")
	require.Greater(t, bidForOne(40, false, oneCopy), 1.5*bidForOne(40, true, oneCopy), "a guessed route may be the wrong one")
}

func TestAFarChunkCountsLessThoughItWillBeWatched(t *testing.T) {
	require.Less(t, bidForOne(190, true, nil), 0.7*bidForOne(40, true, nil))
	require.Greater(t, bidForOne(190, true, nil), 0.65*bidForOne(40, true, nil), "with one rung, it is still worth loading up")
}

func TestTakesACopyThatIsDueSoonBeforeADearerOne(t *testing.T) {
	s := newScene(ladder(), idle, 6)
	s.placed = set(6)
	first := s.first()
	require.Equal(t, int32(6), first.Request.Chunk.Index)
	require.Greater(t, first.Request.Worth, float32(0.5))
}

func TestPlansNoStepForOneCopy(t *testing.T) {
	s := newScene(ladder(), busy(1), 0)
	s.cfg.CellularRate, s.placed = 0, set(100)
	for _, r := range drain(s.join(), s.city) {
		require.NotEqual(t, chunk.ID{Track: track.ID, Index: 100}, r.Chunk)
	}
}

func TestAStartOutbidsAStall(t *testing.T) {
	const stallPrice = 4
	require.Greater(t, newScene([]*chunk.Track{track}, idle, 0).first().Request.Worth, float32(3*stallPrice))
}

func TestAPromiseLeavesCellularTimeForALinkThatVaries(t *testing.T) {
	within := func(spread float32) float32 {
		load := idle
		load.CellularRate, load.CellularSpread = 6e6, spread
		return newScene([]*chunk.Track{track}, load, 2).first().Request.Within
	}
	const due, takes = 10, 0.56
	require.Less(t, within(0), float32(due-takes-0.3))
	require.Less(t, within(0.6), within(0)-takes)
}

func TestAStagedChunkBidsLessThereAndHere(t *testing.T) {
	s := newScene([]*chunk.Track{track}, busyWithFew(), 40)
	orders := step(s.join(), 0, s.city)
	there, here := orders.Stagings[0].Wants[0], orders.Gets[0].Request
	require.Less(t, there.Worth, 0.7*here.Worth)
	for _, g := range orders.Gets {
		if g.Request.Chunk.Index == there.Index {
			require.Less(t, g.Request.Worth, there.Worth/2)
		}
	}
}

func TestStagesNothingBeyondAFork(t *testing.T) {
	s := newScene([]*chunk.Track{track}, busyWithFew(), 40)
	var vehicles []scenario.Vehicle
	for to := range int32(3) {
		vehicles = append(vehicles, scenario.Vehicle{Contacts: []scenario.Contact{{Leave: 16}, {AP: 1 + to, Enter: 20, Leave: 36}}})
	}
	s.city.Flow = flow.Build(40, vehicles)
	require.Empty(t, step(s.join(), 0, s.city).Stagings)
}
