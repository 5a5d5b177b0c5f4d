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
