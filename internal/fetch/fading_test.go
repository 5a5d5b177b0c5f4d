package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFadingSignalLeavesACushionForTheTunnelAfterIt(t *testing.T) {
	const full = size / 4
	_, stalled := play(func(now float64) float64 {
		switch {
		case now > 60 && now < 160:
			return 0.7 * full
		case now >= 160 && now < 195:
			return 0
		}
		return config.CellularRate
	})
	require.Zero(t, stalled)
}
