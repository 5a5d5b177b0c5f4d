package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/sim/tablets"
)

// The peers share the rescue. If its bids pass their own, one view's last seconds take the backhaul from
// chunks that others could still have on time, and the peers are weaker than they need be.
func TestAPeersPlanIsNotOutbidByTheRescue(t *testing.T) {
	greedy, f := config, road(nil)
	greedy.Policy = tablets.Greedy.Policy()
	v, _ := joined(t, greedy, f, 1, set())
	bids := map[int32]float32{}
	for _, request := range drain(v, f) {
		bids[request.Chunk.Index] = request.Worth
	}
	const rescued, planned = 1, 7 // They are due in 6 and 30 s.
	require.Positive(t, bids[rescued])
	require.Greater(t, bids[planned], bids[rescued])
}
