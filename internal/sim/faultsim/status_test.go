package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

func TestTheStatusCountsTheCopiesThatOnlyAnExemptSiteLacks(t *testing.T) {
	w := roomyTown(t)
	slow := w.aps[39]
	slow.slow = 1e6
	w.publish()
	w.registry.tracks[len(w.registry.tracks)-1].Forecast = 1000 // so that every site is to hold it
	w.restsAt(t, "exempt")

	missing := w.belowTargets(w.aps)
	require.Positive(t, missing)
	want := rollout.Excused{Copies: int64(missing), Bytes: int64(missing) * chunkBytes, APs: []int32{slow.index}}
	require.Equal(t, want, w.status().Repair.Exempt)
}

func TestNoCopyIsOwedByARetiredSite(t *testing.T) {
	w := roomyTown(t)
	w.publish()
	w.registry.tracks[len(w.registry.tracks)-1].Forecast = 1000 // so that every site is to hold it
	w.registry.retired = []int32{39}
	require.NoError(t, w.settle())
	w.cut(1, forever)
	w.restsAt(t, "done")
	require.Zero(t, w.status().Repair.Exempt)
}

func TestARetiredSiteIsNotNamedAmongTheExempt(t *testing.T) {
	w := roomyTown(t)
	slow := w.aps[39]
	slow.slow = 1e6
	w.registry.retired = []int32{38}
	w.publish()
	w.registry.tracks[len(w.registry.tracks)-1].Forecast = 1000 // so that every site is to hold it
	w.restsAt(t, "exempt")
	require.Equal(t, []int32{slow.index}, w.status().Repair.Exempt.APs)
}

func TestAChainKnowsItsNewTitlesThroughRepairsAndNewLeaders(t *testing.T) {
	w := roomyTown(t)
	lastOld := uint64(w.registry.lastTrack)
	w.multiply()
	var want []uint64
	for title := lastOld + 1; title <= uint64(w.registry.lastTrack); title++ {
		want = append(want, title)
	}
	w.await(t, 600, func() bool { return w.active().Table.InChain() })
	w.cut(1, forever)
	w.leading().crash(1)
	reasons := map[rollout.Reason]bool{}
	w.runUntil(w.now + 5)
	w.await(t, 3600, func() bool {
		if !w.active().Table.InChain() {
			return true
		}
		reasons[w.state().Active.Reason] = true
		require.Equal(t, want, w.state().Active.NewTitles)
		return false
	})
	require.True(t, reasons[rollout.ReasonEarly])
	require.Empty(t, w.state().Active.NewTitles)
}
