package fleet_test

import (
	"fmt"
	"log/slog"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func (r *rig) eventually(check func(t *assert.CollectT)) {
	r.t.Helper()
	require.EventuallyWithT(r.t, check, origintest.Patience, 50*time.Millisecond)
}

// awaitDevices waits for just the wanted lines.
func (r *rig) awaitDevices(query url.Values, want ...string) (devices fleetapi.Devices) {
	r.t.Helper()
	r.eventually(func(t *assert.CollectT) {
		var err error
		devices, err = r.client.Devices(r.t.Context(), query)
		require.NoError(t, err)
		var lines []string
		for _, d := range devices.List {
			lines = append(lines, fmt.Sprintf("%s/%s/%s %s behind=%t", d.Kind, d.Name, d.Vehicle, d.State, d.Behind))
		}
		require.Equal(t, want, lines)
	})
	return devices
}

func TestASettingReachesItsDistrictAndASiteThatWasAway(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 3, fleet.Config{}), t.Context()
		sites := []fleetapi.Site{{Name: "a", District: "north"}, {Name: "b", District: "north"}, {Name: "c", District: "south"}}
		require.NoError(t, r.client.Register(ctx, sites))
		levels := make([]slog.LevelVar, len(sites))
		for i, place := range sites {
			r.enrol(place.Name)
			r.sites[i].stop()
			r.sites[i].config.LogLevel = &levels[i]
		}
		awaitLevels := func(want ...slog.Level) {
			t.Helper()
			r.eventually(func(t *assert.CollectT) {
				require.Equal(t, want, []slog.Level{levels[0].Level(), levels[1].Level(), levels[2].Level()})
			})
		}
		r.powerUp(0, 2)
		forNorth := fleetapi.Setting{Name: "log-level", Value: "debug", District: "north"}
		require.NoError(t, r.client.ChangeSettings(ctx, forNorth, fleetapi.Setting{Name: "log-level", Value: "error"}))
		awaitLevels(slog.LevelDebug, slog.LevelInfo, slog.LevelError)

		status := r.await(func(*fleetapi.Status) bool { return true })
		r.Stop(leaderOf(&status))
		r.powerUp(1)
		awaitLevels(slog.LevelDebug, slog.LevelDebug, slog.LevelError)
		r.awaitDevices(nil, "ap/a/ heard behind=false", "ap/b/ heard behind=false", "ap/c/ heard behind=false")

		sites[1].District = "south"
		require.NoError(t, r.client.Register(ctx, sites))
		awaitLevels(slog.LevelDebug, slog.LevelError, slog.LevelError)
		require.NoError(t, r.client.ChangeSettings(ctx, fleetapi.Setting{Name: "log-level"}))
		awaitLevels(slog.LevelDebug, slog.LevelInfo, slog.LevelInfo)
		settings, err := r.client.Settings(ctx)
		require.NoError(t, err)
		require.Equal(t, []fleetapi.Setting{forNorth}, settings)
	})
}

func TestASiteThatIsMovedUnderASettingIsBehindUntilItHears(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
		sites := []fleetapi.Site{{Name: "a", District: "north"}, {Name: "b", District: "south"}}
		require.NoError(t, r.client.Register(ctx, sites))
		r.enrol("a")
		r.enrol("b")
		require.NoError(t, r.client.ChangeSettings(ctx, fleetapi.Setting{Name: "log-level", Value: "debug", District: "north"}))
		r.awaitDevices(nil, "ap/a/ heard behind=false", "ap/b/ heard behind=false")
		r.sites[1].stop()
		sites[1].District = "north"
		require.NoError(t, r.client.Register(ctx, sites))
		devices, err := r.client.Devices(ctx, nil)
		require.NoError(t, err)
		require.True(t, devices.List[1].Behind)
		r.powerUp(1)
		r.awaitDevices(nil, "ap/a/ heard behind=false", "ap/b/ heard behind=false")
	})
}
