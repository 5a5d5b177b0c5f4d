package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/offer/serve"
)

// crowd has so many tablets each ask for a relay, from the given chunk on.
func crowd(t *testing.T, s *serve.Scheduler, from, count int32, within, worth float32) {
	t.Helper()
	for i := from; i < from+count; i++ {
		require.Equal(t, bidding.Admitted, s.Ask(0, serve.Ticket(i), bidding.Tablet(i), request(i, within, worth), size, false))
	}
}

func TestADeadlineBuysNoPlaceAheadOfHigherBids(t *testing.T) {
	s := serve.New(links)
	crowd(t, s, 1, 10, 300, 2)
	require.Equal(t, bidding.BackhaulBusy, s.Ask(0, 20, 20, request(20, 8, 1), size, false))
	require.Equal(t, bidding.Admitted, s.Ask(0, 21, 21, request(21, 8, 3), size, false))
}

func TestALongQueueTakesOnlyHigherBids(t *testing.T) {
	s := serve.New(links)
	crowd(t, s, 1, 40, 300, 2)
	require.Equal(t, bidding.Outbid, s.Ask(0, 50, 50, request(50, 300, 1), size, false))
	require.Equal(t, bidding.Admitted, s.Ask(0, 51, 51, request(51, 300, 20), size, false), "a bid has no ceiling")
}

func TestAFloorTakesThePlaceOfABetterPicture(t *testing.T) {
	withdrawn := func(worth float32) (bidding.Verdict, []serve.Withdrawal) {
		s := serve.New(links)
		crowd(t, s, 1, 1, 2, 1)
		floor := request(2, 2, worth)
		floor.Opening = true
		verdict := s.Ask(0, 2, 2, floor, size, false)
		return verdict, s.Step(0).Withdrawn
	}
	verdict, losers := withdrawn(32)
	require.Equal(t, bidding.Admitted, verdict)
	require.Equal(t, []serve.Withdrawal{{Ticket: 1, Verdict: bidding.BackhaulBusy}}, losers)
	verdict, losers = withdrawn(2)
	require.Equal(t, bidding.BackhaulBusy, verdict, "a promise is not broken for a bid that is much the same")
	require.Empty(t, losers)
}

func TestALoadSaysWhatEachBidGets(t *testing.T) {
	s := serve.New(links)
	crowd(t, s, 1, 9, 300, 1)
	for now := 0.0; now < 100; now++ {
		s.Step(now)
	}
	taken := s.Load(100).BackhaulTaken
	require.InDelta(t, 1, taken[flow.Level(0.5)], 0.02)
	require.InDelta(t, 0.9, taken[flow.Level(1)], 0.02, "a tenth tablet at that level gets a tenth")
	require.Zero(t, taken[flow.Level(2)])

	for ticket := range serve.Ticket(10) {
		s.Finish(ticket)
	}
	for now := 100.0; now < 160; now++ {
		s.Step(now)
	}
	require.Less(t, s.Load(160).BackhaulTaken[0], float32(0.1), "an idle link soon costs nothing")
}

func TestALongRadioQueueTakesOnlyHigherBids(t *testing.T) {
	s := serve.New(links)
	for i := range int32(60) {
		require.Equal(t, bidding.Admitted, s.Ask(0, serve.Ticket(i), bidding.Tablet(i), request(i, 300, 2), size, true))
	}
	require.Equal(t, bidding.Outbid, s.Ask(0, 70, 70, request(70, 300, 1), size, true))
}

func TestNothingIsWithdrawnForAFloorThatWouldBeLateAllTheSame(t *testing.T) {
	for _, held := range []bool{false, true} {
		s := serve.New(links)
		crowd(t, s, 1, 1, 2, 1)
		floor := request(2, 0.02, 32)
		floor.Opening = true
		require.NotEqual(t, bidding.Admitted, s.Ask(0, 2, 2, floor, size, held))
		require.Empty(t, s.Step(0).Withdrawn)
	}
}

func TestAPullThatWaitsForItsSourceCrowdsOutNoStaging(t *testing.T) {
	cramped := links
	cramped.SpareRoom = 20 * size
	s := serve.New(cramped)
	crowd(t, s, 1, 1, 300, 1)
	for now := 0.0; now < 100; now++ {
		s.Step(now)
	}
	staging := bidding.Staging{Track: 1, Arrive: 60, Wants: []bidding.Want{{Index: 5, Worth: 1}}}
	require.Equal(t, []int32{5}, s.Stage(100, 2, staging, &chunk.Track{ID: 1, Count: 10, Bytes: size}, nil).Accepted)
}
