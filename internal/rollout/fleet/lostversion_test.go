package fleet_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestAPurgeVoidsThePassesOfAVersionThatARestoreLost(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx, saved := newOrigin(t, 1, fleet.Config{}), t.Context(), t.TempDir()
		publish := func(name string, seed uint64) originapi.Lookup {
			r.Publish(origintest.Draft(name, seed, 1, 10))
			signed, err := r.Operator.Lookup(ctx, name, "")
			require.NoError(t, err)
			pass, err := originapi.Pass(signed).Verify(r.Authority.Bundle)
			require.NoError(t, err)
			return pass
		}
		restored, other := publish("film", 1), publish("other", 2)
		_, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, saved)
		require.NoError(t, err)
		lost := publish("film", 3)
		r.Stop(0)
		r.Configs[0].Dir = t.TempDir()
		_, err = origin.Restore(ctx, saved, r.Configs[0].Storage, r.Authority.Bundle)
		require.NoError(t, err)
		r.StartAll()

		site, list := r.Client(r.Credential(trust.RoleAP, "corner")), withhold.Open(withhold.Config{Bundle: r.Authority.Bundle})
		purgeFilm := func() {
			_, err := r.Operator.Purge(ctx, "film")
			require.NoError(t, err)
			var news fleetapi.News
			require.NoError(t, site.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathAccess, list.Wants(), &news))
			require.NoError(t, list.Take(news.Withheld))
		}
		isVoid := func(l originapi.Lookup) bool { return list.Ends(l.Grant(l.Tracks[0])) }
		purgeFilm()
		require.True(t, isVoid(lost))
		require.False(t, isVoid(restored), "it is live")

		_, err = r.Operator.Withdraw(ctx, "film")
		require.NoError(t, err)
		purgeFilm()
		require.True(t, isVoid(restored))
		require.False(t, isVoid(other))
		require.False(t, isVoid(publish("film", 3)))
	})
}
