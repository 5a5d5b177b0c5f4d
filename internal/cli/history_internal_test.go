package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

func TestWhatWasNotMeasuredOfASiteIsNotPrintedAsZero(t *testing.T) {
	row := siteList.cells(&fleetapi.SiteSums{Name: "dark", DownSeconds: 60}, time.UTC)
	require.NotContains(t, row, "%")
	require.NotContains(t, row, "Mbps")
	require.Contains(t, siteList.cells(&fleetapi.SiteSums{Name: "cold", ServedBytes: 1}, time.UTC), "0.0%")
}
