package tablet

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/offer/ap"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// A town is a real origin node and real access points, for a test in which none of them misbehaves.
type town struct {
	cluster  *origintest.Cluster
	fleet    *fleetapi.Client
	sites    []*Contact
	versions map[string]uint64
}

// newTown gives a world that is made of a town. It needs virtual time.
func newTown(t *testing.T) *world {
	cluster := origintest.Start(t, 1, fleet.Config{}.Mount)
	w := emptyWorld(t, cluster.Authority)
	w.origin, w.town = cluster.Addresses[0], &town{cluster: cluster, fleet: fleetapi.NewClient(cluster.Operator), versions: map[string]uint64{}}
	return w
}

func (w *world) publishInTown(p *publish.Package) *publish.Package {
	var objects []title.Object
	for track := range p.Manifest.Tracks {
		for index := range p.Manifest.Tracks[track].Chunks {
			b, err := p.Chunk(track, index)
			require.NoError(w, err)
			objects = append(objects, title.NewObject(b))
		}
	}
	p.Manifest.SetVersion(w.town.cluster.Publish(p.Manifest, objects).Version)
	w.town.versions[p.Manifest.Name] = p.Manifest.Version
	return p
}

// realSite gives an access point, once all that has been published is placed. The first call starts the town's.
func (w *world) realSite() *Contact {
	const sites, quota = 2, 1e8
	town := w.town
	if town.sites == nil {
		config := citygen.Town()
		config.APs = sites
		city, _, err := citygen.Generate(config)
		require.NoError(w, err)
		for i := range city.APs {
			city.APs[i].StorageGB = quota / 1e9
		}
		_, err = town.fleet.LoadCity(w.Context(), city, false)
		require.NoError(w, err)
		for i, place := range city.APs {
			town.sites = append(town.sites, &Contact{AP: int32(i), Address: w.startSite(place.Name, quota)})
		}
	}
	patience, cancel := context.WithTimeout(w.Context(), origintest.Patience)
	defer cancel()
	status, err := town.fleet.Wait(patience, func(s *fleetapi.Status) bool { return s.Fleet.Up == sites && s.Settled })
	require.NoError(w, err, "%+v", status)
	return town.sites[0]
}

func (w *world) startSite(name string, quota int64) (address string) {
	cluster := w.town.cluster
	tokens, err := w.town.fleet.Tokens(w.Context(), []string{name})
	require.NoError(w, err)
	credential, err := cluster.Operator.Enrol(w.Context(), cluster.Authority.Bundle, trust.Token(tokens[0].Token))
	require.NoError(w, err)
	listener, err := wire.Listen(w.Context(), "127.0.0.1:0")
	require.NoError(w, err)
	daemon, err := ap.New(ap.Config{
		Dir: w.TempDir(), Credential: credential, Origins: cluster.Addresses, Quota: quota,
		Listener: listener, Address: listener.Addr().String(),
		Links: serve.Config{RadioRate: 1e8, LinkRate: 1e8, BackhaulRate: 1e8},
		Log:   slog.New(slog.NewTextHandler(w.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	require.NoError(w, err)
	w.background(daemon.Run)
	return listener.Addr().String()
}
