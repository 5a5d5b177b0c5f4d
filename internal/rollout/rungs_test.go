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

func TestAPlanHasRungsWhetherOrNotTheActiveOneHas(t *testing.T) {
	const aps, disk = 10, 1e6
	ladder := func(title chunk.TrackID) []plan.Track {
		return []plan.Track{
			{Track: chunk.Track{ID: title, Count: 10, Bytes: 100, Seconds: 4}, Title: uint64(title)},
			{Track: chunk.Track{ID: title + 1, Count: 10, Bytes: 50, Seconds: 4}, Title: uint64(title), Full: title},
		}
	}
	for name, sharedLanes := range map[string]bool{"without rungs": true, "with rungs": false} {
		in := &plan.Input{APs: slices.Repeat([]plan.AP{{Disk: disk}}, aps), Tracks: ladder(1), SharedLanes: sharedLanes}
		first, err := plan.First(in)
		require.NoError(t, err)
		in.Tracks, in.SharedLanes = append(in.Tracks, ladder(3)...), false
		s := &rollout.Snapshot{State: &rollout.State{Active: &rollout.Entry{}}, Active: rollout.NewLayout(first, placement.Digest{1})}
		l, d := rollout.NewLeader(rollout.Config{Sign: func(m []byte) []byte { return m }}, 100, s), rollout.NewDesk(1, nil)
		l.SetFleet(aps, nil)
		l.SetCatalogue(100, 1, false)

		var job *rollout.Job
		now := 100.0
		for ; job == nil || job.Reason().Repair(); now++ {
			require.Less(t, now, 300.0, name)
			if job != nil {
				_, err = job.Run(func() (*plan.Input, error) { return in, nil }, oneBlob{})
				require.NoError(t, err)
				require.NoError(t, l.Finished(now, job))
			}
			for ap := range int32(aps) {
				r := duty.Report{Active: first.Shares[ap].Digest(), Capacity: disk, Idle: disk}
				d.Report(now, ap, r)
			}
			exchange(now, d, l)
			job = l.Step(now).Job
		}
		_, err = job.Run(func() (*plan.Input, error) { return in, nil }, oneBlob{})
		require.NoError(t, err)
		require.NoError(t, l.Finished(now, job))
		require.True(t, l.Step(now).Commit.Pending.Table.HasRungs(), name)
	}
}
