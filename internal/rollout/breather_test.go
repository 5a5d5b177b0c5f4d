package rollout_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

func TestAFleetSettlesBetweenPlansThatOutlastTheirInterval(t *testing.T) {
	const aps, disk, replanSeconds, planSeconds = 10, 3e6, 2, 3
	in := &plan.Input{APs: slices.Repeat([]plan.AP{{Disk: disk}}, aps)}
	in.Tracks = []plan.Track{{Track: chunk.Track{ID: 1, Count: 100, Bytes: 100, Seconds: 4}, Forecast: 1}}
	first, err := plan.First(in)
	require.NoError(t, err)
	active := &rollout.Entry{Basis: rollout.Basis{APs: aps}}
	s := &rollout.Snapshot{State: &rollout.State{Active: active}, Active: rollout.NewLayout(first, placement.Digest{1})}
	l := rollout.NewLeader(rollout.Config{Sign: func(m []byte) []byte { return m }, ReplanSeconds: replanSeconds}, 100, s)
	l.SetFleet(aps, nil)
	d := rollout.NewDesk(1, nil)

	var job *rollout.Job
	var endsAt float64
	plans, settledAfter := 0, map[int]bool{}
	for now := 100.0; plans < 4; now += 0.5 {
		require.Less(t, now, 300.0)
		for ap := range int32(aps) {
			d.Report(now, ap, duty.Report{Active: first.Shares[ap].Digest(), Capacity: disk, Idle: disk})
		}
		exchange(now, d, l)
		step := l.Step(now)
		if step.Commit != nil {
			l.Committed(now)
		}
		if step.Job != nil {
			job, endsAt = step.Job, now+planSeconds
		}
		if job != nil && (job.Reason().Repair() || now >= endsAt) {
			_, err := job.Run(func() (*plan.Input, error) { return in, nil }, oneBlob{})
			require.NoError(t, err)
			require.NoError(t, l.Finished(now, job))
			if !job.Reason().Repair() {
				plans++
			}
			job = nil
		}
		settledAfter[plans] = settledAfter[plans] || l.Status(now).Settled
	}
	require.True(t, settledAfter[2] && settledAfter[3], settledAfter)
}
