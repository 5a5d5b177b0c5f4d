package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

func TestStandingTabletsCountUntilTheyLeaveOrStopWatching(t *testing.T) {
	s := serve.New(links)
	for now := 0.0; now <= 600; now += 30 {
		for tablet := range bidding.Tablet(8) {
			s.Look(now, tablet, bidding.Look{}, nil)
		}
		if now > 0 {
			require.InDelta(t, 8, s.Load(now).Crowd, 1e-6)
		}
	}
	for tablet := range bidding.Tablet(5) {
		s.Leave(601, tablet)
	}
	require.InDelta(t, 3, s.Load(631).Crowd, 1e-6)
	require.Zero(t, s.Load(671).Crowd)
}

func TestPassingTabletsCountForTheirTimeWhateverTheyExpect(t *testing.T) {
	const stay = 10
	s := serve.New(links)
	for second := range bidding.Tablet(100) {
		s.Look(float64(second), second, bidding.Look{Stay: 40}, nil)
		s.Leave(float64(second), second-stay)
	}
	require.InDelta(t, stay, s.Load(99).Crowd, 1e-6)
}

func TestOldWordOfCellularIsForgotten(t *testing.T) {
	s := serve.New(links)
	s.Look(0, 1, bidding.Look{CellularRate: 1e4}, nil)
	s.Look(1, 2, bidding.Look{CellularRate: 2e4}, nil)
	require.Positive(t, s.Load(60).CellularRate)
	require.Zero(t, s.Load(600).CellularRate)
	require.Zero(t, s.Load(600).CellularSpread)
	s.Look(601, 1, bidding.Look{CellularRate: 1e6}, nil)
	require.InEpsilon(t, 1e6, s.Load(601).CellularRate, 1e-3)
}

func TestTheLinksShowIdleOnceTheLoadHasStopped(t *testing.T) {
	s := serve.New(links)
	require.Equal(t, bidding.Admitted, s.Ask(0, 1, 1, request(0, 20, 1), size, false))
	s.Step(0)
	s.PullEnded(id(0), true)
	s.Finish(1)
	s.Step(3)
	_, backhaul := s.Use(10)
	require.InDelta(t, 0.1, backhaul, 0.01)
	radio, backhaul := s.Use(34)
	require.Zero(t, radio)
	require.Zero(t, backhaul)
}

func TestABoxCountsForItsSeatsWithinABoundAndGetsNoMoreRequests(t *testing.T) {
	r := newRig(links)
	for ; r.now < 60; r.now++ {
		r.Look(r.now, 1, bidding.Look{Seats: 20}, nil)
		r.Look(r.now, 2, bidding.Look{Seats: 255}, nil)
		r.Look(r.now, 3, bidding.Look{}, nil)
	}
	require.InDelta(t, 20+bidding.MostSeats+1, r.Load(r.now).Crowd, 1e-3)
	var verdict bidding.Verdict
	for i := range int32(bidding.MostRequests + 1) {
		_, verdict = r.ask(2, request(i, 100, 1), true)
	}
	require.Equal(t, bidding.OverQuota, verdict)
}
