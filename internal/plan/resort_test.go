package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

// withResorts gives every title a last resort.
func withResorts(in *plan.Input) *plan.Input {
	for _, t := range in.Tracks {
		if t.Full == 0 {
			t.Full, t.ID, t.Bytes, t.LastResort = t.ID, t.ID+versionStep/2, t.Bytes/32, true
			in.Tracks = append(in.Tracks, t)
		}
	}
	return in
}

func TestLastResortsTakeLittleRoomInTheLanesOfTheSmallestRung(t *testing.T) {
	for _, c := range []city{ladderCity(), testCity()} {
		in := withResorts(c.input(false))
		p, err := plan.First(in)
		require.NoError(t, err)
		require.Equal(t, c.first.Table.HasRungs(), p.Table.HasRungs())
		bands := p.Table.Layers()[0]
		var all, resorts int64
		for _, share := range p.Shares {
			for id := range share.Minus(p.Table.Empty()) {
				e := p.Table.Entry(id.Track)
				if all += e.Bytes; id.Track > versionStep/2 {
					resorts += e.Bytes
					require.Equal(t, bands[len(bands)-1].Rung, e.Spans[0].Rung)
				}
			}
		}
		require.Positive(t, resorts)
		require.Less(t, resorts, all/40)
		require.InDelta(t, missShare(t, c.input(false), c.first), missShare(t, in, p), 0.02)
	}
}

func TestALastResortThatIsAddedMovesNoOtherCopy(t *testing.T) {
	for _, c := range []city{ladderCity(), testCity()} {
		before, in := c.input(false), withResorts(c.input(false))
		republish(in)
		edited := in.Successors
		in.Successors = func(table *placement.Table) []plan.Successor {
			successors := edited(table)
			for i := range successors {
				successors[i].Changed = nil
			}
			return successors
		}
		for i := range in.Tracks {
			if in.Tracks[i].Full != 0 {
				in.Tracks[i].Full += versionStep
			}
		}
		renamed, err := plan.Rename(in, c.first)
		require.NoError(t, err)
		for i := range before.Tracks {
			require.Equal(t, holdings(c.first, &before.Tracks[i].Track), holdings(renamed, &in.Tracks[i].Track))
		}

		// A later plan finds them room, or leaves all as it is.
		r, err := plan.Replan(in, plan.Fleet{Active: renamed}, plan.Change{})
		require.NoError(t, err)
		if r.Placement == nil {
			continue
		}
		links := fittingChain(t, c, in, renamed, plan.Change{})
		var placed, moved int64
		for ap, share := range links[len(links)-1].Shares {
			placed += share.Bytes()
			for id := range share.Minus(renamed.Shares[ap]) {
				if !in.Tracks[slices.IndexFunc(in.Tracks, func(t plan.Track) bool { return t.ID == id.Track })].LastResort {
					moved += renamed.Table.Entry(id.Track).Bytes
				}
			}
		}
		require.Less(t, moved, placed/100)
	}
}
