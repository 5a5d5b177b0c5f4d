package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

func TestNoPullGoesToADiskWhoseWritesLagUntilAMinuteAfter(t *testing.T) {
	s := serve.New(links)
	// Each is another tablet's, so all but the first would go to the disk.
	ask := func(now float64, index int32) *serve.Grants {
		require.Equal(t, bidding.Admitted, s.Ask(now, serve.Ticket(index), bidding.Tablet(index), request(index, 60, 1), size, false))
		return s.Step(now)
	}
	ask(0, 1)
	s.PullEnded(id(1), true)
	require.False(t, ask(0, 2).Pulls[0].Passes)

	s.WriteLags(size)
	grants := s.Step(1)
	require.Equal(t, []chunk.ID{id(2)}, grants.Abandoned)
	require.Empty(t, grants.Withdrawn)
	require.True(t, grants.Pulls[0].Passes)
	s.PullEnded(id(2), true)

	require.Empty(t, ask(1, 3).Pulls, "memory is full of chunks that wait for the radio")
	s.Finish(1)
	require.True(t, s.Step(2).Pulls[0].Passes)
	s.PullEnded(id(3), true)
	s.Finish(2)
	s.Finish(3)
	require.Equal(t, bidding.NoRoom, s.Ask(2, 4, 4, request(4, 60, 1), chunk.PassingBytes+1, false))

	s.WriteEnded(100, size)
	require.True(t, ask(159, 5).Pulls[0].Passes)
	s.Finish(5)
	require.False(t, ask(161, 6).Pulls[0].Passes)
}
