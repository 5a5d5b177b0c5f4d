package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

const versionStep = 1 << 20

// republish gives every track of the input a new version, in which one chunk has changed.
func republish(in *plan.Input) {
	for i := range in.Tracks {
		in.Tracks[i].ID += versionStep
		in.Tracks[i].Title += versionStep
	}
	tracks := slices.Clone(in.Tracks)
	in.Successors = func(table *placement.Table) (successors []plan.Successor) {
		for _, t := range tracks {
			if table.Entry(t.ID-versionStep) != nil {
				successors = append(successors, plan.Successor{Former: t.ID - versionStep, Track: t.ID, Changed: []int32{7}})
			}
		}
		return successors
	}
}

// fetched gives the bytes of a placement that no copy of any version under an earlier one has.
func fetched(p, before *placement.Placement) (bytes int64) {
	for ap, share := range p.Shares {
		for id := range share.Minus(before.Shares[ap]) {
			if id.Index == 7 || !before.Shares[ap].Has(chunk.ID{Track: id.Track - versionStep, Index: id.Index}) {
				bytes += p.Table.Entry(id.Track).Bytes
			}
		}
	}
	return bytes
}

// rollOut follows a change to the end of its chain, through the stored format, and gives the bytes that it fetches.
func rollOut(t *testing.T, in *plan.Input, p *placement.Placement, change plan.Change) (_ *placement.Placement, bytes int64) {
	for more := true; more; more = p.Table.InChain() {
		r, err := plan.Replan(in, plan.Fleet{Active: p}, change)
		require.NoError(t, err)
		next, err := placement.Decode(r.Placement.Encode())
		require.NoError(t, err)
		bytes += fetched(next, p)
		p, change = next, plan.Change{}
	}
	return p, bytes
}

func TestRepublishingTheWholeCatalogueMovesLittleMoreThanWhatChanged(t *testing.T) {
	c := testCity()
	in, active := c.input(false), c.first
	var placed int64
	for _, share := range active.Shares {
		placed += share.Bytes()
	}
	for range 2 {
		republish(in)
		var moved int64
		active, moved = rollOut(t, in, active, plan.Change{})
		require.Less(t, moved, placed/50)
		require.InDelta(t, missShare(t, c.input(false), c.first), missShare(t, in, active), 0.005)
	}
	r, err := plan.Replan(in, plan.Fleet{Active: active}, plan.Change{})
	require.NoError(t, err)
	require.Nil(t, r.Placement, "a later plan leaves the successors in their lanes")
}

func TestARepublishInMidChainOrBeforeARollbackKeepsItsCopies(t *testing.T) {
	c := testCity()
	in := c.input(true)
	r, err := plan.Replan(in, plan.Fleet{Active: c.first}, plan.Change{})
	require.NoError(t, err)
	require.True(t, r.More)
	released, usual := rollOut(t, in, r.Placement, plan.Change{})
	_, usualBack := rollOut(t, in, released, plan.Change{Back: c.first})

	republish(in)
	released, bytes := rollOut(t, in, r.Placement, plan.Change{})
	require.InEpsilon(t, usual, bytes, 0.1)
	back, bytes := rollOut(t, in, released, plan.Change{Back: c.first})
	require.InEpsilon(t, usualBack, bytes, 0.1)
	stays := slices.IndexFunc(in.Tracks, func(t plan.Track) bool { return !t.New })
	former := c.input(true).Tracks[stays]
	require.Equal(t, holdings(c.first, &former.Track), holdings(back, &in.Tracks[stays].Track))
}
