package fleet_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/tablet"
)

var (
	originViewerRoutes = []string{
		"GET " + originapi.PathChunks + "0", "GET " + originapi.PathBlobs + "0", "GET " + originapi.PathTracks + "0",
		"GET " + originapi.PathLookup, "GET " + fleetapi.PathOutlook,
	}
	apViewerRoutes = []string{
		"POST " + apapi.PathHello, "GET " + apapi.PathChunks + "0/0", "POST " + apapi.PathStage, "POST " + apapi.PathGuide,
		"GET " + apapi.PathBlobs + "0", "GET " + apapi.PathLookup, "GET " + apapi.PathAtlas,
	}
)

const letIn = 0

// viewer calls the origin and the first access point, on connections that it keeps.
type viewer struct {
	*rig
	origin, ap *http.Transport
}

func (r *rig) viewer(who trust.Dialer) viewer {
	v := viewer{r, wire.NewTransport(who.OriginTLS(), nil), wire.NewTransport(who.APTLS(""), nil)}
	r.t.Cleanup(v.origin.CloseIdleConnections)
	r.t.Cleanup(v.ap.CloseIdleConnections)
	return v
}

func (v viewer) atOrigin(want int) error {
	return v.meets(v.origin, v.Addresses[0], originViewerRoutes, want)
}

func (v viewer) atAP(want int) error {
	return v.meets(v.ap, v.sites[0].config.Address, apViewerRoutes, want)
}

func (v viewer) awaitEverywhere(want int) {
	v.Await(func() error { return errors.Join(v.atOrigin(want), v.atAP(want)) })
}

// meets checks that every route refuses the viewer with a status, or that each lets it in.
func (v viewer) meets(transport *http.Transport, address string, routes []string, want int) error {
	for _, route := range routes {
		method, path, _ := strings.Cut(route, " ")
		request, err := http.NewRequestWithContext(v.t.Context(), method, "https://"+address+path, nil)
		require.NoError(v.t, err)
		resp, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		got := wire.Status(wire.CBOR.Decode(resp, 1<<20, nil))
		if !slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden}, got) {
			got = letIn
		}
		if got != want {
			return fmt.Errorf("%s gave %d", route, resp.StatusCode)
		}
	}
	return nil
}

func newStreet(t *testing.T) *rig {
	t.Parallel()
	r := newOrigin(t, 1, fleet.Config{})
	require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "a"}}))
	r.enrol("a")
	return r
}

func (r *rig) restartAP() {
	r.sites[0].stop()
	r.powerUp(0)
}

// open gives the error of a tablet without cellular that opens a title.
func (r *rig) open(bundle *trust.Bundle, patience time.Duration) error {
	device, err := tablet.New(tablet.Config{Bundle: bundle, Locator: tablet.Gateway{Address: r.sites[0].config.Address}, Physics: tablet.DefaultPhysics()})
	require.NoError(r.t, err)
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	stopped := make(chan error)
	go func() { stopped <- device.Run(ctx) }()
	waiting, stopWaiting := context.WithTimeout(ctx, patience/2)
	defer stopWaiting()
	_, err = device.Open(waiting, tablet.Start{Title: "film"})
	cancel()
	return errors.Join(err, <-stopped)
}

func TestOnlyATabletInGoodStandingWatches(t *testing.T) {
	r, ctx := newStreet(t), t.Context()
	r.publish("film", 1)
	r.viewer(r.Authority.Bundle.Public()).awaitEverywhere(http.StatusUnauthorized)
	r.viewer(r.Credential(trust.RoleMonitor, "prometheus")).awaitEverywhere(http.StatusForbidden)
	require.ErrorContains(t, r.open(r.Authority.Bundle.Public(), 4*time.Second), "needs a tablet's credential")

	// Enrolling the name that init used ends the credential that init wrote.
	first := r.viewer(r.Credential(trust.RoleTablet, "first"))
	first.awaitEverywhere(letIn)
	tokens, err := r.Operator.Tokens(ctx, trust.RoleTablet, []string{"first"})
	require.NoError(t, err)
	credential, err := r.Operator.Enrol(ctx, r.Authority.Bundle, tokens[0])
	require.NoError(t, err)
	first.awaitEverywhere(http.StatusForbidden)
	second := r.viewer(credential)
	second.awaitEverywhere(letIn)
	require.NoError(t, r.open(credential.AsBundle(), time.Minute))

	require.NoError(t, r.Operator.Revoke(ctx, originapi.Subject{Role: trust.RoleTablet, Name: "first"}))
	second.awaitEverywhere(http.StatusForbidden)
	r.Stop(0)
	r.restartAP()
	require.NoError(t, second.atAP(http.StatusForbidden))
	require.NoError(t, r.viewer(r.Authority.Bundle).atAP(letIn))
}

func TestAccessPointsFollowTheOriginInOpeningAndClosing(t *testing.T) {
	r := newStreet(t)
	stranger := r.viewer(r.Authority.Bundle.Public())
	r.Stop(0)
	for _, want := range []int{letIn, http.StatusUnauthorized} {
		r.Configs[0].OpenCatalogue = want == letIn
		r.StartAll()
		stranger.awaitEverywhere(want)
		r.Stop(0)
		r.restartAP()
		require.NoError(t, stranger.atAP(want), "with the origin gone")
	}
}
