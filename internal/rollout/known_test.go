package rollout_test

import (
	"fmt"
	"testing"

	"velmora.example/roadside.git/internal/base/known"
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

// A round waits for two thirds of its bytes, however few and busy the sites are that have to fetch those.
func TestKnownIssueABulkRoundWaitsHoursForABusySite(t *testing.T) {
	const aps, began, hours, gigabyte = 10, 100, 2, 1 << 30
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
	known.Bug(t, ended, "what the other sites have filled is still not offered after %d hours", hours)
}
