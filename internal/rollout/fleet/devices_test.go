package fleet_test

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/tablet"
)

func (r *rig) enrolTablet(name string) *trust.Credential {
	tokens, err := r.Operator.Tokens(r.t.Context(), trust.RoleTablet, []string{name})
	require.NoError(r.t, err)
	credential, err := r.Operator.Enrol(r.t.Context(), r.Authority.Bundle, tokens[0])
	require.NoError(r.t, err)
	return credential
}

// park runs a tablet, with no cellular, at the first access point.
func (r *rig) park(config tablet.Config) (_ *tablet.Tablet, stop func()) {
	config.Locator, config.Physics = tablet.Gateway{Address: r.sites[0].config.Address}, tablet.DefaultPhysics()
	parked, err := tablet.New(config)
	require.NoError(r.t, err)
	ctx, cancel := context.WithCancel(r.t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- parked.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(r.t, <-stopped)
	})
	r.t.Cleanup(stop)
	return parked, stop
}

func (r *rig) scrape() string {
	answer, err := r.Operator.Do(r.t.Context(), originapi.Request{Method: http.MethodGet, Path: originapi.PathMetrics})
	require.NoError(r.t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	require.NoError(r.t, err)
	return string(text)
}

func TestDevicesAreListedAndGoQuietAcrossLeaders(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var ahead atomic.Int64
		var etcd atomic.Pointer[clientv3.Client]
		config := fleet.Config{Note: 150 * time.Millisecond, Clock: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }}
		r, ctx := &rig{t: t, Cluster: origintest.Start(t, 1, func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
			etcd.Store(host.Etcd)
			return config.Mount(ctx, host)
		})}, t.Context()
		r.client = fleetapi.NewClient(r.Operator)
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "Quay"}, {Name: "Mill"}}))
		r.enrol("Quay")
		r.enrolTablet("boxed")
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 })
		_, stop := r.park(tablet.Config{Bundle: r.enrolTablet("seat").AsBundle(), Vehicle: "bus 7"})
		depot := r.Client(r.enrolTablet("depot"))
		for _, vehicle := range []string{"bus 8", "bus 9"} { // as over cellular
			require.NoError(t, depot.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathCheckIn, device.CheckIn{Version: "v0.1", Vehicle: vehicle}, nil))
		}
		listed := r.awaitDevices(nil, "ap/Mill/ new behind=false", "ap/Quay/ heard behind=false", "tablet/boxed/ new behind=false",
			"tablet/depot/bus 8 heard behind=false", "tablet/depot/bus 9 heard behind=false", "tablet/seat/bus 7 heard behind=false")
		require.Equal(t, map[string]int{version.Current(): 1, "v0.1": 2}, listed.Tablets.Versions)
		require.WithinDuration(t, time.Now(), listed.List[1].LastContact, time.Minute)
		require.Equal(t, 2, r.awaitDevices(url.Values{"search": {"V0.1"}, "limit": {"1"}}, "tablet/depot/bus 8 heard behind=false").Matches)

		stop()
		r.eventually(func(t *assert.CollectT) {
			pages, err := etcd.Load().Get(ctx, "fleet/device-pages/", clientv3.WithPrefix())
			require.NoError(t, err)
			saved := 0
			for _, page := range pages.Kvs {
				var rows []any
				require.NoError(t, fleetapi.Unpack(page.Value, &rows))
				saved += len(rows)
			}
			require.Equal(t, 4, saved)
		})
		r.Stop(0)
		ahead.Store(int64(fleet.DefaultQuietAfter + time.Hour))
		r.StartAll()
		require.NoError(t, depot.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathCheckIn, device.CheckIn{Vehicle: "bus 9"}, nil))
		quiet := url.Values{"kind": {"tablet"}, "state": {"quiet"}}
		after := r.awaitDevices(quiet, "tablet/depot/bus 8 quiet behind=false", "tablet/seat/bus 7 quiet behind=false")
		require.Equal(t, listed.List[3].LastContact, after.List[0].LastContact)
		require.Contains(t, r.scrape(), `roadside_fleet_devices{kind="tablet",state="quiet"} 2`)

		// A tablet that may have moved is forgotten in the end. A credential's last stays until it is revoked.
		ahead.Add(int64(30 * 24 * time.Hour))
		r.awaitDevices(quiet, "tablet/depot/bus 9 quiet behind=false", "tablet/seat/bus 7 quiet behind=false")
		require.NoError(t, r.Operator.Revoke(ctx, originapi.Subject{Role: trust.RoleTablet, Name: "seat"}))
		r.awaitDevices(quiet, "tablet/depot/bus 9 quiet behind=false")
	})
}

func TestATabletGetsItsSettingsFromASiteThatHasRestartedWithoutTheOrigin(t *testing.T) {
	r, ctx := newStreet(t), t.Context()
	r.publish("film", 1)
	bundle := r.enrolTablet("seat").AsBundle()
	require.NoError(t, r.client.ChangeSettings(ctx, fleetapi.Setting{Name: "age-limit", Value: "12"}))
	awaitFile := func(dir string) {
		r.Await(func() error {
			_, err := os.Stat(filepath.Join(dir, "settings"))
			return err
		})
	}
	awaitFile(r.sites[0].config.Dir)
	r.Stop(0)
	r.restartAP()
	spool := t.TempDir()
	parked, _ := r.park(tablet.Config{Bundle: bundle, Spool: spool})
	awaitFile(spool)
	r.StartAll()
	r.eventually(func(t *assert.CollectT) {
		_, err := parked.Open(ctx, tablet.Start{Title: "film"})
		require.ErrorIs(t, err, tablet.ErrAgeLimit)
	})
}
