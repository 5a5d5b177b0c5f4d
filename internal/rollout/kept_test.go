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

func TestAChangeOfTitlesKeepsTheCutOffsAndTheHourOfTheScheduledPlan(t *testing.T) {
	const aps, disk, plannedAt = 10, 3e6, 50.0
	in := &plan.Input{APs: slices.Repeat([]plan.AP{{Disk: disk}}, aps)}
	for id := range chunk.TrackID(1001) {
		in.Tracks = append(in.Tracks, plan.Track{Track: chunk.Track{ID: id + 1, Count: 100, Bytes: 100, Seconds: 4}, Title: uint64(id), Forecast: float64(2000 - id)})
	}
	before := *in
	before.Tracks = in.Tracks[:1000]
	first, err := plan.First(&before)
	require.NoError(t, err)
	input := func() (*plan.Input, error) { return in, nil }

	for name, c := range map[string]struct {
		replanSeconds                       float64
		commanded, held, sameTitles, isKept bool
		newSites                            int
	}{
		"a publish":                          {isKept: true},
		"the end of a hold":                  {commanded: true, held: true, isKept: true},
		"an operator's re-plan":              {commanded: true},
		"a publish when a plan is due":       {replanSeconds: 10, isKept: true},
		"the plan that stays due after that": {replanSeconds: 10, sameTitles: true},
		"a publish beside one new site":      {newSites: 1, isKept: true},
	} {
		t.Run(name, func(t *testing.T) {
			active := &rollout.Entry{Basis: rollout.Basis{At: plannedAt, APs: aps - c.newSites}}
			s := &rollout.Snapshot{State: &rollout.State{Active: active}, Active: rollout.NewLayout(first, placement.Digest{1})}
			l := rollout.NewLeader(rollout.Config{Sign: func(m []byte) []byte { return m }, ReplanSeconds: c.replanSeconds}, 100, s)
			l.SetFleet(aps, nil)
			if !c.sameTitles {
				l.SetCatalogue(100, 1, c.held)
			}
			d := rollout.NewDesk(1, nil)

			var job *rollout.Job
			now := 100.0
			for ; job == nil || job.Reason().Repair(); now++ {
				require.Less(t, now, 300.0)
				if job != nil {
					_, err := job.Run(input, oneBlob{})
					require.NoError(t, err)
					require.NoError(t, l.Finished(now, job))
				}
				for ap := range int32(aps) {
					d.Report(now, ap, duty.Report{Active: first.Shares[ap].Digest(), Capacity: disk, Idle: disk})
				}
				exchange(now, d, l)
				job = l.Step(now).Job
				if c.commanded && (job == nil || !job.Reason().Repair()) {
					job, err = l.Command(now, rollout.Command{})
					require.NoError(t, err)
				}
			}
			preview, err := job.Run(input, oneBlob{})
			require.NoError(t, err)
			require.NoError(t, l.Finished(now, job))
			basis := l.Step(now).Commit.State.Pending.Basis
			require.Equal(t, c.isKept, basis.At == plannedAt)
			require.Equal(t, aps-c.newSites, basis.APs, "a new site is still owed its plan")
			require.Equal(t, c.commanded || !c.isKept, preview.MissAfter > 0, "only what nobody reads goes unjudged")
		})
	}
}
