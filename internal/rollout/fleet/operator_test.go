package fleet_test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout/console"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestAMisspeltRequestChangesNothing(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestASecondLoadUndoesNothing(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
		r.hold(true)
		city, _, err := citygen.Generate(citygen.Town())
		require.NoError(t, err)
		require.Equal(t, fleetapi.Loaded{Added: len(city.APs), Retired: []string{}}, r.load(city, false))
		require.False(t, r.load(city, false).KeptTraffic, "one history may replace another")
		fromHistory := r.awaitModel(func(placement.Digest) bool { return true })

		bare := *city
		bare.History = scenario.Period{}
		require.True(t, r.load(&bare, false).KeptTraffic, "no history replaces none")

		for i, ap := range city.APs[:2] {
			contact := fleetapi.Contact{Trip: 1, Enter: float32(100 - 60*i), Leave: float32(90 - 60*i)}
			require.NoError(t, r.beat(r.credential(ap.Name), ":1", &fleetapi.Beat{Contacts: []fleetapi.Contact{contact}}))
		}
		measured := r.awaitModel(func(model placement.Digest) bool {
			require.NoError(t, r.client.SetForecasts(ctx, nil)) // This saves the traffic.
			return model != fromHistory
		})
		retired := []string{city.APs[3].Name}
		require.NoError(t, r.client.Retire(ctx, retired))
		city.APs[4].StorageGB++

		require.Equal(t, fleetapi.Loaded{Changed: 1, Retired: retired, KeptTraffic: true}, r.load(city, false))
		aps, err := r.client.APs(ctx)
		require.NoError(t, err)
		require.Equal(t, fleetapi.HealthRetired, aps[3].Health)
		r.Stop(0)
		r.StartAll()
		require.Equal(t, measured, r.awaitModel(func(placement.Digest) bool { return true }))
		require.True(t, r.load(city, false).KeptTraffic, "the next leader knows that it was measured")

		require.False(t, r.load(city, true).KeptTraffic)
		r.awaitModel(func(model placement.Digest) bool { return model == fromHistory })
	})
}

func (r *rig) awaitModel(wanted func(placement.Digest) bool) (model placement.Digest) {
	r.Await(func() error {
		model = r.outlook().Model
		if model == (placement.Digest{}) || !wanted(model) {
			return errors.New("the flow model is another")
		}
		return nil
	})
	return model
}

// TestTheConsoleFollowsTheCluster has a real browser watch a release, a power cut and the origin's end.
func TestTheConsoleFollowsTheCluster(t *testing.T) {
	r := newTown(t, 1, fleet.Config{})
	b := browsertest.Start(t)
	b.Do(chromedp.Navigate(r.openConsole()))
	b.WaitFor(`byId("state").className === "good"`)

	r.hold(true)
	r.publish("new", 99)
	b.WaitFor(`byId("matches").firstChild?.textContent === "new"`)
	b.Do(chromedp.Click(chromedp.CSS("#matches button")))
	b.WaitFor(`byId("copies").textContent.includes("plays from the origin")`)
	b.Screenshot("console-held")
	r.hold(false)
	r.await(func(s *fleetapi.Status) bool {
		return s.Fleet.Load.Fill > 0 && s.Fleet.Load.Backhaul >= s.Fleet.Load.Fill
	})
	active := r.settle().Active.Number
	b.WaitFor(`byId("copies").textContent.includes("In placement ` + active + `,") && document.querySelector("#copies polyline")`)

	dark := len(r.sites) * 5 / 8
	darkHolders := fmt.Sprintf(`state.held.slice(0, %d).filter(Boolean).length`, dark)
	require.Positive(t, browsertest.Eval[int](b, darkHolders))
	for _, s := range r.sites[:dark] {
		s.stop()
	}
	b.WaitFor(fmt.Sprintf(`document.querySelector(".legend").textContent.includes("down (%d)") && %s === 0`, dark, darkHolders))
	require.Positive(t, browsertest.Eval[int](b, `state.held.filter(Boolean).length`))
	b.Screenshot("console-dark")

	r.Stop(0)
	b.WaitFor(`document.body.className === "stale" && byId("state").className === "bad"`)
	b.Screenshot("console-stopped")
}

func (r *rig) openConsole() string {
	client := originapi.New(r.Addresses, r.Credential(trust.RoleOperator, "console"), originapi.Options{})
	gateway, err := console.Listen(r.t.Context(), client, 0)
	require.NoError(r.t, err)
	done := make(chan error)
	go func() { done <- gateway.Serve(r.t.Context()) }()
	r.t.Cleanup(func() { require.NoError(r.t, <-done) })
	return gateway.URL()
}
