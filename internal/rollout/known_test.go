package rollout_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// A node names each host whose handshake loses its place within 3 s, since that may be an access point on a poor link.
func TestKnownIssueStrangersWhoDisplaceHandshakesPutRepairOff(t *testing.T) {
	const aps, began, diesAt = 10, 100, 20
	s, report := prepared(t, aps)
	report.PendingMissing = 1
	l, d := newLeader(s), rollout.NewDesk(1, nil)
	strangers := clients(2)
	second := 0
	for ; l.Member(0).Health != rollout.Down; second++ {
		if second > 600 {
			t.Fatal("the loss is never known")
		}
		now := float64(began + second)
		for ap := range int32(aps) {
			if ap > 0 || second < diesAt {
				d.Report(now, ap, report)
				d.CallsFrom(ap, fmt.Sprint("site", ap))
			}
		}
		d.TurnedAway(now, strangers(second))
		exchange(now, d, l)
		l.Step(now)
	}
	known.Bug(t, second-diesAt <= 10, "a dead site was declared down after %d s, and should be within 10", second-diesAt)
}

// No disk has the placement's chunk, and any that fails may have held another's only known copy.
func TestKnownIssueAFailureInEverySearchPutsARestoreOff(t *testing.T) {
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
	known.Bug(t, l.Snapshot().Active != nil, "nothing is active after %d searches", rounds)
}
