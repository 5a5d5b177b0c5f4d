package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

// Memory holds two chunks of this size.
func TestOneViewersRelaysAreForgottenAndASecondViewersAreKept(t *testing.T) {
	r := newRig(links)
	watch := func(tablet bidding.Tablet, from, to int32) {
		for index := from; index < to; index++ {
			r.ask(tablet, request(index, 10, 1), false)
			r.run(4)
		}
	}
	watch(1, 0, 4)
	require.Equal(t, []chunk.ID{id(0), id(1)}, r.evicted)
	require.EqualValues(t, 2*size, r.SpareBytes())

	watch(2, 4, 8)
	require.Len(t, r.evicted, 2)
	require.EqualValues(t, 6*size, r.SpareBytes())
}

func TestARelayGoesToTheDiskWhileThoseInMemoryWaitForTheRadio(t *testing.T) {
	s := serve.New(links)
	var passes []bool
	for index := range int32(3) {
		require.Equal(t, bidding.Admitted, s.Ask(0, serve.Ticket(index), 1, request(index, 60, 1), size, false))
		grants := s.Step(0)
		require.Empty(t, grants.Evicted)
		passes = append(passes, grants.Pulls[0].Passes)
		s.PullEnded(id(index), true)
	}
	require.Equal(t, []bool{true, true, false}, passes)
}
