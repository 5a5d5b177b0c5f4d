package fleet_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/atlas"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// watchFilm sends a statement of 4 s until a receipt covers it, as a tablet does, and gives the totals.
func (r *rig) watchFilm(number uint64) []fleetapi.Viewing {
	r.havePublished("film")
	entry := viewing.Entry{Month: viewing.MonthOf(time.Now()), Title: "film", Seconds: 4}
	claim := &viewing.Claim{Meter: 7, Statements: []viewing.Statement{{Number: number, Entries: []viewing.Entry{entry}}}}
	for range 10 {
		receipt, err := r.Operator.ClaimViewing(r.t.Context(), claim)
		require.NoError(r.t, err)
		rows, err := r.client.Viewing(r.t.Context(), "") // That saves it.
		require.NoError(r.t, err)
		if receipt.Saved >= number {
			return rows
		}
	}
	require.FailNow(r.t, "no receipt covers the statement")
	return nil
}

func filmWatched(seconds float64) []fleetapi.Viewing {
	return []fleetapi.Viewing{{Month: viewing.MonthOf(time.Now()), Title: "film", Seconds: seconds}}
}

func TestASalvageOfAnOlderSnapshotGoesOnFromTheLatestViewingTimeOnAnyDisk(t *testing.T) {
	t.Parallel()
	whole, older, ctx := t.TempDir(), t.TempDir(), t.Context()
	etcd := origintest.NewMovableEtcd(t, whole)
	r := &rig{t: t, Cluster: origintest.New(t, 3)}
	for i := range r.Configs {
		r.Configs[i].Mount, r.Configs[i].Etcd = fleet.Config{}.Mount, &etcd.Config
	}
	r.StartAll()
	r.client = fleetapi.NewClient(r.Operator)
	r.watchFilm(1)
	first, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, t.TempDir())
	require.NoError(t, err)
	r.Stop(0, 1, 2)
	etcd.Stop()
	require.NoError(t, os.CopyFS(older, os.DirFS(whole)))
	etcd.Start(whole)
	r.StartTrusted(1, 2) // The node that is salvaged misses the rest.
	r.watchFilm(2)
	r.watchFilm(3)
	r.Stop(1, 2)
	for _, config := range r.Configs { // So does a sweep, two minutes later.
		store, err := blob.OpenDisk(filepath.Join(config.Dir, "blobs"), 0)
		require.NoError(t, err)
		require.NoError(t, store.Delete(ctx, first.Blobs))
	}

	etcd.Stop()
	etcd.Start(older)
	_, err = origin.Refounding{Storage: r.Configs[0].Storage, Bundle: r.Authority.Bundle}.SalvageOutside(ctx, etcd.Config)
	require.NoError(t, err)
	r.StartAll()
	require.Equal(t, filmWatched(12), r.watchFilm(3))
	require.Equal(t, filmWatched(16), r.watchFilm(4))
	_, err = backup.Save(ctx, r.Operator, r.Authority.Bundle, t.TempDir())
	require.NoError(t, err)
}

func TestASalvageOfAnOlderFolderGoesOnFromTheBucketsViewingTime(t *testing.T) {
	t.Parallel()
	r, _, _ := newOriginOnBucket(t, 1, fleet.Config{})
	older := t.TempDir()
	r.watchFilm(1)
	r.Stop(0)
	require.NoError(t, os.CopyFS(older, os.DirFS(r.Configs[0].Dir)))
	r.StartAll()
	r.watchFilm(2)
	r.Stop(0)

	r.Configs[0].Dir = older
	_, err := origin.Refounding{Storage: r.Configs[0].Storage, Bundle: r.Authority.Bundle, TakeBucket: true}.Salvage(t.Context())
	require.NoError(t, err)
	r.StartAll()
	require.Equal(t, filmWatched(12), r.watchFilm(3))
}

func TestTheLatestTotalsOutlastTheLossOfAnyOneBlob(t *testing.T) {
	t.Parallel()
	// Without the marks, a tablet's first statement can't be told from a repeat.
	unsure := filmWatched(4)[0]
	unsure.Month = "unsure/" + unsure.Month
	for lost := range 2 {
		r := newOrigin(t, 1, fleet.Config{})
		r.watchFilm(1)
		saved, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, t.TempDir())
		require.NoError(t, err)
		require.Len(t, saved.Blobs, 2)
		r.lose(catalogue.Blobs, saved.Blobs[lost])
		require.Contains(t, [][]fleetapi.Viewing{filmWatched(8), append(filmWatched(4), unsure)}, r.watchFilm(2))
	}
}

func TestForecastsAndLinesComeBackFromABackup(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx, dir := newOrigin(t, 1, fleet.Config{}), t.Context(), t.TempDir()
		r.publish("hit", 1)
		require.NoError(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: "hit", Views: 5000}}))
		_, err := r.client.SetLines(ctx, []fleetapi.Line{{Line: atlas.Line{Name: "7"}, Polyline: "??_ibE_ibE"}})
		require.NoError(t, err)
		before, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, dir)
		require.NoError(t, err)
		r.Stop(0)
		r.Configs[0].Dir = t.TempDir()
		_, err = origin.Restore(ctx, dir, r.Configs[0].Storage, r.Authority.Bundle)
		require.NoError(t, err)
		r.StartAll()

		titles, err := r.Operator.Titles(ctx)
		require.NoError(t, err)
		require.EqualValues(t, 5000, titles[0].ForecastInUse())
		at := slices.IndexFunc(before.Records, func(record originapi.Record) bool { return string(record.Key) == settingsKey })
		var settings struct{ Lines title.Hash }
		require.NoError(t, fleetapi.Unpack(before.Records[at].Value, &settings))
		lines, err := r.Operator.Blob(ctx, settings.Lines)
		require.NoError(t, err)
		var stored struct{ Value []fleetapi.Line }
		require.NoError(t, fleetapi.Unpack(lines, &stored))
		require.Equal(t, "7", stored.Value[0].Name)
	})
}

// salvageWithReplacedForecasts salvages an outside etcd from a time when the film's forecast was 5000. It has been 6000 since.
func salvageWithReplacedForecasts(t *testing.T) *rig {
	r := newSalvageRig(t, 1)
	r.publish("film", 1)
	r.setForecast("film", 5000)
	first, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, t.TempDir())
	require.NoError(t, err)
	snapshot := r.snapshot()
	r.StartAll()
	r.setForecast("film", 6000)
	r.stopAll()
	r.sweep(first.Blobs...)
	r.salvage(snapshot)
	r.StartAll()
	r.watchFilm(1) // That waits for the salvage's end.
	return r.rig
}

func TestASalvageGoesOnFromForecastsThatWereChangedSinceItsSnapshot(t *testing.T) {
	t.Parallel()
	require.EqualValues(t, 6000, salvageWithReplacedForecasts(t).forecastOf("film"))
}

func TestASalvagedEtcdLetsGoOfBlobsThatWereSweptSinceItsSnapshot(t *testing.T) {
	t.Parallel()
	r := salvageWithReplacedForecasts(t)
	_, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, t.TempDir())
	require.NoError(t, err)
	r.AwaitHealed()
}

func TestASalvageKeepsTheBlobsThatOnlyOtherNodesHave(t *testing.T) {
	t.Parallel()
	r, ctx := newOrigin(t, 3, fleet.Config{}), t.Context()
	r.publish("film", 1)
	r.setForecast("film", 777)
	r.AwaitHealed()
	before, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, t.TempDir())
	require.NoError(t, err)
	at := slices.IndexFunc(before.Records, func(record originapi.Record) bool { return string(record.Key) == settingsKey })
	var named namedBlobs
	require.NoError(t, fleetapi.Unpack(before.Records[at].Value, &named))
	r.Stop(0, 1, 2)
	require.NoError(t, r.blobsOf(0).Delete(ctx, []title.Hash{named.Forecasts}))
	for _, config := range r.Configs[1:] {
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(config.Dir, "etcd")), os.Remove(filepath.Join(config.Dir, "member.json"))))
	}
	_, err = origin.Salvage(ctx, r.Configs[0].Storage, r.Authority.Bundle)
	require.NoError(t, err)
	r.StartAll()
	r.watchFilm(1) // That waits for the salvage's end.
	after, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, t.TempDir())
	require.NoError(t, err)
	require.Contains(t, after.Blobs, named.Forecasts)
}
