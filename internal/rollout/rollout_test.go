package rollout_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// Whole rollouts and repairs are tested in package faultsim.

// prepared gives a state in which each access point is asked for the same share, from sequence 5 on.
func prepared(tb testing.TB, aps int) (*rollout.Snapshot, duty.Report) {
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{{Track: 1, Bytes: 1, Spans: []placement.Span{{End: 1, Level: 1}}}})
	require.NoError(tb, err)
	share := placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1)}, nil)
	p := placement.New(table, slices.Repeat([]*placement.Share{share}, aps))
	state := &rollout.State{Seq: duty.Seq{Count: 5}, Pending: &rollout.Entry{From: duty.Seq{Count: 5}}}
	return &rollout.Snapshot{State: state, Pending: rollout.NewLayout(p, placement.Digest{})}, duty.Report{Seq: state.Seq, Pending: share.Digest()}
}

func newLeader(s *rollout.Snapshot) *rollout.Leader {
	l := rollout.NewLeader(rollout.Config{Sign: func(m []byte) []byte { return m }}, 100, s)
	l.SetFleet(len(s.Pending.Shares), nil)
	return l
}

func newDesk(s *rollout.Snapshot) *rollout.Desk {
	d := rollout.NewDesk(1, nil)
	d.Set(s)
	return d
}

func exchange(now float64, d *rollout.Desk, l *rollout.Leader) int {
	s := d.Summary(now)
	d.Ack(l.Summary(now, &s))
	return len(s.Changes)
}

func TestOnlyFreshReadinessOfEveryoneActivates(t *testing.T) {
	s, ready := prepared(t, 200)
	l, d := newLeader(s), rollout.NewDesk(1, nil)
	for ap := range int32(199) {
		d.Report(100, ap, ready)
	}
	// It had this share ready for an earlier placement, and may have been told to collect it since.
	stale, short, other := ready, ready, ready
	stale.Seq.Count, short.PendingMissing, other.Pending = 4, 1, placement.Digest{1}
	for _, report := range []duty.Report{stale, short, other} {
		d.Report(100, 199, report)
		exchange(100, d, l)
		require.Zero(t, l.Step(100))
	}
	d.Report(100, 199, ready)
	exchange(100, d, l)
	commit := l.Step(100).Commit
	require.Same(t, s.Pending, commit.Active)
	require.NotEmpty(t, commit.State.Active.Record.Signature)
}

func TestAFleetThatQueuesForItsTablesIsNotSuperseded(t *testing.T) {
	const aps, perSecond = 1000, 8
	s, ready := prepared(t, aps)
	l, d := newLeader(s), rollout.NewDesk(1, nil)
	for second := range aps/perSecond + 1 {
		now := 100 + float64(second)
		for ap := range aps {
			if ap < second*perSecond {
				d.Report(now, int32(ap), ready)
			} else {
				d.Report(now, int32(ap), duty.Report{})
			}
		}
		exchange(now, d, l)
		if step := l.Step(now); second < aps/perSecond {
			require.Zero(t, step, "after %d s", second)
		} else {
			require.Same(t, s.Pending, step.Commit.Active)
		}
	}
}

func TestADeskForwardsOnlyChanges(t *testing.T) {
	s, report := prepared(t, 100)
	l, d := newLeader(s), rollout.NewDesk(1, nil)
	forwarded := 0
	for second := range 30 {
		for ap := range int32(100) {
			report.PendingMissing = int64(1000 - second*int(ap/90)) // ten of them make progress
			d.Report(100+float64(second), ap, report)
		}
		forwarded += exchange(100+float64(second), d, l)
	}
	require.Equal(t, 100+2*10, forwarded)

	successor := newLeader(s)
	require.Zero(t, exchange(130, d, successor))
	require.Equal(t, 100, exchange(130, d, successor), "a new leader gets it all")
}

func TestEveryFeedLeadsToTheOrigin(t *testing.T) {
	s, _ := prepared(t, 1000)
	for ap := range int32(1000) {
		feeds := s.Pending.Feeds(ap, s.Pending.Share(ap), 0)
		require.Equal(t, ap == 0, len(feeds.Peers()) == 0)
		for _, peer := range feeds.Peers() {
			require.Less(t, peer, ap, "no two access points wait for each other")
		}
	}
}

func FuzzDecodeState(f *testing.F) {
	s, _ := prepared(f, 1)
	f.Add(s.State.Encode())
	f.Add([]byte{2, 0xa0})
	f.Fuzz(func(t *testing.T, b []byte) {
		if state, err := rollout.DecodeState(b); err == nil {
			require.True(t, len(b) == 0 || b[0] == 1, "a newer format is refused")
			again, err := rollout.DecodeState(state.Encode())
			require.NoError(t, err)
			require.Equal(t, state.Blobs(), again.Blobs())
		}
	})
}

// BenchmarkStep measures a desk's summary and the leader's step, while one access point is filling.
func BenchmarkStep(b *testing.B) {
	for _, aps := range []int{12_000, 48_000} {
		b.Run(fmt.Sprint(aps), func(b *testing.B) {
			s, report := prepared(b, aps)
			l, d := newLeader(s), rollout.NewDesk(1, nil)
			for ap := range aps {
				report.PendingMissing = int64(ap / (aps - 1))
				d.Report(100, int32(ap), report)
			}
			for b.Loop() {
				exchange(100, d, l)
				l.Step(100)
			}
		})
	}
}

func TestASiteThatDiesOnceItIsReadyIsNotCountedOn(t *testing.T) {
	const aps, dead, slow = 20, 3, 4
	const diesAt, filledAt = 140, 155 // A new leader calls nobody down for 35 s.
	s, ready := prepared(t, aps)
	s.State.Pending.Since, s.State.Pending.Seconds = 100, 100
	l, d := newLeader(s), newDesk(s)
	var step rollout.Step
	for now := 100.0; step.Job == nil; now++ {
		require.Less(t, now, 200.0)
		for ap := range int32(aps) {
			r := ready
			if ap == slow {
				r.PendingMissing = max(int64(filledAt-now), 0)
			}
			if ap != dead || now < diesAt {
				d.Report(now, ap, r)
			}
		}
		exchange(now, d, l)
		step = l.Step(now)
		require.Nil(t, step.Commit, "activated after %v s", now-100)
	}
	require.True(t, step.Job.Superseding())
}
