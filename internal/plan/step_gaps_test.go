package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

func TestAnEarlyGapThatHasAStandInWaitsForTheNextStep(t *testing.T) {
	const letOff, standIn = 0, 1
	c := largeCatalogue()
	in, fleet := c.input(true), nightFleet(c.first)
	first, err := plan.Replan(in, fleet, plan.Change{TitlesOnly: true, StepSeconds: 30})
	require.NoError(t, err)
	fleet.Active = first.Placement
	round := func(stage plan.Stage) *placement.Placement {
		r, err := plan.Repair(in, fleet, stage)
		require.NoError(t, err)
		return r.Placement
	}

	shares := fleet.Active.Shares
	own := slices.Collect(shares[letOff].Minus(shares[standIn]))
	gap := own[slices.IndexFunc(own, func(id chunk.ID) bool { return id.Index == 0 })]
	shares[letOff] = shares[letOff].Without([]chunk.ID{gap})
	require.True(t, round(plan.Early).Shares[letOff].Has(gap), "a missing copy does not wait")

	shares[standIn] = shares[standIn].With([]chunk.ID{gap})
	needsRound := round(plan.Early) != nil
	require.False(t, needsRound)
	require.True(t, round(plan.Bulk).Shares[letOff].Has(gap))
	next, err := plan.Replan(in, fleet, plan.Change{TitlesOnly: true, StepSeconds: 600, Continues: true})
	require.NoError(t, err)
	require.True(t, next.Placement.Shares[letOff].Has(gap))

	missing := own[slices.IndexFunc(own, func(id chunk.ID) bool { return id.Index == 0 && id != gap })]
	shares[letOff] = shares[letOff].Without([]chunk.ID{missing})
	asked := round(plan.Early).Shares[letOff]
	require.True(t, asked.Has(missing))
	require.False(t, asked.Has(gap), "it would compete with the missing copy")
}
