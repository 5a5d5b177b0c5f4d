package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASnapshotWithNoChangePutsNoDateAtRisk(t *testing.T) {
	t.Parallel()
	lines, err := datesAtRisk(nil, time.Now(), time.Now())
	require.NoError(t, err)
	require.Empty(t, lines)
}
