package rollout_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/rollout"
)

// obey has a holder take an order and do its work on the disk. It fills nothing.
func obey(t *testing.T, h *holder.Holder, order *duty.Order, table *placement.Table) {
	var lists []*placement.List
	for _, share := range h.Lacks(order) {
		list, err := table.List(share)
		require.NoError(t, err)
		lists = append(lists, list)
	}
	require.NoError(t, h.Order(order, lists...))
	for _, more := h.Work(); more; _, more = h.Work() {
		h.Done(nil)
	}
}

func TestARestoreKeepsEveryLastCopy(t *testing.T) {
	const chunks = duty.FullAnswerBytes + 60_000 // more than a search's placement and one answer hold together
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{{Track: 1, Bytes: 1, Spans: []placement.Span{{End: chunks, Level: 1}}}})
	require.NoError(t, err)
	all := placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1)}, nil)

	// The backup has them all at the first site. A later plan has moved them to the second.
	restored, later := []*placement.Share{all, table.Empty()}, []*placement.Share{table.Empty(), all}
	var sites []*holder.Holder
	for _, share := range later {
		h, err := holder.New(holder.Config{Capacity: chunks}, nil, share.Chunks())
		require.NoError(t, err)
		order := duty.Order{Seq: duty.Seq{Count: 1}, Record: placement.Record{Number: placement.Number{Serial: 9}}}
		order.Active = duty.Part{Digest: share.Digest(), Share: share.Encode(), Feeds: make([]duty.Feeds, len(share.Reach()))}
		obey(t, h, &order, table)
		sites = append(sites, h)
	}
	s, _ := prepared(t, len(sites))
	s.Pending, s.State.Last = rollout.NewLayout(placement.New(table, restored), placement.Digest{}), placement.Number{Era: 1}
	l, d := newLeader(s), newDesk(s)
	l.SetCatalogue(100, 0, true)
	for now := 100.0; sites[1].Record().Number.Era == 0; now++ {
		require.Less(t, now, 300.0)
		for ap, h := range sites {
			d.Report(now, int32(ap), h.Report(0))
			if order, due := d.Order(int32(ap)); due {
				obey(t, h, &order, table)
			}
		}
		exchange(now, d, l)
		step := l.Step(now)
		if step.Commit != nil {
			l.Committed(now)
			d.Set(step.Commit)
		}
		if step.Job != nil && step.Job.Superseding() {
			finish(t, now, l, step.Job)
		}
	}
	require.Equal(t, chunks, sites[1].Offer(1).Len())
	require.False(t, slices.Contains(l.Snapshot().Active.Unconfirmed, true))
}

// No disk has the placement's chunk, and any that fails may have held another's only known copy.
func TestAFailureInEverySearchDoesNotPutARestoreOff(t *testing.T) {
	const aps, rounds = 60, 10
	s, report := prepared(t, aps)
	l, d := newLeader(s), newDesk(s)
	report.Serving, report.Verified = placement.Number{Serial: 9}, s.Pending.Table.Empty().Encode()
	dead := int32(1)
	for now := 100.0; dead <= rounds && l.Snapshot().Active == nil; now++ {
		require.Less(t, now, 2000.0)
		for ap := dead; ap < aps; ap++ {
			share := l.Snapshot().Pending.Share(ap)
			report.Seq, report.Pending, report.PendingMissing = l.Snapshot().State.Seq, share.Digest(), share.Bytes()
			d.Report(now, ap, report)
		}
		exchange(now, d, l)
		step := l.Step(now)
		if step.Commit != nil {
			l.Committed(now)
		}
		if step.Job != nil {
			finish(t, now, l, step.Job)
			dead++
		}
	}
	require.NotNil(t, l.Snapshot().Active, "nothing is active after %d searches", rounds)
}
