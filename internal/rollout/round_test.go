package rollout_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

func TestABulkRoundEndsThoughABusySiteHasMostOfItsBytes(t *testing.T) {
	const aps, began, hours, gigabyte = 10, 100, 1, 1 << 30
	s, ready := prepared(t, aps)
	s.Active, s.State.Active = s.Pending, &rollout.Entry{Basis: rollout.Basis{APs: aps}}
	s.State.Pending.Reason, s.State.Pending.Bytes = rollout.ReasonBulk, 100*gigabyte
	l, d := newLeader(s), newDesk(s)
	ready.Capacity = 200 * gigabyte
	busy, ended := ready, false
	busy.PendingMissing = 50 * gigabyte
	for now := float64(began); now < began+hours*3600 && !ended; now++ {
		busy.Filled += 1 << 20
		busy.PendingMissing -= 1 << 20
		d.Report(now, 0, busy)
		for ap := int32(1); ap < aps; ap++ {
			d.Report(now, ap, ready)
		}
		exchange(now, d, l)
		ended = l.Step(now).Job != nil
	}
	require.True(t, ended, "what the other sites have filled is still not offered")
}
