package duty_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
)

func TestTheOriginLacksWhatEveryNodeMayLack(t *testing.T) {
	some := []duty.Losses{
		{},
		{Unknown: true},
		duty.NewLosses([]chunk.ID{{Track: 7, Index: 200}, {Track: 1}, {Track: 2, Index: 5}}, nil),
		duty.NewLosses([]chunk.ID{{Track: 1}, {Track: 1, Index: 64}}, []chunk.TrackID{7}),
		duty.NewLosses([]chunk.ID{{Track: 1}, {Track: 1, Index: 64}}, nil),
		duty.NewLosses(nil, []chunk.TrackID{7, 2}),
	}
	for i, a := range some {
		for j, b := range some {
			require.Equal(t, i == j, a.Digest() == b.Digest())
			require.Equal(t, a.SharedWith(b).Digest(), b.SharedWith(a).Digest(), "so that the nodes agree")
			for _, id := range sought {
				require.Equal(t, a.MayInclude(id) && b.MayInclude(id), a.SharedWith(b).MayInclude(id), "%d, %d: %v", i, j, id)
			}
		}
	}
}

func TestAnOrderTellsNoLossesFromNoNews(t *testing.T) {
	for _, losses := range []*duty.Losses{nil, {}} {
		encoded, err := wire.CBOR.Marshal(duty.Order{Losses: losses})
		require.NoError(t, err)
		var order duty.Order
		require.NoError(t, wire.CBOR.Unmarshal(encoded, &order))
		require.Equal(t, losses, order.Losses)
	}
}
