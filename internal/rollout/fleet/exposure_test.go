package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
)

func TestATitleIsNotPassedOverBeforeItCanBeWatched(t *testing.T) {
	start := time.Date(2027, 1, 6, 9, 0, 0, 0, time.UTC)
	m := &measurements{byTrack: map[chunk.TrackID]float64{}}
	for minute := range 60 {
		m.count(1, start.Add(time.Duration(minute)*time.Minute))
	}
	onOffer := &catalogue{titles: []origin.Listing{
		{Title: originapi.Title{Name: "old", Published: start.Add(-time.Hour)}},
		{Title: originapi.Title{Name: "recent", Published: start.Add(50 * time.Minute)}},
		{Title: originapi.Title{Name: "new", Published: start.Add(time.Hour)}},
		{Title: originapi.Title{Name: "premiere", Published: start.Add(-time.Hour), From: start.Add(72 * time.Hour)}},
	}}
	exposures := map[string]float64{}
	for name, p := range new(traffic).with(m, 3600, onOffer, 0).Titles {
		exposures[name] = p.Exposure
	}
	require.Equal(t, map[string]float64{"old": 60, "recent": 10, "new": 0, "premiere": 0}, exposures)
}
