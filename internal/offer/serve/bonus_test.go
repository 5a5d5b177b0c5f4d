package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefetchGoesBehindAPlacedChunkOfSomewhatMoreWorth(t *testing.T) {
	r := newRig(links)
	r.Keep(id(2), size)
	r.SetPrefetch(prefetchOf(1, 2))
	prefetched, _ := r.ask(1, request(2, 100, 0.2), false)
	placed, _ := r.ask(1, request(1, 100, 0.4), true)
	r.run(1)
	require.Less(t, r.served[placed], r.served[prefetched])
}
