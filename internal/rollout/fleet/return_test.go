package fleet_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// revokedDuringAnOutage gives a revoked tablet and a sound one, at a site whose backhaul is back. Its agent has
// yet to open a stream, as in the pause between two attempts.
func revokedDuringAnOutage(t *testing.T) (r *rig, stolen, sound *visitor) {
	r = newOrigin(t, 1, fleet.Config{})
	require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner"}}))
	r.publish("film", 1)
	r.enrol("corner")
	r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Fleet.Up == 1 })
	site := r.sites[0]
	site.stop()
	r.revoke(trust.RoleTablet, "stolen")
	site.config.WrapTransport = func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == fleetapi.PathStream {
				return nil, errors.New("no stream yet")
			}
			return next.RoundTrip(request)
		})
	}
	r.powerUp(0)
	dial := func(name string) *visitor {
		bundle, err := r.Authority.TabletBundle(name)
		require.NoError(t, err)
		return r.visit(site.config.Address, bundle)
	}
	return r, dial("stolen"), dial("sound")
}

func TestASiteWithNoStreamPassesNoLookupOnForARevokedTablet(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, stolen, sound := revokedDuringAnOutage(t)
		r.Await(func() error {
			err := stolen.lookUp("film", "1")
			require.Error(t, err)
			if wire.Status(err) != http.StatusForbidden {
				return err
			}
			return nil
		})
		r.Await(func() error { return sound.lookUp("film", "2") })
	})
}

func TestASiteWithNoStreamHearsOfRevocationsOnceTheOriginAnswersIt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, stolen, _ := revokedDuringAnOutage(t)
		r.Await(func() error {
			_, err := stolen.hello(apapi.Hello{Tablet: 1, Looks: []bidding.Look{{Track: 1, Stay: 10}}})
			if wire.Status(err) != http.StatusForbidden {
				return errors.Join(errors.New("a revoked tablet is let in"), err)
			}
			return nil
		})
	})
}
