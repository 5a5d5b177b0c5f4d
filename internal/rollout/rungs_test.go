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

func TestRungsWaitForEveryAccessPointToReadThem(t *testing.T) {
	const aps, older, disk = 10, 4, 1e6
	ladder := func(title chunk.TrackID) []plan.Track {
		return []plan.Track{
			{Track: chunk.Track{ID: title, Count: 10, Bytes: 100, Seconds: 4}, Title: uint64(title)},
			{Track: chunk.Track{ID: title + 1, Count: 10, Bytes: 50, Seconds: 4}, Title: uint64(title), Full: title},
		}
	}
	for name, c := range map[string]struct {
		oneIsOlder, itIsRetired, placedAlready, wantRungs bool
	}{
		"all are upgraded":          {wantRungs: true},
		"one is not":                {oneIsOlder: true},
		"a retired one is not":      {oneIsOlder: true, itIsRetired: true, wantRungs: true},
		"an old one joins too late": {oneIsOlder: true, placedAlready: true, wantRungs: true},
	} {
		in := &plan.Input{APs: slices.Repeat([]plan.AP{{Disk: disk}}, aps), Tracks: ladder(1), SharedLanes: !c.placedAlready}
		first, err := plan.First(in)
		require.NoError(t, err)
		in.Tracks, in.SharedLanes = append(in.Tracks, ladder(3)...), false
		s := &rollout.Snapshot{State: &rollout.State{Active: &rollout.Entry{}}, Active: rollout.NewLayout(first, placement.Digest{1})}
		l, d := rollout.NewLeader(rollout.Config{Sign: func(m []byte) []byte { return m }}, 100, s), rollout.NewDesk(1, nil)
		var retired []int32
		if c.itIsRetired {
			retired = []int32{older}
		}
		l.SetFleet(aps, retired)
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
				r := duty.Report{Active: first.Shares[ap].Digest(), Capacity: disk, Idle: disk, TableVersion: placement.TableVersion}
				if ap == older && c.oneIsOlder {
					r.TableVersion = 0
				}
				d.Report(now, ap, r)
			}
			exchange(now, d, l)
			job = l.Step(now).Job
		}
		_, err = job.Run(func() (*plan.Input, error) { return in, nil }, oneBlob{})
		require.NoError(t, err)
		require.NoError(t, l.Finished(now, job))
		require.Equal(t, c.wantRungs, l.Step(now).Commit.Pending.Table.HasRungs(), name)
	}
}
