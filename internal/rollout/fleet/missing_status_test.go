package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
)

func TestTheStatusNamesTheUpgradeOnlyForAnEmbargoedTitleThatLacksCopies(t *testing.T) {
	t.Parallel()
	film := &origin.Listing{Title: originapi.Title{Name: "film", State: originapi.Live}}
	leading := &survey{catalogue: &catalogue{tracks: map[chunk.TrackID]trackRef{1: {title: film}}}}
	require.NotContains(t, leading.missingProblem([]chunk.TrackID{1}), "upgrade")
	film.From = time.Now().Add(time.Hour)
	require.Contains(t, leading.missingProblem([]chunk.TrackID{1}), "upgrade")
}
