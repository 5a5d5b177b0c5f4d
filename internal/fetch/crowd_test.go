package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
)

// busyWithFew is a busy access point whose crowd is small enough to leave its backhaul idle at times.
func busyWithFew() flow.Load {
	load := busy(1)
	load.Crowd = 5
	return load
}

func TestStagesNothingWhereACrowdKeepsTheBackhaulFull(t *testing.T) {
	s := newScene([]*chunk.Track{track}, busyWithFew(), 40)
	wideLink := busy(1)
	wideLink.Backhaul = 0.5
	s.city.Bulletin.Set(1, busy(1))
	s.city.Bulletin.Set(3, wideLink)
	var at []int32
	for _, staging := range step(s.join(), 0, s.city).Stagings {
		at = append(at, staging.AP)
	}
	require.Equal(t, []int32{2, 3}, at)
}

func TestAVehicleThatIsHeldUpDoubtsTheBetterRoadAhead(t *testing.T) {
	bid := func(usualStay float32) float32 {
		s := newScene([]*chunk.Track{track}, idle, 60)
		s.here, s.now = busy(2), 20
		for i := range s.city.Flow.Turns {
			s.city.Flow.Turns[i].Stay = usualStay
		}
		v := s.join()
		return step(v, s.now, s.city).Gets[0].Request.Worth
	}
	require.Greater(t, bid(13), 1.5*bid(16))
}

func TestACopyThatWillNotBeMetAgainOutbidsOneThatWill(t *testing.T) {
	bid := func(ahead map[int32]chunk.Set) float32 {
		s := newScene(ladder(), idle, 100)
		s.city.Placement = &copies{ahead}
		s.placed, s.route = set(100), []int32{1, 2, 3, 4}
		return s.first().Request.Worth
	}
	require.Greater(t, bid(nil), 3*bid(map[int32]chunk.Set{2: set(100)}))
}

func TestStepsUpForAShortRunOfCopies(t *testing.T) {
	s := newScene(ladder(), busy(1), 0)
	s.cfg.CellularRate, s.placed = 0, set(100, 101)
	var taken []int32
	for _, r := range drain(s.join(), s.city) {
		if r.Chunk.Track == track.ID {
			taken = append(taken, r.Chunk.Index)
		}
	}
	require.Subset(t, taken, []int32{100, 101})
}
