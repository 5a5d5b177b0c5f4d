package holder_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
)

func telling(o *duty.Order, losses duty.Losses) *duty.Order {
	o.Losses = &losses
	return o
}

// filledWithALostChunk gives a disk that has taken and filled an order.
func filledWithALostChunk(t *testing.T, first *duty.Order) (r *rig, lost []chunk.ID) {
	r = newRig(t, 1e6)
	r.take(first)
	return r, []chunk.ID{r.fill()[0].ID}
}

func (r *rig) storedIDs() []chunk.ID { return slices.Collect(maps.Keys(r.stored)) }

func TestAChunkThatTheOriginLacksIsKeptUntilItHasIt(t *testing.T) {
	for name, first := range map[string]*duty.Order{
		"active": order(1, 1, lanes(0), nil, nil), "pending": order(1, 1, nil, lanes(0), nil), "ahead": order(1, 1, nil, nil, lanes(0)),
	} {
		r, lost := filledWithALostChunk(t, first)
		r.take(telling(order(2, 2, lanes(1), nil, nil), duty.NewLosses(lost, nil)))
		require.Equal(t, lost, r.storedIDs(), name)

		r.restart()
		r.work()
		r.take(order(3, 3, lanes(2), nil, nil))
		require.Equal(t, lost, r.Report(0).Kept, name)
		require.Zero(t, r.offers(), name)
		require.Len(t, r.fill(), 4, "%s: filling goes on", name)
		require.Contains(t, r.stored, lost[0], name)

		r.take(telling(order(3, 3, lanes(2), nil, nil), duty.Losses{}))
		require.NotContains(t, r.stored, lost[0], name)
		require.Empty(t, r.Report(0).Kept, name)
		require.Zero(t, r.Report(0).Losses, name)
	}
}

func TestNothingIsDeletedWhileTheLossesAreUnknown(t *testing.T) {
	r, lost := filledWithALostChunk(t, order(1, 1, lanes(0), nil, nil))
	r.take(telling(order(2, 2, lanes(1), nil, nil), duty.Losses{Unknown: true}))
	r.restart()
	r.work()
	require.Len(t, r.stored, 4)
	r.take(telling(order(2, 2, lanes(1), nil, nil), duty.NewLosses(lost, nil)))
	require.Equal(t, lost, r.storedIDs())
}

func TestKeptChunksGiveWayOnADiskTooFullToSaveThatNews(t *testing.T) {
	r, lost := filledWithALostChunk(t, order(1, 1, lanes(0), nil, nil))
	r.take(telling(order(2, 2, lanes(1), nil, nil), duty.NewLosses(lost, nil)))
	give(t, r.Holder, telling(order(2, 2, lanes(1), nil, nil), duty.Losses{}), table)
	var deleted []chunk.ID
	for range 5 {
		work, _ := r.Work()
		deleted = append(deleted, work.Delete...)
		if work.Save != nil {
			r.Done(errors.New("full"))
		} else {
			r.Done(nil)
		}
	}
	require.Equal(t, lost, deleted)
}

func TestLongListsOfLossesAreSavedAndReportedInParts(t *testing.T) {
	r := newRig(t, 1e6)
	var lost []chunk.ID
	for track := range chunk.TrackID(140_000) {
		lost = append(lost, chunk.ID{Track: track + 10})
	}
	for _, id := range lost[:duty.MostKept+1] {
		r.stored[id] = true
	}
	r.restart()
	r.take(telling(order(1, 1, nil, nil, nil), duty.NewLosses(lost, nil)))
	r.restart()
	require.Equal(t, lost[:duty.MostKept], r.Report(0).Kept)
	r.take(telling(order(1, 1, nil, nil, nil), duty.NewLosses(lost[duty.MostKept:], nil)))
	require.Equal(t, lost[duty.MostKept:][:1], r.Report(0).Kept)
}
