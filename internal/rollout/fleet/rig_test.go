package fleet_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/ap"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/check"
)

// A disk holds about a third of the catalogue.
const (
	titles     = 6
	chunks     = 40
	chunkBytes = 4096
	quota      = 80 * chunkBytes
)

// rig is an origin and a town of real access points, all in this process.
type rig struct {
	*origintest.Cluster
	t      *testing.T
	client *fleetapi.Client
	city   *scenario.City
	sites  []*site
	record history.Sink
	// filled counts the bytes that all sites have fetched for placements.
	filled atomic.Int64
}

type site struct {
	config ap.Config
	daemon *ap.Daemon
	stop   func()
	// starved keeps it from fetching chunks.
	starved atomic.Bool
}

// newOrigin starts an origin with no access points.
func newOrigin(t *testing.T, nodes int, config fleet.Config) *rig {
	r := &rig{t: t, Cluster: origintest.New(t, nodes), record: config.History}
	for i := range r.Configs {
		r.Configs[i].Mount, r.Configs[i].History = config.Mount, r.record
	}
	r.StartAll()
	r.client = fleetapi.NewClient(r.Operator)
	return r
}

// checked gives a history that is judged when the test ends.
func checked(t *testing.T) history.Sink {
	path := filepath.Join(t.TempDir(), "history")
	writer, err := history.Append(path)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, writer.Close())
		report, err := check.Files(check.DefaultSlack, path)
		require.NoError(t, err)
		require.NotEmpty(t, report.Activations)
		require.Zero(t, report.Violations, "%+v", report.Promises)
	})
	return writer.Record
}

// newTown also loads a town, starts its access points, and waits for its titles to be placed.
func newTown(t *testing.T, nodes int, config fleet.Config) *rig {
	config.History = checked(t)
	r := newOrigin(t, nodes, config)
	var err error
	r.city, _, err = citygen.Generate(citygen.Town())
	require.NoError(t, err)
	for i := range r.city.APs {
		r.city.APs[i].StorageGB = quota / 1e9
	}
	r.load(r.city, false)
	r.hold(true)
	for _, place := range r.city.APs {
		r.enrol(place.Name)
	}
	for i := range titles {
		r.publish(fmt.Sprint("film ", i), uint64(i))
	}
	r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == len(r.sites) })
	r.hold(false)
	r.settle()
	return r
}

func (r *rig) load(city *scenario.City, replaceTraffic bool) fleetapi.Loaded {
	loaded, err := r.client.LoadCity(r.t.Context(), city, replaceTraffic)
	require.NoError(r.t, err)
	return loaded
}

func (r *rig) hold(held bool) {
	require.NoError(r.t, r.client.Hold(r.t.Context(), fleetapi.Hold{Held: held}))
}

func (r *rig) publish(name string, seed uint64) {
	r.Publish(origintest.Draft(name, seed, chunks, chunkBytes))
}

func (r *rig) credential(name string) *trust.Credential {
	tokens, err := r.client.Tokens(r.t.Context(), []string{name})
	require.NoError(r.t, err)
	credential, err := r.Operator.Enrol(r.t.Context(), r.Authority.Bundle, trust.Token(tokens[0].Token))
	require.NoError(r.t, err)
	return credential
}

// enrol starts the access point with the next index.
func (r *rig) enrol(name string) {
	s := &site{}
	s.config = ap.Config{
		Dir: r.t.TempDir(), Credential: r.credential(name), Origins: r.Addresses, Quota: quota, History: r.record,
		Links: serve.Config{RadioRate: 1e7, LinkRate: 1e7, BackhaulRate: 1e7}, WrapTransport: s.wrap,
		Log: slog.New(slog.NewTextHandler(r.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("ap", name),
	}
	s.config.OnTransfer = func(t ap.Transfer) {
		if t.Fill {
			r.filled.Add(t.Bytes)
		}
	}
	r.sites = append(r.sites, s)
	r.powerUp(len(r.sites) - 1)
}

// powerUp starts access points, each on a new port.
func (r *rig) powerUp(aps ...int) {
	for _, i := range aps {
		s := r.sites[i]
		listener, err := wire.Listen(r.t.Context(), "127.0.0.1:0")
		require.NoError(r.t, err)
		s.config.Listener, s.config.Address = listener, listener.Addr().String()
		daemon, err := ap.New(s.config)
		require.NoError(r.t, err)
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error, 1)
		go func() { done <- daemon.Run(ctx) }()
		s.daemon, s.stop = daemon, sync.OnceFunc(func() { cancel(); require.NoError(r.t, <-done) })
		r.t.Cleanup(s.stop)
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func (s *site) wrap(next http.RoundTripper) http.RoundTripper {
	return roundTripper(func(r *http.Request) (*http.Response, error) {
		for s.starved.Load() && (strings.HasPrefix(r.URL.Path, originapi.PathChunks) || strings.HasPrefix(r.URL.Path, apapi.PathPeerChunks)) {
			if time.Sleep(10 * time.Millisecond); r.Context().Err() != nil {
				return nil, r.Context().Err()
			}
		}
		return next.RoundTrip(r)
	})
}

func (r *rig) starve(starved bool) {
	for _, s := range r.sites {
		s.starved.Store(starved)
	}
}

func (r *rig) await(done func(*fleetapi.Status) bool) fleetapi.Status {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), origintest.Patience)
	defer cancel()
	status, err := r.client.Wait(ctx, done)
	require.NoError(r.t, err, "%+v, repair %+v", status, status.Repair)
	return status
}

func (r *rig) settle() fleetapi.Status {
	r.t.Helper()
	return r.await(func(s *fleetapi.Status) bool { return s.Settled })
}

func leaderOf(s *fleetapi.Status) int {
	return slices.IndexFunc(s.Origins, func(o fleetapi.Origin) bool { return o.Leader })
}

// outlook asks as a tablet does, with no credential.
func (r *rig) outlook() (outlook fleetapi.Outlook) {
	client := originapi.New(r.Addresses, r.Authority.Bundle, originapi.Options{Patience: origintest.Patience})
	defer client.Close()
	require.NoError(r.t, client.Call(r.t.Context(), wire.CBOR, http.MethodGet, fleetapi.PathOutlook, nil, &outlook))
	return outlook
}

func digestOf(t *testing.T, p *fleetapi.Placement) title.Hash {
	digest, err := title.ParseHash(p.Digest)
	require.NoError(t, err)
	return digest
}

func (r *rig) download(p *fleetapi.Placement) *placement.Placement {
	encoded, err := r.Operator.Blob(r.t.Context(), digestOf(r.t, p))
	require.NoError(r.t, err)
	decoded, err := placement.Decode(encoded)
	require.NoError(r.t, err)
	return decoded
}

// requireServed checks that each required access point offers just what the active placement gives it.
func (r *rig) requireServed(status fleetapi.Status) *placement.Placement {
	r.t.Helper()
	p := r.download(status.Active)
	for i, s := range r.sites {
		if p.Requires(int32(i)) {
			require.ElementsMatch(r.t, slices.Collect(p.Share(int32(i)).Chunks()), s.daemon.Offered(), "access point %d", i)
		}
	}
	return p
}

func (r *rig) copiesOf(name string) (total int) {
	copies, err := r.client.Copies(r.t.Context(), name)
	require.NoError(r.t, err)
	for _, n := range copies.Tracks[0].ByPosition {
		total += int(n)
	}
	return total
}
