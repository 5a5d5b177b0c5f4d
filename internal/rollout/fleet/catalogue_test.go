package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
)

func TestExaminingATitleChangesTheCatalogue(t *testing.T) {
	digest := func(largestOfSecond int) uint64 {
		tracks := []origin.Track{{Track: &chunk.Track{ID: 1}}, {Track: &chunk.Track{ID: 2}, Largest: largestOfSecond}}
		return newCatalogue([]origin.Listing{{Title: originapi.Title{State: originapi.Live}, Tracks: tracks}}, nil, time.Now()).digest
	}
	require.NotEqual(t, digest(1), digest(0))
}
