package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

const idleRate = 1e6

// popularRelease gives the test city's release with much-watched new titles, and its fleet at night.
func popularRelease() (*plan.Input, plan.Fleet) {
	c := testCity()
	in := c.input(true)
	for i := range in.Tracks {
		if in.Tracks[i].New {
			in.Tracks[i].Forecast *= 3
		}
	}
	return in, plan.Fleet{Active: c.first, Idle: slices.Repeat([]int64{idleRate}, len(in.APs))}
}

// secondsFor gives the time in which a fleet's whole backhaul fills so many bytes.
func secondsFor(fleet plan.Fleet, bytes int64) float64 {
	return float64(bytes) / idleRate / float64(len(fleet.Idle))
}

func endOf(t *testing.T, in *plan.Input, fleet plan.Fleet, change plan.Change) *placement.Placement {
	links := chainOf(t, in, fleet, change)
	return links[len(links)-1]
}

func TestADeadlineDefersTheLeastUsefulBytesAndTheRestBringsThem(t *testing.T) {
	in, fleet := popularRelease()
	whole, err := plan.Replan(in, fleet, plan.Change{})
	require.NoError(t, err)
	require.Zero(t, whole.Deferred)

	change := plan.Change{Seconds: secondsFor(fleet, whole.Bytes) * 0.6}
	hurried, err := plan.Replan(in, fleet, change)
	require.NoError(t, err)
	require.InDelta(t, 0.85, secondsFor(fleet, hurried.Bytes)/change.Seconds, 0.1)
	require.Positive(t, hurried.Deferred)
	gain := func(r *plan.Result) float64 { return r.MissBefore - r.MissAfter }
	require.Greater(t, gain(hurried), 0.7*gain(whole), "with half of the bytes")

	fleet.Active = hurried.Placement
	fleet.Active = endOf(t, in, fleet, plan.Change{})
	fleet.Active = endOf(t, in, fleet, plan.Change{Rest: true})
	require.InDelta(t, whole.MissAfter, missShare(t, in, fleet.Active), 0.01)
	require.Less(t, missShare(t, in, fleet.Active), hurried.MissAfter-0.005)
}

func TestAChainThatRunsLateBringsLessAndEndsWhole(t *testing.T) {
	in, fleet := popularRelease()
	opening, err := plan.Replan(in, fleet, plan.Change{})
	require.NoError(t, err)
	fleet.Active = opening.Placement
	onTime, err := plan.Replan(in, fleet, plan.Change{Seconds: 1.2 * secondsFor(fleet, opening.Bytes)})
	require.NoError(t, err)
	require.Zero(t, onTime.Deferred)

	ahead := fleet
	ahead.Lacking = map[int]int64{}
	for ap, bytes := range onTime.Remaining {
		ahead.Lacking[ap] = bytes / 3
	}
	filledAhead, err := plan.Replan(in, ahead, plan.Change{Seconds: secondsFor(fleet, onTime.Bytes) / 2})
	require.NoError(t, err)
	require.Zero(t, filledAhead.Deferred)

	late, err := plan.Replan(in, fleet, plan.Change{Seconds: secondsFor(fleet, onTime.Bytes) / 2})
	require.NoError(t, err)
	requireFits(t, in, append(testCity().input(false).Tracks, in.Tracks...), fleet, late)
	require.InDelta(t, 0.47, float64(late.Bytes)/float64(onTime.Bytes), 0.07)
	require.Equal(t, onTime.Bytes-late.Bytes, late.Deferred)

	fleet.Active = late.Placement
	end := endOf(t, in, fleet, plan.Change{})
	require.Zero(t, plan.Short(end, nil))
	for _, track := range in.Tracks {
		require.Equal(t, track.Count, end.Table.Entry(track.ID).Count())
	}
}

// Last night's new titles are watched less today. Dropping their copies at once left room that a hurried plan
// filled with old titles, and no time for the new ones.
func TestADeadlineKeepsTheCopiesOfTitlesThatHaveFaded(t *testing.T) {
	before := testCity().input(false)
	for i := range before.Tracks {
		before.Tracks[i].Views = 0
		if i%4 == 3 {
			before.Tracks[i].Forecast *= 4
		}
	}
	in, fleet := popularRelease()
	for i := range in.Tracks {
		in.Tracks[i].Views = 0
	}
	var err error
	fleet.Active, err = plan.First(before)
	require.NoError(t, err)
	whole, err := plan.Replan(in, fleet, plan.Change{})
	require.NoError(t, err)

	change := plan.Change{Seconds: secondsFor(fleet, whole.Bytes) * 0.5}
	hurried, err := plan.Replan(in, fleet, change)
	require.NoError(t, err)
	require.Less(t, secondsFor(fleet, hurried.Bytes), change.Seconds)
	require.Less(t, hurried.MissAfter, hurried.MissBefore-0.03)
}
