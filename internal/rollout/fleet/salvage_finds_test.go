package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/atlas"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestASalvageCallsViewingTimeIncompleteIfALaterSaveMayBeDamaged(t *testing.T) {
	t.Parallel()
	r := newSalvageRig(t, 1)
	r.watchFilm(1)
	snapshot := r.snapshot()
	r.StartAll()
	r.watchFilm(2)
	r.watchFilm(3)
	r.stopAll()
	r.damage(r.named().Meters)
	r.salvage(snapshot)
	r.StartAll()
	want := filmWatched(12)
	want[0].Incomplete = true
	require.Equal(t, want, r.watchFilm(4))
	r.stopAll()
	r.StartAll()
	r.requireViewing(want)
}

func TestASalvageTakesSettingsThatWereFirstMadeAfterItsMetadata(t *testing.T) {
	t.Parallel()
	r, ctx, city := newSalvageRig(t, 3), t.Context(), generatedTown(t)
	r.hold(true)
	r.publish("film", 1)
	require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "depot", Lon: 1, Lat: 1}}))
	r.awaitAtlas()
	snapshot := r.snapshot()
	without := r.named()
	r.StartAll()
	r.load(city, true)
	r.setForecast("film", 6000)
	_, err := r.client.SetLines(ctx, []fleetapi.Line{{Line: atlas.Line{Name: "7"}, Polyline: "??_ibE_ibE"}})
	require.NoError(t, err)
	latest := r.named()
	r.stopAll()
	r.salvage(snapshot)

	r.StartTrusted(0, 1)
	r.AwaitReady(0, 1)
	r.hold(true) // There is a leader, which has read its settings, and can't yet search.
	set := make(chan error, 1)
	go func() { set <- r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: "other", Views: 1}}) }()
	r.Start(2)
	require.NoError(t, <-set)
	require.EqualValues(t, 6000, r.forecastOf("film"))
	s := r.named()
	require.Equal(t, latest.Streets, s.Streets)
	require.Equal(t, latest.Lines, s.Lines)
	require.NotZero(t, s.Traffic)
	require.NotEqual(t, without.Atlas, s.Atlas, "the atlas lacks the lines")
}

func TestASalvageTakesNothingThatARestoreHasUndone(t *testing.T) {
	t.Parallel()
	r, _, _ := newOriginOnBucket(t, 1, fleet.Config{})
	dir := t.TempDir()
	r.publish("film", 1)
	r.watchFilm(1)
	before := r.forecastOf("film")
	_, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, dir)
	require.NoError(t, err)
	r.setForecast("film", 6000)
	r.Stop(0)

	r.Configs[0].Dir = t.TempDir()
	anew := origin.Refounding{Storage: r.Configs[0].Storage, Bundle: r.Authority.Bundle, TakeBucket: true}
	_, err = anew.Restore(t.Context(), dir, "")
	require.NoError(t, err)
	r.StartAll()
	r.requireViewing(filmWatched(4)) // There is a leader.
	require.Equal(t, before, r.forecastOf("film"))
	r.Stop(0)

	_, err = anew.Salvage(t.Context())
	require.NoError(t, err)
	r.StartAll()
	r.watchFilm(2) // That waits for the salvage's end.
	require.Equal(t, before, r.forecastOf("film"))
}
