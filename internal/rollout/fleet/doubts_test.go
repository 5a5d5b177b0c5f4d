package fleet_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func generatedTown(t *testing.T) *scenario.City {
	city, _, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	return city
}

func (r *salvageRig) awaitModelAndAtlas() {
	r.Await(func() error {
		s := r.named()
		_, noModel := r.Operator.Blob(r.t.Context(), s.Model)
		_, noAtlas := r.Operator.Blob(r.t.Context(), s.Atlas)
		return errors.Join(noModel, noAtlas)
	})
}

// awaitAtlas returns once the leader has drawn the first.
func (r *salvageRig) awaitAtlas() {
	r.Await(func() error {
		if r.named().Atlas == (title.Hash{}) {
			return errors.New("there is no atlas")
		}
		return nil
	})
}

func TestTheFlowModelAndAtlasAreMadeAnewWhileANodeThatMayHaveThemIsAway(t *testing.T) {
	t.Parallel()
	r := newSalvageRig(t, 3)
	r.load(generatedTown(t), true)
	r.awaitAtlas()
	r.AwaitHealed()
	snapshot := r.snapshot()
	lost := r.named()
	r.sweep(lost.Model, lost.Atlas)
	r.salvage(snapshot)
	r.StartTrusted(0, 1)
	r.AwaitReady(0, 1)
	r.Await(func() error {
		if r.named().Traffic == lost.Traffic { // The model is saved with it, and may have the same bytes as before.
			return errors.New("the model has not been made anew")
		}
		return nil
	})
	r.awaitModelAndAtlas()
}

func TestPlansAndBackupsGoOnAfterASalvageBesideOneNodesUnreadablePack(t *testing.T) {
	t.Parallel()
	r, ctx := newSalvageRig(t, 3), t.Context()
	r.city = generatedTown(t)
	r.load(r.city, true)
	for _, place := range r.city.APs {
		r.enrol(place.Name)
	}
	r.publish("film 0", 0)
	before := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Active != nil })
	r.setForecast("film 0", 1)
	replaced := r.named().Forecasts
	r.setForecast("film 0", 2)
	r.awaitAtlas()
	r.AwaitHealed()
	snapshot := r.snapshot()
	r.sweep(replaced, r.named().Model, r.named().Atlas, digestOf(t, before.Active))
	garbage := title.NewObject([]byte("nothing names this"))
	require.NoError(t, r.blobsOf(1).Put(ctx, []title.Object{garbage}))
	r.makeUnreadable(1, garbage.Hash)
	r.salvage(snapshot)
	r.StartAll()

	r.await(func(s *fleetapi.Status) bool { return s.Active != nil && s.Active.Number != before.Active.Number })
	r.awaitModelAndAtlas()
	r.Await(func() error {
		_, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, t.TempDir())
		return err
	})
}

func TestASalvageLetsGoOfNoSettingThatMayBeInAnUnreadablePack(t *testing.T) {
	t.Parallel()
	r := newSalvageRig(t, 3)
	r.setForecast("film", 5000)
	r.AwaitHealed()
	snapshot := r.snapshot()
	forecasts := r.named().Forecasts
	_, content := r.packOf(1, forecasts)
	pack := r.makeUnreadable(1, forecasts)
	r.sweep(forecasts)
	r.salvage(snapshot)
	r.StartAll()
	r.watchFilm(1) // That waits for the search, and for an attempt to end the salvage.
	r.stopAll()
	require.NoError(t, os.Remove(pack))
	require.NoError(t, os.WriteFile(pack+".whole", content, 0o600))
	require.NoError(t, os.Rename(pack+".whole", pack))
	r.StartAll()
	saved, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, t.TempDir())
	require.NoError(t, err)
	require.Contains(t, saved.Blobs, forecasts)
}

func TestASalvageRefusesAFolderWhoseUnreadablePackMayHaveABlob(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
		r.setForecast("film", 5000)
		saved, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, t.TempDir())
		require.NoError(t, err)
		r.Stop(0)
		pack := r.makeUnreadable(0, saved.Blobs[0])
		_, err = origin.Salvage(ctx, r.Configs[0].Storage, r.Authority.Bundle)
		require.ErrorContains(t, err, "move it away")
		require.NoError(t, os.Remove(pack))
		_, err = origin.Salvage(ctx, r.Configs[0].Storage, r.Authority.Bundle)
		require.NoError(t, err)
	})
}

func TestTrafficThatASalvageFindsLeavesOutTheSitesThatItForgot(t *testing.T) {
	t.Parallel()
	r, city := newSalvageRig(t, 1), generatedTown(t)
	const remembered = 5
	fewer := *city
	fewer.APs, fewer.History.Vehicles = city.APs[:remembered], nil
	r.load(&fewer, true)
	swept := r.named().Traffic
	snapshot := r.snapshot()
	r.StartAll()
	r.load(city, true)
	r.stopAll()
	r.sweep(swept)
	r.salvage(snapshot)
	r.StartAll()
	r.watchFilm(1) // That waits for the search.

	packed, err := r.Operator.Blob(t.Context(), r.named().Traffic)
	require.NoError(t, err)
	var stored struct {
		Value struct {
			Journeys [][][3]float64
			Crowds   []any
		}
	}
	require.NoError(t, fleetapi.Unpack(packed, &stored))
	contacts := slices.Concat(stored.Value.Journeys...)
	require.NotEmpty(t, contacts)
	for _, contact := range contacts {
		require.Less(t, int(contact[0]), remembered, "the next site to be registered would have this contact")
	}
	require.Len(t, stored.Value.Crowds, remembered)
}
