package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

func TestABackhaulBeyondAnyLinkIsRefused(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSite(fleetapi.Site{Name: "quay", BackhaulMbps: 1e5}))
	require.ErrorContains(t, checkSite(fleetapi.Site{Name: "quay", BackhaulMbps: 1e308}), "backhaul")
}
