package fleet

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
)

func TestAMonitorsStatusCountsAnEmbargoedTitleAndDoesNotNameIt(t *testing.T) {
	t.Parallel()
	now := time.Now()
	film := origin.Listing{
		Title:  originapi.Title{Name: "film", State: originapi.Live, From: now.Add(time.Hour)},
		Tracks: []origin.Track{{Track: &chunk.Track{ID: 1}}}, Unreadable: []chunk.TrackID{1},
	}
	leading := &survey{catalogue: newCatalogue([]origin.Listing{film}, nil, now)}
	release := &fleetapi.Release{Waiting: fleetapi.Named{Count: 1, Names: []string{"film"}}}
	for at, isNamed := range map[time.Time]bool{now: false, film.From: true} {
		secret := leading.catalogue.embargoedAt(at)
		waiting := releaseWithout(release, secret).Waiting
		require.Equal(t, 1, waiting.Count)
		for _, text := range []string{leading.missingProblem([]chunk.TrackID{1}, secret), leading.catalogue.unreadableProblem(secret), waiting.String()} {
			require.Equal(t, isNamed, strings.Contains(text, "film"), text)
		}
	}
}
