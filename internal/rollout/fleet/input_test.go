package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/plan"
)

func TestALaddersLargestTrackHasAllItsViewsAndSoundKeepsItsOwn(t *testing.T) {
	const small, sound, large = 11, 12, 13
	tracks := []origin.Track{
		{Track: &chunk.Track{ID: small}, Share: 0.5, Largest: 2},
		{Track: &chunk.Track{ID: sound}, Share: 0.25, Largest: 1},
		{Track: &chunk.Track{ID: large}, Share: 0.5, Largest: 2},
	}
	// Older tablets report a view under each rung that it played.
	viewed := popularity{Views: 100, Tracks: []float64{1, 2, 4}, Exposure: 10}
	require.Equal(t, []plan.Track{
		{Track: chunk.Track{ID: small}, Title: small, Full: large},
		{Track: chunk.Track{ID: sound}, Title: small, Forecast: 2, Views: 27},
		{Track: chunk.Track{ID: large}, Title: small, Forecast: 8, Views: 105},
	}, tracksToPlace(tracks, 8, viewed, 10))

	tracks[2].Share = 1
	require.InDelta(t, 8, tracksToPlace(tracks, 8, viewed, 10)[2].Forecast, 0, "no more than all of the title's views")
}

func TestAForecastFindsItsTitleInEitherSpelling(t *testing.T) {
	const typed, fromMac = "Caf\u00e9", "Cafe\u0301"
	for stored, published := range map[string]string{typed: fromMac, fromMac: typed} {
		known := knowledge{forecasts: bySpelling(map[string]float64{stored: 5000})}
		require.EqualValues(t, 5000, known.forecastOf(origin.Listing{Title: originapi.Title{Name: published, Forecast: 1}}))
	}
}
