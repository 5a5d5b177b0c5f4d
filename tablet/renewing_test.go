package tablet

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
)

func TestAFilmOutlastsThe401sOfARenewal(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(1, 4)
		var asked atomic.Int32
		w.tamper = func(rw http.ResponseWriter, r *http.Request) bool {
			isStranger := asked.Add(1) <= 2
			if isStranger {
				wire.WriteError(rw, r, wire.Errorf(http.StatusUnauthorized, "watching needs a tablet's credential"))
			}
			return isStranger
		}
		enrolled, err := w.authority.TabletBundle("bus")
		require.NoError(t, err)
		r := w.rider(withCellular(w), func(c *Config) { c.Bundle = enrolled })
		_, err = r.watch(0).Chunk(r.limit(), 0)
		require.NoError(t, err)
		require.NoError(t, r.ready(t.Context()))
	})
}
