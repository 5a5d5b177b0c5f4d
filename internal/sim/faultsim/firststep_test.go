package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

func TestACutInAReleasesFirstStepBeginsNoChainAndLosesNoTitle(t *testing.T) {
	w, _ := townBeforeSteps(t, 0)
	w.cut(3, 600)
	w.await(t, 7, w.pendingFor(rollout.ReasonRelease))
	w.await(t, 13, w.pendingFor(rollout.ReasonApproaches))
	require.Zero(t, w.state().Pending.Later)
	w.finishSteps(t)
	require.Zero(t, w.counts["link of a chain"])
}
