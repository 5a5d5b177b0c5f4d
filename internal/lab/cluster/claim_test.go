package cluster

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARejoinWaitsForTheLastNodeOfTheKilledCluster(t *testing.T) {
	killed := startTown(t, t.TempDir())
	// All has ended but one access point.
	require.NoError(t, killed.Origins[0].Kill())
	require.NoError(t, killed.APs[0].Kill())
	require.NoError(t, killed.lock.Close())
	killed.lock = nil

	config := killed.config
	config.Machines.Rejoin = true
	brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := Start(brief, config)
	require.ErrorContains(t, err, "still uses")
	require.DirExists(t, killed.depot(), "a refused start deletes nothing")

	require.NoError(t, killed.APs[1].Kill())
	rejoined, err := Start(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, rejoined.Close())
}
