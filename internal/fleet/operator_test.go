package fleet_test

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fleet"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/wire"
)

func TestAMisspeltRequestChangesNothing(t *testing.T) {
	r := newOrigin(t, 1, fleet.Config{})
	r.hold(true)
	r.publish("film", 1)
	refused := func(method, path, body, cause string) {
		t.Helper()
		_, err := r.Operator.Do(t.Context(), originapi.Request{Method: method, Path: path, Body: net.Buffers{[]byte(body)}}) //nolint:bodyclose // A refusal has none.
		require.ErrorContains(t, err, cause, path)
		require.Equal(t, http.StatusBadRequest, wire.Status(err), path)
	}
	objects := []string{
		fleetapi.PathHold, fleetapi.PathReplan, fleetapi.PathRollback, fleetapi.PathTokens, fleetapi.PathRetire, fleetapi.PathRevoke,
		originapi.PathWithdraw, originapi.PathPurge, originapi.PathCommit, originapi.PathTokens, originapi.PathRevoke,
	}
	for _, path := range objects {
		refused(http.MethodPost, path, `{"dry-run":true}`, `"dry-run" is unknown`)
		refused(http.MethodPost, path+"?dry_run=true", `{}`, `"dry_run" is unknown`)
	}
	for _, path := range []string{
		fleetapi.PathStatus, fleetapi.PathAPs, fleetapi.PathCopies, fleetapi.PathRoads,
		originapi.PathTitle, originapi.PathTitles, originapi.PathNodes, originapi.PathBackup,
	} {
		refused(http.MethodGet, path+"?titel=film", "", `"titel" is unknown`)
	}
	refused(http.MethodPut, fleetapi.PathCity+"?dry_run=true", "", `"dry_run" is unknown`)
	refused(http.MethodPost, originapi.PathSweep, `{"dry_run":true}`, "no body")
	refused(http.MethodPost, fleetapi.PathHold, `{}`, `"held" is missing`)
	refused(http.MethodPost, fleetapi.PathForecasts, `[{"title":"film"}]`, `"views" is missing`)
	refused(http.MethodPost, fleetapi.PathAPs, `[{"name":"a","lat":41}]`, `"lon" is missing`)
	refused(http.MethodPost, fleetapi.PathAPs, `[{"name":"a","lat":41,"lon":-8,"storage":1}]`, `"storage" is unknown`)

	status, err := r.client.Status(t.Context())
	require.NoError(t, err)
	require.True(t, status.Held)
	require.Equal(t, 1, status.Titles)
	require.Zero(t, status.Fleet.Total)
}
