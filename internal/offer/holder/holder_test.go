package holder_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/holder"
)

// table has two tracks of eight chunks in four lanes. Track 2 is the more valuable.
var table, _ = placement.NewTable([][]placement.Band{{{Lanes: 4}}}, []placement.Entry{
	{Track: 1, Bytes: 100, Spans: []placement.Span{{End: 8, Level: 5}}},
	{Track: 2, Bytes: 100, Spans: []placement.Span{{End: 8, Level: 9}}},
})

// lanes gives the share that has the four chunks of each given lane.
func lanes(held ...int32) *placement.Share {
	var cuts []placement.Cut
	for _, lane := range held {
		cuts = append(cuts, placement.NewCut(lane, 1))
	}
	return placement.NewShare(table, cuts, nil)
}

func part(s *placement.Share) duty.Part {
	if s == nil {
		return duty.Part{}
	}
	return duty.Part{Digest: s.Digest(), Share: s.Encode(), Feeds: slices.Repeat([]duty.Feeds{{From: [3]int32{7, 8, duty.Origin}}}, len(s.Cuts()))}
}

func order(seq, serial uint64, active, pending, ahead *placement.Share) *duty.Order {
	record := placement.Record{Number: placement.Number{Serial: serial}}
	return &duty.Order{Seq: duty.Seq{Count: seq}, Record: record, Active: part(active), Pending: part(pending), Ahead: part(ahead), PendingPlacement: placement.Digest{1}}
}

// give passes on an order, with the lists that the holder lacks.
func give(t testing.TB, h *holder.Holder, o *duty.Order, table *placement.Table) {
	var lists []*placement.List
	for _, share := range h.Lacks(o) {
		list, err := table.List(share)
		require.NoError(t, err)
		lists = append(lists, list)
	}
	require.NoError(t, h.Order(o, lists...))
}

// rig is a holder on a disk that never fails.
type rig struct {
	*holder.Holder
	t      *testing.T
	state  []byte
	stored map[chunk.ID]bool
}

func newRig(t *testing.T, capacity int64) *rig {
	r := &rig{t: t, stored: map[chunk.ID]bool{}, Holder: &holder.Holder{Config: holder.Config{Capacity: capacity}}}
	r.restart()
	return r
}

func (r *rig) restart() {
	h, err := holder.New(r.Config, r.state, maps.Keys(r.stored))
	require.NoError(r.t, err)
	r.Holder = h
}

func (r *rig) take(o *duty.Order) {
	give(r.t, r.Holder, o, table)
	r.work()
}

func (r *rig) work() {
	for work, ok := r.Work(); ok; work, ok = r.Work() {
		if work.Save != nil {
			r.state = work.Save
		}
		for _, id := range work.Delete {
			require.False(r.t, r.Offers(id), "the offer is withdrawn first")
			delete(r.stored, id)
		}
		r.Done(nil)
	}
}

func (r *rig) fill() (fills []holder.Fill) {
	for f, ok := r.NextFill(0); ok; f, ok = r.NextFill(0) {
		r.stored[f.ID], fills = true, append(fills, f)
		r.Stored(f)
	}
	return fills
}

func (r *rig) offers() int { return r.Offer(1).Len() + r.Offer(2).Len() }

func (r *rig) ready(s *placement.Share) bool {
	report := r.Report(0)
	return report.Ready(s.Digest())
}

func TestPrepareSwitchCollect(t *testing.T) {
	r, old, next := newRig(t, 1e6), lanes(0, 1), lanes(1, 2)
	r.take(order(1, 1, old, nil, nil))
	r.fill()
	r.take(order(2, 1, old, next, nil))
	require.False(t, r.ready(next))

	fills := r.fill()
	require.Len(t, fills, 4)
	require.Equal(t, chunk.TrackID(2), fills[0].ID.Track, "the most valuable first")
	require.True(t, r.ready(next))
	require.False(t, r.Offers(fills[0].ID))

	require.NoError(t, r.Order(order(3, 2, next, nil, nil)))
	_, _ = r.Work()
	require.False(t, r.Offers(fills[0].ID), "not before the switch is durable")
	r.Done(errors.New("disk full"))
	require.Equal(t, uint64(1), r.Record().Number.Serial)
	r.work()
	require.True(t, r.Offers(fills[0].ID))
	require.Len(t, r.stored, 8)

	r.take(order(2, 1, old, next, nil))
	r.restart()
	require.Equal(t, uint64(2), r.Record().Number.Serial, "a late order changes nothing")
	require.Equal(t, 8, r.offers())
}

func TestALostCopyIsWithdrawnAndFilledAgain(t *testing.T) {
	r := newRig(t, 1e6)
	r.take(order(1, 1, lanes(0), lanes(0), nil))
	lost := r.fill()[1].ID
	r.Lost(lost)
	require.Equal(t, 3, r.offers())
	require.False(t, r.ready(lanes(0)))
	r.work()
	require.Equal(t, lost, r.fill()[0].ID)
	require.Equal(t, 4, r.offers())
}

func TestSwitchOnContact(t *testing.T) {
	r := newRig(t, 1e6)
	r.take(order(1, 1, lanes(0), lanes(1), nil))
	r.fill()
	named := func(serial uint64, s *placement.Share) (*placement.Record, placement.Proof) {
		tree := placement.New(table, []*placement.Share{s, lanes(3)}).Tree()
		return &placement.Record{Number: placement.Number{Serial: serial}, Root: tree.Root()}, tree.Proof(0)
	}
	require.False(t, r.Contact(named(2, lanes(2))), "a share that it doesn't have")
	require.True(t, r.Contact(&placement.Record{Number: placement.Number{Serial: 2}, Placement: placement.Digest{1}}, nil))
	require.True(t, r.Contact(named(3, lanes(1))))
	r.work()
	require.Len(t, r.stored, 4)

	r.take(order(2, 1, lanes(0), lanes(1), nil))
	require.Equal(t, uint64(3), r.Record().Number.Serial, "an origin node that lags can't take it back")
	require.Equal(t, 4, r.offers())
}

func TestCopiesFilledAheadGiveWay(t *testing.T) {
	r := newRig(t, 1300)
	r.take(order(1, 1, lanes(0), nil, lanes(1, 2, 3)))
	require.Len(t, r.fill(), 12)
	require.Equal(t, 4, r.offers())
	r.take(order(2, 1, lanes(0), lanes(0, 2, 3), lanes(1, 2, 3)))
	r.fill()
	require.True(t, r.ready(lanes(0, 2, 3)))
	require.LessOrEqual(t, len(r.stored), 13)
}

func TestTheOriginIsTheLastResort(t *testing.T) {
	r := newRig(t, 1e6)
	r.take(order(1, 0, nil, lanes(0, 1, 2, 3), nil))
	fromOrigin, now := 0, 0.0
	for ; !r.ready(lanes(0, 1, 2, 3)); now += 0.05 {
		if f, ok := r.NextFill(now); ok && f.From != duty.Origin {
			r.Failed(now, f)
		} else if ok {
			r.Stored(f)
			fromOrigin++
			require.True(t, now >= holder.PatienceSeconds || fromOrigin <= 2, "only the allowance comes without waiting")
		}
		require.Less(t, now, 3.0*holder.PatienceSeconds)
	}
}

func TestTheOriginStandsInAtOnceForFeedsThatAreNoHelp(t *testing.T) {
	r := newRig(t, 1e6)
	r.Helps = func(ap int32) bool { return ap == 8 }
	r.take(order(1, 0, nil, lanes(0), nil))
	for _, f := range r.fill() {
		require.Equal(t, int32(8), f.From)
	}
	r.Helps = func(int32) bool { return false }
	r.take(order(2, 0, nil, lanes(0, 1, 2, 3), nil))
	denied, _ := r.NextFill(0)
	for _, f := range append(r.fill(), denied) {
		require.Equal(t, duty.Origin, f.From)
	}
	r.Failed(0, denied)
	f, _ := r.NextFill(2)
	require.Equal(t, int32(7), f.From, "a thin uplink is better than none")
	r.Stored(f)
	require.True(t, r.ready(lanes(0, 1, 2, 3)))
}

func TestFillingAheadDoesNotKeepAPlacementWaiting(t *testing.T) {
	r, required := newRig(t, 1e6), lanes(0)
	r.take(order(1, 0, nil, required, lanes(0, 1, 2, 3)))
	for range 2 { // Both of its feeds lack the chunk.
		f, ok := r.NextFill(1)
		require.True(t, ok && required.Has(f.ID) && f.From != duty.Origin)
		r.Failed(1, f)
	}
	f, ok := r.NextFill(1)
	require.True(t, ok && required.Has(f.ID))
	require.Equal(t, duty.Origin, f.From)
}

func TestAStragglerSaysWhatItHasVerified(t *testing.T) {
	r, o := newRig(t, 1e6), order(1, 0, nil, lanes(0, 1), nil)
	r.take(o)
	f, _ := r.NextFill(0)
	r.Stored(f)
	require.Empty(t, r.Report(0).Verified)
	o.Ask = true
	r.take(o)
	verified, err := placement.DecodeShare(r.Report(0).Verified, table)
	require.NoError(t, err)
	require.Equal(t, []chunk.ID{f.ID}, slices.Collect(verified.Chunks()))
}

func TestANewerFormatIsRefused(t *testing.T) {
	_, err := holder.New(holder.Config{}, []byte{4, 0}, slices.Values([]chunk.ID{}))
	require.ErrorContains(t, err, "format 4")
}

func FuzzSavedState(f *testing.F) {
	h, err := holder.New(holder.Config{}, nil, slices.Values([]chunk.ID{}))
	require.NoError(f, err)
	give(f, h, order(1, 1, lanes(0), lanes(1), lanes(2)), table)
	work, _ := h.Work()
	f.Add(work.Save)
	f.Fuzz(func(t *testing.T, state []byte) {
		if h, err := holder.New(holder.Config{Capacity: 1e6}, state, slices.Values([]chunk.ID{})); err == nil {
			_, _ = h.NextFill(0)
			require.Zero(t, h.Offer(1).Len(), "an empty disk offers nothing")
		}
	})
}

func TestASilentPeerCostsOneTimeOut(t *testing.T) {
	r := newRig(t, 1e6)
	r.take(order(1, 0, nil, lanes(0), nil))
	f, _ := r.NextFill(100)
	r.Failed(110, f)
	f, _ = r.NextFill(110)
	require.Equal(t, duty.Origin, f.From)
}

// BenchmarkOrder measures an order's work on an access point with 60,000 copies, a tenth of them new.
func BenchmarkOrder(b *testing.B) {
	entries := make([]placement.Entry, 8000)
	for i := range entries {
		entries[i] = placement.Entry{Track: chunk.TrackID(i + 1), Bytes: 3e6, Spans: []placement.Span{{End: 1111, Level: uint8(1 + i%100)}}}
	}
	city, err := placement.NewTable([][]placement.Band{{{Lanes: 6000}}}, entries)
	require.NoError(b, err)
	share := func(first int32) *placement.Share {
		var cuts []placement.Cut
		for lane := first; lane < first+500; lane++ {
			cuts = append(cuts, placement.NewCut(lane, 93))
		}
		return placement.NewShare(city, cuts, nil)
	}
	h, err := holder.New(holder.Config{Capacity: 200e9}, nil, share(0).Chunks())
	require.NoError(b, err)
	o := order(0, 1, share(0), share(50), share(100))
	for b.Loop() {
		o.Seq.Count++
		give(b, h, o, city)
		_, _ = h.Work()
		h.Done(nil)
	}
}

func TestTheDiskSaysWhetherUnevenChunksFit(t *testing.T) {
	small := newRig(t, 700)
	small.take(order(1, 0, nil, lanes(0, 1), nil))
	require.Len(t, small.fill(), 8, "they may be smaller than their mean")

	large := newRig(t, 1300)
	large.take(order(1, 1, lanes(0), nil, lanes(1)))
	large.fill()
	large.take(order(2, 1, lanes(0), lanes(0, 2), lanes(1)))
	f, _ := large.NextFill(0)
	large.Failed(0, f)
	large.Cramped(f)
	large.work()
	require.Len(t, large.stored, 7, "a copy that was filled ahead gave way")
}
