package fleet_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/keep/origin/outside"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/atlas"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

const settingsKey = "fleet/followed/settings"

// namedBlobs is the part of the settings that every release with viewing time knows.
type namedBlobs struct {
	Streets, Traffic, Forecasts, Model, Lines, Atlas, Meters title.Hash
	Viewing                                                  map[string]title.Hash
}

// salvageRig is an origin on an outside etcd.
type salvageRig struct {
	*rig
	etcd       *origintest.MovableEtcd
	etcdFolder string
}

func newSalvageRig(t *testing.T, nodes int) *salvageRig {
	r := &salvageRig{rig: &rig{t: t, Cluster: origintest.New(t, nodes)}, etcdFolder: t.TempDir()}
	r.etcd = origintest.NewMovableEtcd(t, r.etcdFolder)
	for i := range r.Configs {
		r.Configs[i].Mount, r.Configs[i].Etcd = fleet.Config{}.Mount, &r.etcd.Config
	}
	r.StartAll()
	r.client = fleetapi.NewClient(r.Operator)
	return r
}

func (r *salvageRig) stopAll() {
	for node := range r.Configs {
		r.Stop(node)
	}
}

// snapshot stops the nodes, and gives a copy of etcd's folder.
func (r *salvageRig) snapshot() string {
	r.stopAll()
	r.etcd.Stop()
	copied := r.t.TempDir()
	require.NoError(r.t, os.CopyFS(copied, os.DirFS(r.etcdFolder)))
	r.etcd.Start(r.etcdFolder)
	return copied
}

// salvage needs the nodes stopped, and leaves them so.
func (r *salvageRig) salvage(snapshot string) {
	r.etcd.Stop()
	r.etcdFolder = snapshot
	r.etcd.Start(snapshot)
	_, err := origin.Refounding{Storage: r.Configs[0].Storage, Bundle: r.Authority.Bundle}.SalvageOutside(r.t.Context(), r.etcd.Config)
	require.NoError(r.t, err)
}

func (r *salvageRig) dial() *clientv3.Client {
	etcd, err := outside.Dial(r.etcd.Config)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _ = etcd.Close() })
	return etcd
}

func (r *salvageRig) named() (named namedBlobs) {
	etcd := r.dial()
	defer etcd.Close()
	found, err := etcd.Get(r.t.Context(), settingsKey)
	require.NoError(r.t, err)
	require.NoError(r.t, fleetapi.Unpack(found.Kvs[0].Value, &named))
	return named
}

// putAsEarlierRelease writes settings without their stamp.
func (r *salvageRig) putAsEarlierRelease(named namedBlobs) {
	packed, err := fleetapi.Pack(named)
	require.NoError(r.t, err)
	_, err = r.dial().Put(r.t.Context(), settingsKey, string(packed))
	require.NoError(r.t, err)
}

func (r *rig) blobsOf(node int) *blob.Disk {
	store, err := blob.OpenDisk(filepath.Join(r.Configs[node].Dir, "blobs"), 0)
	require.NoError(r.t, err)
	return store
}

// sweep deletes blobs from stopped nodes.
func (r *rig) sweep(digests ...title.Hash) {
	for node := range r.Configs {
		require.NoError(r.t, r.blobsOf(node).Delete(r.t.Context(), digests))
	}
}

// packOf gives the file that has a stopped node's copy of a blob.
func (r *rig) packOf(node int, digest title.Hash) (path string, content []byte) {
	packs, err := filepath.Glob(filepath.Join(r.Configs[node].Dir, "blobs", "*.pack"))
	require.NoError(r.t, err)
	for _, path := range packs {
		content, err := os.ReadFile(path)
		require.NoError(r.t, err)
		if bytes.Contains(content, digest[:]) {
			return path, content
		}
	}
	require.FailNow(r.t, "no pack has the blob")
	return "", nil
}

// damage flips a bit of a lone node's blob.
func (r *rig) damage(digest title.Hash) {
	path, content := r.packOf(0, digest)
	content[len(content)-1] ^= 1
	require.NoError(r.t, os.WriteFile(path, content, 0o600))
}

// makeUnreadable puts a link that leads to itself in the place of a blob's pack.
func (r *rig) makeUnreadable(node int, digest title.Hash) (pack string) {
	pack, _ = r.packOf(node, digest)
	require.NoError(r.t, os.Remove(pack))
	require.NoError(r.t, os.Symlink(pack, pack))
	return pack
}

func (r *rig) setForecast(name string, views float64) {
	require.NoError(r.t, r.client.SetForecasts(r.t.Context(), []fleetapi.Forecast{{Title: name, Views: views}}))
}

func (r *rig) forecastOf(name string) float64 {
	titles, err := r.Operator.Titles(r.t.Context())
	require.NoError(r.t, err)
	return titles[slices.IndexFunc(titles, func(entry originapi.Title) bool { return entry.Name == name })].ForecastInUse()
}

func (r *rig) requireViewing(want []fleetapi.Viewing) {
	rows, err := r.client.Viewing(r.t.Context(), "")
	require.NoError(r.t, err)
	require.Equal(r.t, want, rows)
}

func TestASalvageNeverGoesBackToAnEarlierSave(t *testing.T) {
	t.Parallel()
	r := newSalvageRig(t, 1)
	r.publish("film", 1)
	r.setForecast("film", 5000)
	r.setForecast("film", 6000)
	r.watchFilm(1)
	r.watchFilm(2)
	snapshot := r.snapshot()
	latest := r.named()
	r.damage(latest.Meters)
	r.damage(latest.Forecasts)
	r.salvage(snapshot)
	r.StartAll()
	r.requireViewing(filmWatched(8))
	require.Equal(t, latest.Forecasts, r.named().Forecasts)
}

// An earlier release's saves have no stamp, and it never deletes those of a later release.
func TestASalvageReplacesAnEarlierReleasesSaveOnlyByOneThatCoversIt(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name        string
		theirs      uint64
		wantSeconds float64
	}{{"theirs is ahead", 3, 12}, {"theirs is behind", 1, 8}} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			r := newSalvageRig(t, 1)
			r.setForecast("film", 1)
			snapshot := r.snapshot()
			r.StartAll()
			r.watchFilm(1)
			r.watchFilm(2)
			r.stopAll()

			r.salvage(snapshot)
			r.putAsEarlierRelease(r.saveAsEarlierRelease(test.theirs))
			r.StartAll()
			r.requireViewing(filmWatched(test.wantSeconds))
		})
	}
}

// saveAsEarlierRelease stores the totals and marks after some of watchFilm's statements.
func (r *salvageRig) saveAsEarlierRelease(statements uint64) namedBlobs {
	put := func(value any) title.Hash {
		packed, err := fleetapi.Pack(struct{ Value any }{value})
		require.NoError(r.t, err)
		require.NoError(r.t, r.blobsOf(0).Put(r.t.Context(), []title.Object{title.NewObject(packed)}))
		return title.Sum(packed)
	}
	row := filmWatched(4 * float64(statements))[0]
	return namedBlobs{
		Viewing: map[string]title.Hash{row.Month: put(viewing.Seconds{row.Title: row.Seconds})},
		Meters:  put(viewing.Marks{7: {Number: statements, Day: 1}}),
	}
}

func TestASalvageGoesOnFromTheLatestOfEachSettingThatIsGone(t *testing.T) {
	t.Parallel()
	r, ctx := newSalvageRig(t, 3), t.Context()
	city, _, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	setAll := func(line string, views float64) []title.Hash {
		r.load(city, true)
		r.setForecast("film", views)
		_, err := r.client.SetLines(ctx, []fleetapi.Line{{Line: atlas.Line{Name: line}, Polyline: "??_ibE_ibE"}})
		require.NoError(t, err)
		s := r.named()
		return []title.Hash{s.Streets, s.Traffic, s.Forecasts, s.Lines, s.Model, s.Atlas}
	}
	r.hold(true)
	r.publish("film", 1)
	first := setAll("7", 5000)
	snapshot := r.snapshot()
	r.StartAll()
	setAll("8", 6000)
	latest := setAll("9", 7000)
	traffic := r.journeysIn(latest[1])
	require.Positive(t, traffic)
	r.stopAll()
	r.sweep(first...)
	r.salvage(snapshot)

	r.StartTrusted(0, 1)
	r.AwaitReady(0, 1)
	r.hold(true) // The settings are written before the search can end.
	r.Start(2)
	r.setForecast("other", 1)
	require.EqualValues(t, 7000, r.forecastOf("film"))
	s := r.named()
	require.Equal(t, []title.Hash{latest[0], latest[3]}, []title.Hash{s.Streets, s.Lines})
	require.Equal(t, traffic, r.journeysIn(s.Traffic))
	r.Await(func() error {
		_, err := backup.Save(ctx, r.Operator, r.Authority.Bundle, t.TempDir())
		return err
	})
}

func (r *rig) journeysIn(traffic title.Hash) int {
	packed, err := r.Operator.Blob(r.t.Context(), traffic)
	require.NoError(r.t, err)
	var stored struct{ Value struct{ Journeys []any } }
	require.NoError(r.t, fleetapi.Unpack(packed, &stored))
	return len(stored.Value.Journeys)
}

func TestViewingGoesOnAfterASalvageBesideOneNodesUnreadablePack(t *testing.T) {
	t.Parallel()
	r := newSalvageRig(t, 3)
	r.watchFilm(1)
	swept := r.named().Meters
	r.watchFilm(2)
	snapshot := r.snapshot()
	r.StartAll()
	r.watchFilm(3)
	r.AwaitHealed()
	r.stopAll()
	r.sweep(swept)
	r.makeUnreadable(1, r.named().Meters)
	r.salvage(snapshot)
	r.StartAll()
	require.Equal(t, filmWatched(16), r.watchFilm(4))
}

func TestALoneSalvagedNodeNamesTheRemedyForItsUnreadablePack(t *testing.T) {
	t.Parallel()
	r := newSalvageRig(t, 1)
	r.watchFilm(1)
	snapshot := r.snapshot()
	pack := r.makeUnreadable(0, r.named().Meters)
	r.salvage(snapshot)
	r.StartAll()
	impatient := fleetapi.NewClient(originapi.New(r.Addresses, r.Credential(trust.RoleOperator, "impatient"), originapi.Options{Patience: time.Second}))
	r.Await(func() error {
		_, err := impatient.Viewing(t.Context(), "")
		if err == nil || !strings.Contains(err.Error(), "move them away") {
			return fmt.Errorf("the answer is: %w", err)
		}
		return nil
	})
	r.stopAll()
	require.NoError(t, os.Remove(pack))
	r.StartAll()
	r.requireViewing(filmWatched(4))
}
