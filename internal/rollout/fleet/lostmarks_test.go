package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestViewingThatIsSentAgainBeforeAMendCountsOnce(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"in one term": false, "across a restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, dir := newOrigin(t, 1, fleet.Config{}), t.TempDir()
			r.watchFilm(1)
			r.watchFilm(2)
			_, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, dir)
			require.NoError(t, err)
			r.lose(catalogue.Blobs)
			r.watchFilm(1)
			if restarts {
				r.Stop(0)
				r.StartAll()
				r.watchFilm(1)
			}
			r.mendFrom(dir)
			require.Equal(t, filmWatched(8), r.watchFilm(1))
			require.Equal(t, filmWatched(8), r.watchFilm(2))
			require.Equal(t, filmWatched(12), r.watchFilm(3))
		})
	}
}
