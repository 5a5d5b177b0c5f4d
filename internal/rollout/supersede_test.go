package rollout_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/rollout"
)

func TestALastCopyStaysWhenItsNewHolderIsLetOff(t *testing.T) {
	const aps, oldHolder, newHolder = 20, 3, 4
	for _, newHolderIs := range []string{"stuck", "down"} {
		// The pending placement moves the only copy of a chunk.
		s, _ := prepared(t, aps)
		only, table := s.Pending.Shares[0], s.Pending.Table
		heldBy := func(ap int) *rollout.Layout {
			shares := slices.Repeat([]*placement.Share{table.Empty()}, aps)
			shares[ap] = only
			return rollout.NewLayout(placement.New(table, shares), placement.Digest{byte(ap)})
		}
		s.Active, s.Pending = heldBy(oldHolder), heldBy(newHolder)
		s.State.Active = &rollout.Entry{}
		l, d := newLeader(s), newDesk(s)

		var job *rollout.Job
		now := 100.0
		for ; job == nil; now++ {
			require.Less(t, now, 200.0)
			for ap := range int32(aps) {
				r := holder.Report{Seq: s.State.Seq, Pending: s.Pending.Shares[ap].Digest(), Capacity: 100, ShareVersion: placement.ShareVersion}
				if ap == newHolder {
					r.PendingMissing, r.Verified = 1, table.Empty().Encode()
				}
				if ap != newHolder || newHolderIs != "down" {
					d.Report(now, ap, r)
				}
			}
			exchange(now, d, l)
			job = l.Step(now).Job
		}
		require.True(t, job.Superseding())
		_, err := job.Run(nil, oneBlob{})
		require.NoError(t, err)
		require.NoError(t, l.Finished(now, job))
		holders := l.Step(now).Commit.Pending.Index().Holders(chunk.ID{Track: 1}, nil)
		require.Equal(t, []int32{oldHolder}, holders, newHolderIs)
	}
}
