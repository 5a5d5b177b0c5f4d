package tablet

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/withheld"
)

func TestAPurgedFilmsPlaylistsAreRefusedToo(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.ladder(2, 4)
		r := w.rider(withCellular(w))
		var playlists []string
		for _, top := range []string{TitlePath("film"), "/titles/film/published.m3u8"} {
			playlists = append(playlists, w.call(http.MethodGet, r.address()+top, "").follow(t)...)
		}
		require.NoError(t, r.withheld.List.Take(w.withheld.Load().Purge(firstOf(film))))
		for _, address := range playlists {
			require.Contains(t, w.call(http.MethodGet, address, "").body, "purged", address)
		}
	})
}

func TestAnOriginThatHasBeenRolledBackOpensNothingThatTheTabletKnowsToBeWithdrawn(t *testing.T) {
	for _, changes := range []int{1, 5} {
		inVirtualTime(t, func(t *testing.T) {
			w := newWorld(t)
			film := w.ladder(2, 4)
			r := w.rider(withCellular(w))
			lost, kept := w.withheld.Load().Branch(), w.withheld.Load().Branch()
			lost.Withdraw(firstOf(film))
			require.NoError(t, r.withheld.List.Take(lost.After(withheld.Version{})))
			for range changes {
				kept.Set()
			}
			w.withheld.Store(kept)
			require.Equal(t, http.StatusNotFound, w.call(http.MethodGet, r.address()+TitlePath("film"), "").StatusCode)
			require.Eventually(t, func() bool { return len(kept.Returns()) > 0 }, longEnough, 10*time.Millisecond, "the origin is not shown")
		})
	}
}
