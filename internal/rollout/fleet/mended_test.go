package fleet_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func (r *rig) mendFrom(dir string) {
	_, err := backup.Mend(r.t.Context(), r.Operator, dir)
	require.NoError(r.t, err)
}

// withMendedForecasts has a leader that did without the forecast of "film", which is 7777.
func withMendedForecasts(t *testing.T) *rig {
	r, ctx, dir := newOrigin(t, 1, fleet.Config{}), t.Context(), t.TempDir()
	r.publish("film", 1)
	require.NoError(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: "film", Views: 7777}}))
	saved, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, dir)
	require.NoError(t, err)
	r.lose(catalogue.Blobs, saved.Blobs...)
	require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "quay", StorageGB: 1, BackhaulMbps: 100}}))
	r.enrol("quay")
	r.await(func(s *fleetapi.Status) bool { return s.Active != nil && s.Problem != "" })
	r.mendFrom(dir)
	return r
}

func TestACommandAfterAMendBuildsOnWhatWasMended(t *testing.T) {
	t.Parallel()
	r := withMendedForecasts(t)
	require.NoError(t, r.client.SetForecasts(t.Context(), []fleetapi.Forecast{{Title: "other", Views: 5}}))
	titles, err := r.Operator.Titles(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 7777, titles[0].ForecastInUse())
}

func TestTheStatusNoLongerCallsAMendedBlobLost(t *testing.T) {
	t.Parallel()
	withMendedForecasts(t).await(func(s *fleetapi.Status) bool { return s.Problem == "" })
}

func TestViewingTimeThatANewEraWroteOffOutlastsPruningAndCanBeMended(t *testing.T) {
	t.Parallel()
	for name, writeOff := range map[string]func(*rig){"a salvage": (*rig).salvageWithoutBlobs, "a restore": (*rig).restoreWithoutBlobs} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, ctx, dir := newOrigin(t, 1, fleet.Config{}), t.Context(), t.TempDir()
			nightly := func() []string {
				saved, err := backup.Options{Keep: 1, Reread: backup.DefaultReread}.Save(ctx, r.Operator, r.Authority.Bundle, dir)
				require.NoError(t, err)
				return saved.Notes
			}
			r.watchFilm(1)
			nightly()
			writeOff(r)
			rows, err := r.client.Viewing(ctx, "")
			require.NoError(t, err)
			require.True(t, rows[0].Incomplete)

			require.Len(t, nightly(), 1)
			require.Len(t, nightly(), 1, "only one snapshot is spared")
			r.mendFrom(dir)
			r.watchFilm(2) // A leader that did without the marks saves nothing more, so the tablet sends this again.
			require.Equal(t, filmWatched(8), r.watchFilm(2))
			require.Empty(t, nightly())
		})
	}
}

func TestLostMarksAreWrittenOffThoughNobodyWatches(t *testing.T) {
	t.Parallel()
	r, ctx, dir := newOrigin(t, 1, fleet.Config{}), t.Context(), t.TempDir()
	r.watchFilm(1)
	_, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, dir)
	require.NoError(t, err)
	r.lose(catalogue.Blobs)
	rows, err := r.client.Viewing(ctx, "")
	require.NoError(t, err)
	require.True(t, rows[0].Incomplete)
	r.AwaitHealed()

	r.mendFrom(dir)
	r.watchFilm(1)
	require.Equal(t, filmWatched(8), r.watchFilm(2), "the mended marks still tell a repeat")
}

func (r *rig) salvageWithoutBlobs() {
	r.lose(catalogue.Blobs)
	r.Stop(0)
	_, err := origin.Refounding{Storage: r.Configs[0].Storage, Bundle: r.Authority.Bundle}.Salvage(r.t.Context())
	require.NoError(r.t, err)
	r.StartAll()
}

func (r *rig) restoreWithoutBlobs() {
	ctx, damaged := r.t.Context(), r.t.TempDir()
	saved, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, damaged)
	require.NoError(r.t, err)
	store, err := blob.OpenDisk(filepath.Join(damaged, "blobs"), 0)
	require.NoError(r.t, err)
	require.NoError(r.t, store.Delete(ctx, saved.Blobs))
	r.Stop(0)
	r.Configs[0].Dir = r.t.TempDir()
	_, err = origin.Restore(ctx, damaged, r.Configs[0].Storage, r.Authority.Bundle)
	require.ErrorIs(r.t, err, backup.ErrIncomplete)
	r.StartAll()
}

func TestTheLeaderSeesAMendedManifest(t *testing.T) {
	t.Parallel()
	r, dir := newOrigin(t, 1, fleet.Config{}), t.TempDir()
	r.publish("film", 1)
	_, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, dir)
	require.NoError(t, err)
	r.lose(catalogue.Titles)
	r.await(func(s *fleetapi.Status) bool { return s.Problem != "" })
	r.mendFrom(dir)
	r.await(func(s *fleetapi.Status) bool { return s.Problem == "" && s.Titles == 1 })
}

func TestMendedForecastsJoinThoseThatWereSetMeanwhile(t *testing.T) {
	t.Parallel()
	r, ctx, dir := newOrigin(t, 1, fleet.Config{}), t.Context(), t.TempDir()
	r.publish("film", 1)
	r.publish("other", 2)
	require.NoError(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: "film", Views: 7777}, {Title: "other", Views: 8888}}))
	_, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, dir)
	require.NoError(t, err)
	r.lose(catalogue.Blobs)
	require.NoError(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: "other", Views: 5}}))
	r.Await(func() error { // With no backup to mend from, this is how an origin becomes whole again.
		_, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, t.TempDir())
		return err
	})
	r.mendFrom(dir)
	r.Await(func() error {
		titles, err := r.Operator.Titles(ctx)
		if err == nil && (titles[0].ForecastInUse() != 7777 || titles[1].ForecastInUse() != 5) {
			err = fmt.Errorf("the forecasts are %v and %v", titles[0].ForecastInUse(), titles[1].ForecastInUse())
		}
		return err
	})
}
