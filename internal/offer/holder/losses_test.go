package holder_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/holder"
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

// filledWithATwin gives a disk, one of its chunks, and a lost chunk of another track that has the same bytes.
func filledWithATwin(t *testing.T) (r *rig, twin chunk.ID, lost duty.Print) {
	r, stored := filledWithALostChunk(t, order(1, 1, lanes(0), nil, nil))
	r.HashOf = func(id chunk.ID) [32]byte { return [32]byte{byte(id.Track), byte(id.Index)} }
	twin = stored[0]
	return r, twin, duty.Print{ID: chunk.ID{Track: 9, Index: twin.Index}, Size: 100, Hash: r.HashOf(twin)}
}

func lossOf(p duty.Print) duty.Losses {
	return duty.NewLosses([]chunk.ID{p.ID}, nil).WithPrints([]duty.Print{p})
}

func TestALostChunksTwinIsKeptAndLinked(t *testing.T) {
	r, twin, lost := filledWithATwin(t)
	r.take(telling(order(2, 2, lanes(1), nil, nil), lossOf(lost)))
	require.Equal(t, []chunk.ID{twin}, r.storedIDs(), "though the disk has made no link")

	r.restart()
	for _, outcome := range []error{errors.New("no sync"), nil} {
		work, _ := r.Work()
		require.Equal(t, holder.Work{Link: []duty.Print{lost}}, work)
		r.Done(outcome)
	}
	r.stored[lost.ID] = true
	r.Found(lost.ID)
	r.work()
	require.Equal(t, []chunk.ID{lost.ID}, r.Report(0).Kept)

	r.take(telling(order(2, 2, lanes(1), nil, nil), duty.Losses{}))
	require.Empty(t, r.stored)
}

func TestAnOrderIsSavedWithoutPrintsThatDoNotFit(t *testing.T) {
	r, twin, lost := filledWithATwin(t)
	give(t, r.Holder, telling(order(2, 2, lanes(1), nil, nil), lossOf(lost)), table)
	whole, _ := r.Work()
	noRoom := errors.New("no room")
	r.Done(noRoom)
	for range 5 {
		work, isDue := r.Work()
		require.NotContains(t, work.Delete, twin)
		switch {
		case len(work.Save) >= len(whole.Save):
			r.Done(noRoom)
		case isDue:
			r.Done(nil)
		}
	}
	require.Equal(t, order(2, 2, lanes(1), nil, nil).Seq, r.Report(0).Seq)
}
