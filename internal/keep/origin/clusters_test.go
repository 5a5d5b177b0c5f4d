package origin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestAServingNodeBringsNoRevocationFromAnotherCluster(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		w := newCredentialWorld(t, 0)
		require.NoError(t, w.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: "first"}))
		w.Stop(0)
		pilots, err := os.ReadFile(filepath.Join(w.Configs[0].Dir, "withheld"))
		require.NoError(t, err)
		w.Configs[0].Dir = t.TempDir()
		w.start()
		server, _ := w.AddServer()
		w.restartWithList(server, pilots)
		for _, node := range []int{0, server} {
			_, err = w.Client(w.Credential(trust.RoleTablet, "first"), node).Lookup(t.Context(), "film", "nonce")
			require.NoError(t, err)
		}
	})
}

func TestAnotherClustersPassOpensNothing(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		open := releaseOf(t, c, "film", objectsOf(1), undated)
		pilots := beginView(t, c, "film")
		c.Stop(0)
		c.Configs[0].Dir = t.TempDir()
		c.StartAll()
		film := releaseOf(t, c, "film", objectsOf(1), undated)
		require.Equal(t, open.manifest, film.manifest)
		own, tablet := beginView(t, c, "film"), c.Client(c.Authority.Bundle)
		_, err := c.Operator.Withdraw(t.Context(), "film")
		require.NoError(t, err)

		require.NoError(t, readChunk(t, tablet, film.objects[0], own))
		require.Equal(t, http.StatusNotFound, wire.Status(readChunk(t, tablet, film.objects[0], pilots)))
		_, err = tablet.RenewPass(t.Context(), pilots.Pass)
		require.Equal(t, http.StatusGone, wire.Status(err))
	})
}
