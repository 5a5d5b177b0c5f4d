package duty_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
)

func markOf(id chunk.ID) duty.Mark { return duty.Mark(id.Track)<<32 | duty.Mark(id.Index) + 1<<60 }

func marked(ids []chunk.ID) (lost []duty.Loss) {
	for _, id := range ids {
		lost = append(lost, duty.Loss{ID: id, Mark: markOf(id)})
	}
	return lost
}

func TestANodeOfTheLastReleaseGivesNoMarks(t *testing.T) {
	first, second := chunk.ID{Track: 1, Index: 3}, chunk.ID{Track: 2}
	ours := duty.NewLosses(marked([]chunk.ID{first}), []chunk.TrackID{second.Track})
	theirs := duty.NewLosses(marked([]chunk.ID{first, second}), nil).WithoutMarks()
	for _, shared := range []duty.Losses{ours.SharedWith(theirs), theirs.SharedWith(ours)} {
		require.ElementsMatch(t, []duty.Mark{markOf(first), duty.Mark(second.Track)}, shared.List().Marks)
	}
	require.Equal(t, ours.List(), ours.WithoutMarks().SharedWith(ours).List())
}

func TestTheOriginLacksWhatEveryNodeMayLack(t *testing.T) {
	some := []duty.Losses{
		{},
		{Unknown: true},
		duty.NewLosses(marked([]chunk.ID{{Track: 7, Index: 200}, {Track: 1}, {Track: 2, Index: 5}}), nil),
		duty.NewLosses(marked([]chunk.ID{{Track: 1}, {Track: 1, Index: 64}}), []chunk.TrackID{7}),
		duty.NewLosses(marked([]chunk.ID{{Track: 1}, {Track: 1, Index: 64}}), nil),
		duty.NewLosses(nil, []chunk.TrackID{7, 2}),
		duty.NewLosses(marked([]chunk.ID{{Track: 1}, {Track: 1, Index: 64}}), nil).WithPrints([]duty.Print{{ID: chunk.ID{Track: 1}, Hash: [32]byte{1}}}),
	}
	for i, a := range some {
		for j, b := range some {
			require.Equal(t, i == j, a.Digest() == b.Digest())
			require.Equal(t, a.SharedWith(b).Digest(), b.SharedWith(a).Digest(), "so that the nodes agree")
			shared := a.SharedWith(b)
			require.Equal(t, shared.List(), b.SharedWith(a).List())
			for _, id := range sought {
				require.Equal(t, shared.Chunks.Has(id), slices.Contains(shared.List().Marks, markOf(id)), "%d, %d: %v", i, j, id)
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

func TestSharedLossesDescribeOnlyTheirOwnChunks(t *testing.T) {
	first, second := duty.Print{ID: chunk.ID{Track: 1}, Hash: [32]byte{9}}, duty.Print{ID: chunk.ID{Track: 1, Index: 1}, Hash: [32]byte{8}}
	both := duty.NewLosses(marked([]chunk.ID{first.ID, second.ID}), nil).WithPrints([]duty.Print{first, second})
	one := duty.NewLosses(marked([]chunk.ID{first.ID}), nil).WithPrints([]duty.Print{first})
	require.Equal(t, []duty.Print{first}, both.SharedWith(one).Prints)
	require.Equal(t, both.Prints, duty.NewLosses(nil, []chunk.TrackID{1}).SharedWith(both).Prints)
}

func TestAChunkThatManyVersionsHaveTakesOnePrint(t *testing.T) {
	first := duty.Print{ID: chunk.ID{Track: 1, Index: 3}, Hash: [32]byte{1}}
	second := first
	second.ID.Track = 2
	losses := duty.NewLosses(marked([]chunk.ID{first.ID, second.ID}), nil).WithPrints([]duty.Print{second, first})
	require.Equal(t, []duty.Print{first}, losses.Prints)
}
