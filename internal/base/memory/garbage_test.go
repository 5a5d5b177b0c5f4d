package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALargeHeapWithFewPointersIsCollectedSooner(t *testing.T) {
	t.Parallel()
	require.Equal(t, 50, garbagePercent(800e6, 40e6))
	require.Equal(t, 100, garbagePercent(800e6, 400e6))
	require.Equal(t, 100, garbagePercent(100e6, 0))
}

func TestOnlyAHeapWithThousandsOfConnectionsIsCollectedLater(t *testing.T) {
	t.Parallel()
	require.Zero(t, crowdPercent(10e6, 1e6))
	require.Zero(t, crowdPercent(8e9, 20e6), "as while the leader plans")
	require.Equal(t, 300, crowdPercent(600e6, 20e6))
	require.Equal(t, 400, crowdPercent(600e6, 400e6))
}
