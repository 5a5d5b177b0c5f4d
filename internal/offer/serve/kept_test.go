package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

// givenUp gives a site whose one relay has been cancelled with five sixths of its bytes in.
func givenUp(t *testing.T, room int64) *rig {
	cfg := links
	cfg.KeepsPulls, cfg.SpareRoom = true, room
	r := newRig(cfg)
	ticket, verdict := r.ask(1, request(0, 9, 1), false)
	require.Equal(t, bidding.Admitted, verdict)
	r.run(1)
	r.Finish(ticket)
	return r
}

func TestARelayThatIsAskedForAgainGoesOnWhereItWas(t *testing.T) {
	r := givenUp(t, links.SpareRoom)
	r.run(2)
	ticket, verdict := r.ask(1, request(0, 1, 1), false)
	require.Equal(t, bidding.Admitted, verdict, "the whole chunk would take 1.6 s")
	r.run(0.7)
	require.Contains(t, r.served, ticket)
}

func TestAKeptPullTakesNoneOfTheLinkAndEnds(t *testing.T) {
	r := givenUp(t, links.SpareRoom)
	had := r.pulls[id(0)]
	r.ask(2, request(1, 9, 1), false)
	for range 40 {
		r.run(0.1)
		for _, p := range r.Step(r.now).Pulls {
			require.Equal(t, id(1), p.Chunk)
		}
	}
	require.InDelta(t, had, r.pulls[id(0)], 1)
	require.Equal(t, []chunk.ID{id(0)}, r.Step(r.Step(r.now).Wake).Abandoned)
}

func TestARefusedRequestKeepsAPullNoLonger(t *testing.T) {
	r := givenUp(t, links.SpareRoom)
	for range 6 {
		r.run(1)
		_, verdict := r.ask(1, request(0, 0.5, 1), false)
		require.Equal(t, bidding.BackhaulBusy, verdict)
	}
	require.Empty(t, r.pulls)
}

func TestNoPullIsKeptInTheRoomThatAnotherNeeds(t *testing.T) {
	r := givenUp(t, size)
	require.Equal(t, []chunk.ID{id(0)}, r.Step(r.now).Abandoned)
}

func TestNoPullIsKeptInTheRoomThatALargerOneNeeds(t *testing.T) {
	const larger = 2 * size
	r := givenUp(t, larger)
	require.Empty(t, r.Step(r.now).Abandoned)
	require.Equal(t, bidding.Admitted, r.Ask(r.now, 2, 2, request(1, 9, 1), larger, false))
	g := r.Step(r.now)
	require.Equal(t, []chunk.ID{id(0)}, g.Abandoned)
	require.Equal(t, id(1), g.Pulls[0].Chunk)
}
