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

// The leader gets the same summaries from a sound site that is looking for another node.
func TestKnownIssueALossAsItsOriginNodeFailsIsBelievedLate(t *testing.T) {
	const aps, diesAt = 10, 150
	s, report := prepared(t, aps)
	report.PendingMissing = 1
	l, sound, failing := newLeader(s), rollout.NewDesk(1, nil), rollout.NewDesk(2, nil)
	now := 100.0
	for ; l.Member(0).Health != rollout.Down; now++ {
		if now > diesAt+45 {
			t.Fatal("the loss is known later than the promises allow")
		}
		for ap := int32(1); ap < aps; ap++ {
			sound.Report(now, ap, report)
		}
		exchange(now, sound, l)
		if now <= diesAt {
			failing.Report(now, 0, report)
			exchange(now, failing, l)
		}
		l.Step(now)
	}
	known.Bug(t, now-diesAt <= 10, "a dead site was declared down after %.0f s, and should be within 10", now-diesAt)
}
