package guide_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/guide"
	"velmora.example/roadside.git/internal/wire"
)

func TestAWayIsEncodedAsItsFieldsWouldBe(t *testing.T) {
	type byFields guide.Way
	edges := guide.Way{Loads: []flow.Entry{{1, 2}}}
	for shift := range 64 {
		edges.New = append(edges.New, guide.Hop{To: math.MinInt32 >> shift}, guide.Hop{To: math.MaxInt32 >> shift, Stay: 1.5, Hop: 20})
		edges.Copies = append(edges.Copies, 1<<shift, 1<<shift-1, 23, 24)
	}
	ways := []guide.Way{edges}
	c := newTown(t)
	c.rides(3, func(_ *guide.Ask, answer *guide.Answer) { ways = append(ways, answer.Ways[0]) })
	for _, way := range ways {
		want, err := wire.CBOR.Marshal(byFields(way))
		require.NoError(t, err)
		got, err := way.MarshalCBOR()
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

func TestTabletsOfOneTitleShareItsDensity(t *testing.T) {
	c := newTown(t)
	c.Densities = new(guide.Densities)
	first := map[uint64]*uint8{}
	c.rides(6, func(ask *guide.Ask, _ *guide.Answer) {
		var answer guide.Answer
		afresh := *ask
		afresh.Kept = nil
		c.Answer(&afresh, &answer)
		require.Len(t, answer.Density, guide.Blocks(ask.Count))
		track := uint64(ask.Tracks[0])
		if first[track] == nil {
			first[track] = &answer.Density[0]
		}
		require.Same(t, first[track], &answer.Density[0])
	})
	require.Len(t, first, 6)
}
