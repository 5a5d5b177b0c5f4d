package rollout_test

import (
	"fmt"
	"testing"

	"velmora.example/roadside.git/internal/rollout"
)

// serving gives a leader whose fleet is up and serves the active placement, and the desk's first summary.
func serving(b *testing.B, aps int) (*rollout.Leader, rollout.Summary) {
	s, report := prepared(b, aps)
	l, d := newLeader(s), newDesk(s)
	report.Capacity = 1e9
	for ap := range int32(aps) {
		d.Report(100, ap, report)
	}
	first := d.Summary(100)
	l.SetCatalogue(100, 0, true)
	l.Summary(100, &first)
	l.Step(100)
	l.Committed(100)
	return l, first
}

// BenchmarkLeader times what is done under the leader's lock. Each Step follows the news of ten access points.
func BenchmarkLeader(b *testing.B) {
	for _, aps := range []int{12_000, 48_000, 120_000} {
		b.Run(fmt.Sprint("step/", aps), func(b *testing.B) {
			l, news := serving(b, aps)
			news.Changes, news.Hosts = news.Changes[:10], nil
			for now := 100.0; b.Loop(); now += 0.1 {
				news.From, news.To = news.To, news.To+1
				l.Summary(now, &news)
				l.Step(now)
			}
		})
		b.Run(fmt.Sprint("filling/", aps), func(b *testing.B) {
			s, report := prepared(b, aps)
			l, d := newLeader(s), newDesk(s)
			report.PendingMissing = 1e9
			for ap := range int32(aps) {
				d.Report(100, ap, report)
			}
			news := d.Summary(100)
			for step := 0; b.Loop(); step++ {
				now := 100 + float64(step%20)/10 // Nobody gets stuck in so short a time.
				l.Summary(now, &news)
				l.Step(now)
			}
		})
		b.Run(fmt.Sprint("copy/", aps), func(b *testing.B) {
			l, _ := serving(b, aps)
			for b.Loop() {
				l.Copy()
			}
		})
	}
}
