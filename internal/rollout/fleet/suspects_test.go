package fleet_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestASiteThatIsBackIsStillNamedByTheBusesThatItStalled(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "a"}}))
		r.enrol("a")
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 })
		var reports uint64
		stall := func(vehicle string) {
			reports++
			report := &experience.Report{
				ID: reports, Vehicle: vehicle, Passes: []experience.Pass{{AP: 0}},
				Figures: map[experience.Figure]float32{experience.Stalls: 1, experience.StalledSeconds: 20},
			}
			require.NoError(t, r.Operator.Call(t.Context(), wire.CBOR, http.MethodPost, fleetapi.PathReports, report, nil))
			r.await(func(s *fleetapi.Status) bool { return s.Passengers.Stalls == int(reports) })
		}
		r.sites[0].stop()
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Down == 1 })
		stall("told at once")
		_, err := r.client.Passengers(t.Context(), "")
		require.NoError(t, err)
		r.powerUp(0)
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 })
		stall("told afterwards")

		groups, err := r.client.Passengers(t.Context(), "told")
		require.NoError(t, err)
		require.Len(t, groups.Vehicles, 2)
		for _, bus := range groups.Vehicles {
			require.Equal(t, []fleetapi.Suspect{{Name: "a", Fault: "down", Over: true}}, bus.Suspects, bus.Name)
		}
	})
}
