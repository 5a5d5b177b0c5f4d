package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/offer/serve"
)

func prefetchOf(worth float32, indexes ...int32) (prefetch demand.PrefetchPlan) {
	for _, index := range indexes {
		prefetch.Chunks = append(prefetch.Chunks, demand.Prefetch{Chunk: id(index), Size: size, Worth: worth})
	}
	return prefetch
}

func TestPrefetchOutbidsARelayButNeverMakesItLate(t *testing.T) {
	r := newRig(links)
	ticket, verdict := r.ask(1, request(0, 10, 1), false)
	require.Equal(t, bidding.Admitted, verdict)
	r.SetPrefetch(prefetchOf(50, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12))
	r.run(20)
	require.Equal(t, id(1), r.pulled[0])
	require.Len(t, r.pulled, 13)
	require.InDelta(t, 5, r.served[ticket], 4.99)
}

func TestARelayThatLaterTabletsWillReuseGoesFirst(t *testing.T) {
	r := newRig(links)
	r.SetPrefetch(demand.PrefetchPlan{Reuse: func(c chunk.ID) float64 { return 5 * float64(c.Index%2) }})
	for tablet, index := range []int32{0, 2, 1} {
		r.ask(bidding.Tablet(tablet), request(index, 60, 1), false)
	}
	r.run(10)
	require.Equal(t, []chunk.ID{id(1), id(0), id(2)}, r.pulled)
}

func TestPrefetchOutlastsOtherSpareChunksWhileItIsListed(t *testing.T) {
	small := links
	small.SpareRoom = 4 * size
	r := newRig(small)
	for index := range int32(6) {
		r.SetPrefetch(prefetchOf(1, 100))
		r.ask(1, request(index, 10, 1), false)
		r.ask(2, request(index, 10, 1), false) // One viewer's would not go to the disk.
		r.run(4)
	}
	require.Equal(t, []chunk.ID{id(0), id(1), id(2)}, r.evicted)
	require.Len(t, r.pulled, 7)
}

func TestPrefetchLeavesViewersTheirPartOfAFullBackhaul(t *testing.T) {
	r := newRig(links)
	var many []int32
	for index := range int32(100) {
		many = append(many, 1000+index)
	}
	r.SetPrefetch(prefetchOf(50, many...))
	for index := range int32(serve.PrefetchSeconds) {
		r.ask(bidding.Tablet(index), request(index, 100, 1), false)
		r.run(1)
	}
	relayed := 0
	for _, id := range r.pulled {
		if id.Index < 1000 {
			relayed++
		}
	}
	require.InDelta(t, len(r.pulled)/2, relayed, 2)
}
