package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

func TestAChangeInTheFleetLetsNoLinkAheadOfAnUnfinishedRepair(t *testing.T) {
	t.Parallel()
	w := fullTown(t)
	for _, a := range w.aps {
		a.slow = 5
	}
	for range 20 {
		w.publish()
		w.registry.tracks[len(w.registry.tracks)-1].Forecast *= 3
	}
	w.drive()
	w.await(t, 600, func() bool { return w.active().Table.InChain() })
	w.cut(3, forever)
	w.await(t, 600, w.pendingFor(rollout.ReasonEarly))
	for _, a := range w.aps[len(w.aps)-5:] {
		a.slow = 1000
	}
	w.await(t, 200, func() bool { return w.state().Pending.GivenUp.Rounds > 0 })
	w.addAP()
	unfinished := w.state().Pending.Record.Number
	w.await(t, 60, func() bool { return w.state().Active.Record.Number == unfinished && w.state().Pending != nil })
	require.Equal(t, rollout.ReasonEarly, w.state().Pending.Reason)
}
