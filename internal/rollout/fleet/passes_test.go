package fleet_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestASiteOfTheLastReleaseHearsOfAPurgeWithOrWithoutAStream(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "corner", BackhaulMbps: 20}}))
		manifest, err := r.Operator.Manifest(ctx, r.Publish(origintest.Draft("film", 1, 1, 10)).Manifest)
		require.NoError(t, err)
		_, err = r.Operator.Withdraw(ctx, "film")
		require.NoError(t, err)
		_, err = r.Operator.Purge(ctx, "film")
		require.NoError(t, err)

		var polled, streamed fleetapi.News
		stranger := r.Client(r.Credential(trust.RoleAP, "unregistered"))
		require.NoError(t, stranger.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathFormerAccess, trust.ListVersion{}, &polled))
		site := r.Client(r.Credential(trust.RoleAP, "corner"))
		var stream *fleetapi.Stream
		r.Await(func() error {
			stream, err = fleetapi.OpenStream(ctx, site.HTTP, site.URLs[0]+fleetapi.PathStream+"?address=:1", origintest.Patience, func() {})
			return err
		})
		defer stream.Close()
		require.NoError(t, stream.Send(&fleetapi.Beat{}))
		require.NoError(t, stream.Receive(1<<20, &streamed))
		for _, news := range []fleetapi.News{polled, streamed} {
			require.NotNil(t, news.Passes)
			require.Len(t, news.Purges, 1)
			require.Equal(t, manifest.Tracks[0].ID, news.Purges[0].Track)
		}
	})
}

func TestTheLeaderGoesByMostNodesClocks(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 3)
		others := func() time.Time { return time.Now().AddDate(0, 0, -30) }
		for node := range c.Configs { // Whichever leads finds itself the one that is ahead.
			c.Configs[node].Mount = fleet.Config{}.Mount
			c.Configs[node].WrapHandler = func(next http.Handler) http.Handler {
				mux := http.NewServeMux()
				mux.Handle("/", next)
				mux.Handle("/peer/v1/clock", wire.Query(wire.CBOR, func(*http.Request) (int64, error) { return others().UnixMilli(), nil }))
				return mux
			}
		}
		c.StartAll()
		var status fleetapi.Status
		c.Await(func() error {
			return c.Operator.Call(t.Context(), wire.JSON, http.MethodGet, fleetapi.PathStatus, nil, &status)
		})
		require.WithinDuration(t, others(), status.Time, 24*time.Hour)
	})
}
