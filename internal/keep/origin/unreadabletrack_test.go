package origin_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/duty"
)

func TestSitesAreToldToKeepATrackThatNoNodeCanRead(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		entry := c.Publish(origintest.Draft("film", 1, 3, 100))
		manifest, err := c.Operator.Manifest(t.Context(), entry.Manifest)
		require.NoError(t, err)
		require.Equal(t, []chunk.TrackID{manifest.Tracks[0].ID}, lossesWithoutTracks(t, c).Unchecked, "no restore has lost any other")
	})
}

// Nobody knows the hashes of the restored version's chunks, and sites may hold them under the lost one.
func TestSitesAreToldToKeepTheLostVersionsOfATitleThatNoNodeCanRead(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		site := enrolListSite(t, c, "quay")
		publishSmall(c, 1, "film", "sound")
		save(t, c, saved)
		publishSmall(c, 2, "film", "sound")
		film, err := tryLookUp(t, c, "film")
		require.NoError(t, err)
		sound, err := tryLookUp(t, c, "sound")
		require.NoError(t, err)
		site.meet()
		restoreInPlace(t, c, saved)
		site.meet()
		marks := lossesWithoutTracks(t, c).List().Marks
		for _, track := range film.Tracks {
			require.Contains(t, marks, duty.Mark(track))
		}
		require.NotContains(t, marks, duty.Mark(sound.Tracks[0]))
		require.Contains(t, marks, duty.Mark(duty.AnyTrack), "they may hold the bytes only under a title that is in no list")
	})
}

// lossesWithoutTracks gives what sites are told once a lone node has lost the manifest and the tracks of "film".
func lossesWithoutTracks(t *testing.T, c *origintest.Cluster) duty.Losses {
	stopAndLoseManifest(t, c, "film")
	require.NoError(t, os.RemoveAll(filepath.Join(c.Configs[0].Dir, origin.OutlinesName)))
	hosts := make(chan *origin.Host, 1)
	c.Configs[0].Mount = func(_ context.Context, lent *origin.Host) (func(context.Context) error, error) {
		lent.FromCity = func(context.Context, chunk.ID, title.Chunk) ([]byte, error) { return nil, errors.ErrUnsupported }
		hosts <- lent
		return func(context.Context) error { return nil }, nil
	}
	c.StartAll()
	host := <-hosts
	require.Eventually(t, func() bool { return !host.Losses().Unknown }, origintest.Patience, packPause)
	return host.Losses()
}
