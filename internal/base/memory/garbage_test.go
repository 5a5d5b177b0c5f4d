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
