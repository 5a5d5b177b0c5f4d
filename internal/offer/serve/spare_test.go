package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

// The spare room holds one large chunk. A small pull gives its room up for an opening, which must still wait for another to end.
func TestAPullThatYieldedToAnOpeningDoesNotTakeItsRoomAgain(t *testing.T) {
	const small = size / 8
	cfg := links
	cfg.SpareRoom, cfg.BackhaulRTT = size, 0.2
	s := serve.New(cfg)
	ask := func(number int32, within, worth float32, bytes int64, opening bool) {
		r := request(number, within, worth)
		r.Opening = opening
		require.Equal(t, bidding.Admitted, s.Ask(0, serve.Ticket(number), bidding.Tablet(number), r, bytes, false))
	}
	ask(1, 9, 3, small, true)
	ask(2, 20, 2, small, false)
	require.Len(t, s.Step(0).Pulls, 2)

	ask(3, 4, 1, size, true)
	require.Equal(t, id(2), s.Step(0).Abandoned[0])
	for range 3 {
		g := s.Step(0)
		require.Empty(t, g.Abandoned, "nothing has happened since the last step")
		require.Len(t, g.Pulls, 1)
	}

	s.PullEnded(id(1), true)
	s.Finish(1)
	require.Equal(t, id(3), s.Step(0).Pulls[0].Chunk)
}
