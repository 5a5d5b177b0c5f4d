package fleet_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// BenchmarkDevices reads the list of a city's 60,000 tablets, which have checked in through 240 access points.
func BenchmarkDevices(b *testing.B) {
	const sites, each = 240, 250
	var etcd *clientv3.Client
	c, ctx := origintest.Start(b, 1, func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
		etcd = host.Etcd
		return fleet.Config{Note: 300 * time.Millisecond}.Mount(ctx, host)
	}), b.Context()
	client := fleetapi.NewClient(c.Operator)
	for site := range sites {
		name := fmt.Sprint("ap", site)
		require.NoError(b, client.Register(ctx, []fleetapi.Site{{Name: name}}))
		var beat fleetapi.Beat
		for i := site * each; i < (site+1)*each; i++ {
			checkIn := device.CheckIn{Version: "v1.2.0", Vehicle: fmt.Sprint("bus ", i)}
			beat.CheckIns = append(beat.CheckIns, device.Contact{CheckIn: checkIn, Name: fmt.Sprint("tablet-", i), Serial: rand.Text()})
		}
		ap := c.Client(c.Credential(trust.RoleAP, name))
		c.Await(func() error {
			stream, err := fleetapi.OpenStream(ctx, ap.HTTP, ap.URLs[0]+fleetapi.PathStream+"?address=:1", origintest.Patience, func() {})
			if err != nil {
				return err
			}
			defer stream.Close()
			require.NoError(b, stream.Send(&beat))
			return stream.Receive(1<<20, &fleetapi.News{})
		})
	}
	time.Sleep(10 * time.Second) // for every page to be saved
	devices, err := client.Devices(ctx, url.Values{"limit": {"0"}})
	require.NoError(b, err)
	require.Equal(b, sites*each, devices.Tablets.Heard)
	pages, err := etcd.Get(ctx, "fleet/device-pages/", clientv3.WithPrefix())
	require.NoError(b, err)
	var bytes, writes float64
	for _, page := range pages.Kvs {
		bytes += float64(len(page.Value))
		writes += float64(page.Version)
	}
	for name, path := range map[string]string{"all": fleetapi.PathDevices, "search": fleetapi.PathDevices + "?search=bus+4242", "metrics": originapi.PathMetrics} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, c.Operator.Call(ctx, wire.JSON, http.MethodGet, path, nil, nil))
			}
			b.ReportMetric(bytes, "etcd-bytes")
			b.ReportMetric(writes, "etcd-writes")
		})
	}
}
