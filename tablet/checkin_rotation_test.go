package tablet

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/settings"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestACheckInGoesThroughHoweverItMeetsTheKeysFollower(t *testing.T) {
	for name, c := range map[string]struct {
		isFollowerFirst bool
		asStranger      int32
	}{
		"the follower is done before the handshake's failure is seen": {isFollowerFirst: true},
		"the session of the renewal is resumed":                       {asStranger: 1},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				keys := newRotation(t)
				for range 3 {
					_, err := keys.folder.Advance()
					require.NoError(t, err)
				}
				origin := origintest.New(t, 1)
				origin.Authority, origin.Configs[0].Authority = keys.folder.Authority, keys.folder.Authority
				origin.StartAll()
				bundle := keys.w.authority.Bundle.Public()
				var answered atomic.Int32
				wrap := func(next http.RoundTripper) http.RoundTripper {
					return transportFunc(func(r *http.Request) (*http.Response, error) {
						answer, err := next.RoundTrip(r)
						switch {
						case r.URL.Path != fleetapi.PathCheckIn:
						case err != nil && c.isFollowerFirst:
							require.Eventually(t, func() bool { return !bundle.Behind() }, longEnough, link.LookupRetry/20)
						case err == nil && answered.Add(1) <= c.asStranger:
							_ = answer.Body.Close()
							answer.StatusCode, answer.Body = http.StatusUnauthorized, io.NopCloser(strings.NewReader(""))
						}
						return answer, err
					})
				}
				r := keys.w.rider(func(cfg *Config) { cfg.Origins, cfg.Bundle, cfg.Cellular.Wrap = origin.Addresses, bundle, wrap })
				err := r.central.CheckInOverCellular(r.limit())
				require.Equal(t, http.StatusNotFound, wire.Status(err), "an origin with no fleet has no such route, but did not answer: %v", err)
			})
		})
	}
}

func TestACheckInThatWasTakenForAStrangersStaysDue(t *testing.T) {
	w := newWorld(t)
	w.origin = w.serve(w.credential(trust.RoleOrigin), wire.Handler(func(http.ResponseWriter, *http.Request) error {
		return wire.Errorf(http.StatusUnauthorized, "watching needs a tablet's credential")
	}))
	enrolled, err := w.authority.TabletBundle("bus")
	require.NoError(t, err)
	r := w.rider(withCellular(w), func(c *Config) { c.Bundle = enrolled })
	require.Error(t, r.central.CheckInOverCellular(r.limit()))
	require.True(t, r.central.IsDue(settings.CellularCheckIn))
}
