package fleet_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/viewing"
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

func TestALostMonthIsWrittenOffUntilItsDiskIsPutBack(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, away := newOrigin(t, 1, fleet.Config{}), t.TempDir()
		blobs := filepath.Join(r.Configs[0].Dir, string(catalogue.Blobs))
		r.watchFilm(1)
		before, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, t.TempDir())
		require.NoError(t, err)
		r.Stop(0)
		packs, err := filepath.Glob(filepath.Join(blobs, "*.pack"))
		require.NoError(t, err)
		for i, pack := range packs {
			require.NoError(t, os.Rename(pack, filepath.Join(away, fmt.Sprintf("%012x.pack", 1000+i))))
		}
		r.StartAll()
		require.True(t, r.watchFilm(2)[0].Incomplete)
		r.AwaitHealed()
		_, err = backup.Save(t.Context(), r.Operator, r.Authority.Bundle, t.TempDir())
		require.NoError(t, err)

		r.Stop(0)
		require.NoError(t, os.CopyFS(blobs, os.DirFS(away)))
		r.StartAll()
		require.EventuallyWithT(t, func(c *assert.CollectT) { // No sweep takes what is kept.
			after, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, t.TempDir())
			require.NoError(c, err)
			require.Subset(c, after.Blobs, before.Blobs)
		}, origintest.Patience, time.Second)
		require.Equal(t, filmWatched(8), r.watchFilm(2))
	})
}

func TestViewingThatMayBeARepeatIsShownApart(t *testing.T) {
	t.Parallel()
	r, dir := newOrigin(t, 1, fleet.Config{}), t.TempDir()
	r.watchFilm(1)
	saved, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, dir)
	require.NoError(t, err)
	r.lose(catalogue.Blobs, r.marksAmong(saved.Blobs))
	month := viewing.MonthOf(time.Now())
	unsure := fleetapi.Viewing{Month: "unsure/" + month, Title: "film", Seconds: 4}
	require.Equal(t, append(filmWatched(4), unsure), r.watchFilm(1))
	r.Stop(0)
	r.StartAll()
	require.Equal(t, append(filmWatched(8), unsure), r.watchFilm(2))
	rows, err := r.client.Viewing(t.Context(), month)
	require.NoError(t, err)
	require.Contains(t, rows, unsure)
	r.mendFrom(dir)
	require.Equal(t, filmWatched(8), r.watchFilm(2))
}

// marksAmong finds the blob of the meters' marks.
func (r *rig) marksAmong(blobs []title.Hash) title.Hash {
	for _, digest := range blobs {
		packed, err := r.Operator.Blob(r.t.Context(), digest)
		require.NoError(r.t, err)
		var marks struct{ Spares map[title.Hash][]byte }
		if fleetapi.Unpack(packed, &marks) == nil && len(marks.Spares) > 0 {
			return digest
		}
	}
	require.FailNow(r.t, "no blob has the marks")
	return title.Hash{}
}
