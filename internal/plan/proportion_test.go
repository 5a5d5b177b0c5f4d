package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

// withOtherTastes gives each title the forecast and the views of another.
func withOtherTastes(in *plan.Input) *plan.Input {
	before := in.Tracks
	in.Tracks = slices.Clone(before)
	for i := range in.Tracks {
		other := before[(i+100*rungs)%len(before)]
		in.Tracks[i].Forecast, in.Tracks[i].Views = other.Forecast, other.Views
	}
	return in
}

// bytesByTitle gives the size of all copies of each title.
func bytesByTitle(p *placement.Placement) map[uint64]int64 {
	bytes, index := map[uint64]int64{}, p.Index()
	for _, e := range p.Table.Entries() {
		p.Table.Walk(&e, func(_, lane int32, level placement.Level) {
			bytes[e.Title] += e.Bytes * int64(len(index.Holding(lane, level)))
		})
	}
	return bytes
}

func TestAFewTitlesFetchOnlyTheirOwnCopiesHoweverDemandHasMoved(t *testing.T) {
	c := largeCatalogue()
	placed := bytesByTitle(c.first)
	ladders := slices.Collect(slices.Chunk(c.input(false).Tracks, rungs))
	slices.SortFunc(ladders, func(a, b []plan.Track) int { return int(placed[b[0].Title] - placed[a[0].Title]) })
	for name, change := range map[string]struct{ goes, comes []plan.Track }{
		"the least watched goes": {goes: ladders[len(ladders)-1]},
		"the most watched go":    {goes: slices.Concat(ladders[:3]...)},
		"one comes":              {comes: newLadders(c)[50]},
		"hits come":              {comes: slices.Concat(newLadders(c)[:3]...)},
	} {
		t.Run(name, func(t *testing.T) {
			in, fleet := withOtherTastes(c.input(false)), nightFleet(c.first)
			in.Tracks = slices.DeleteFunc(append(in.Tracks, change.comes...), func(track plan.Track) bool {
				return slices.ContainsFunc(change.goes, func(gone plan.Track) bool { return gone.ID == track.ID })
			})
			r, err := plan.Replan(in, fleet, plan.Change{TitlesOnly: true, StepSeconds: 60, Seconds: 3600})
			require.NoError(t, err)
			require.False(t, r.More)
			requireFits(t, in, allTracks(c), fleet, r)
			var ofArrivals int64
			for title, bytes := range bytesByTitle(r.Placement) {
				if _, stays := placed[title]; !stays {
					ofArrivals += bytes
				}
			}
			require.LessOrEqual(t, r.Bytes, ofArrivals)
			require.Equal(t, change.comes != nil, r.Bytes > 0)
		})
	}
}

func TestAWithdrawalInAPowerCutMovesNothingAndNorDoesTheCutsEnd(t *testing.T) {
	c := largeCatalogue()
	in, fleet := c.input(false), nightFleet(c.first)
	in.Tracks = in.Tracks[rungs:]
	copy(fleet.Down, slices.Repeat([]bool{true}, 6))
	r, err := plan.Replan(in, fleet, plan.Change{TitlesOnly: true})
	require.NoError(t, err)
	require.True(t, r.KeptCutOffs)
	require.False(t, r.More)
	require.Zero(t, r.Bytes)

	fleet = nightFleet(r.Placement)
	require.Zero(t, repaired(t, in, &fleet, plan.Bulk).Bytes)
	require.Zero(t, plan.Short(fleet.Active, nil))
}
