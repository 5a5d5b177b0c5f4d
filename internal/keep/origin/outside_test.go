package origin_test

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

// outsideEtcd starts an etcd that is reached over its ordinary client port.
func outsideEtcd(t *testing.T) *clientv3.Config {
	config := embed.NewConfig()
	config.Dir, config.ZapLoggerBuilder = t.TempDir(), embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenPeerUrls, config.ListenClientUrls = nil, []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.EnableGRPCGateway = false
	server, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(server.Close)
	return &clientv3.Config{Endpoints: []string{server.Clients[0].Addr().String()}}
}

// startOutside starts three nodes on one bucket and an outside etcd.
func startOutside(t *testing.T) *origintest.Cluster {
	bucket, _ := blobtest.Seaweed(t)
	etcd := outsideEtcd(t)
	c := origintest.New(t, 3)
	for i := range c.Configs {
		c.Configs[i].S3, c.Configs[i].Etcd = &bucket, etcd
	}
	c.StartAll()
	return c
}

func TestWithS3AndAnOutsideEtcdANodeKeepsNothing(t *testing.T) {
	t.Parallel()
	c, ctx := startOutside(t), t.Context()
	kept, purged := publish(c, "kept", 1), publish(c, "purged", 2)
	_, err := c.Operator.Withdraw(ctx, "purged")
	require.NoError(t, err)
	_, err = c.Operator.Purge(ctx, "purged")
	require.NoError(t, err)
	awaitGone(ctx, c, purged[0])

	c.Stop(0, 1, 2)
	for node := range 3 {
		require.NoDirExists(t, filepath.Join(c.Configs[node].Dir, "etcd"))
		wipe(t, c, node)
	}
	c.StartAll()
	c.AwaitHealed()
	requirePlays(t, c, "kept", kept, 2)
}

func TestANodeThatDiesWhileSweepingABucketHoldsUpOnlyWhatItWasDeleting(t *testing.T) {
	t.Parallel()
	c, _, doors := onBucket(t, 3)
	ctx := t.Context()
	startTwoOnOutsideEtcd(t, c)
	c.StartAll()
	doomed := title.NewObject([]byte("left by an abandoned upload"))
	require.NoError(t, c.Operator.Upload(ctx, []title.Object{doomed}))

	// The others can't end a dead node's step before they have retired its keys.
	heldUp, letRetire := context.WithCancel(ctx)
	defer letRetire()
	for _, door := range doors {
		door.Hook(func(r *http.Request) int {
			if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/titles-retired/") {
				<-heldUp.Done()
			}
			return 0
		})
	}
	c.Stop(2)
	step := []title.Hash{doomed.Hash}
	err := mirrorOf(t, c).Shelves.Sweep(catalogue.Titles, "origin3").Begin(ctx, step)
	if !errors.Is(err, catalogue.ErrRelieved) { // One may have taken the step over already.
		require.NoError(t, err)
	}

	requirePlays(t, c, "other", publish(c, "other", 1), 0)
	impatient := originapi.New(c.Operator.URLs[:1], c.Credential(trust.RoleOperator, "second"), originapi.Options{})
	defer impatient.Close()
	_, err = impatient.Missing(ctx, step)
	require.ErrorContains(t, err, "waiting for [origin3] to finish a purge")

	letRetire()
	c.Await(func() error {
		missing, err := impatient.Missing(ctx, []title.Hash{doomed.Hash})
		if err == nil && len(missing) == 0 {
			return errors.New("the sweep is not finished")
		}
		return err
	})
}

// raiseQuotaAlarm fills a cluster's outside etcd, and returns a client of that.
func raiseQuotaAlarm(t *testing.T, c *origintest.Cluster) *clientv3.Client {
	etcd, err := clientv3.New(*c.Configs[0].Etcd)
	require.NoError(t, err)
	t.Cleanup(func() { _ = etcd.Close() })
	alarm := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: 1}
	_, err = etcdserverpb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(t.Context(), alarm)
	require.NoError(t, err)
	return etcd
}

// fillQuota is raiseQuotaAlarm, and waits until every node has noticed.
func fillQuota(t *testing.T, c *origintest.Cluster) *clientv3.Client {
	etcd := raiseQuotaAlarm(t, c)
	for node := range c.Configs {
		awaitProblem(c, node, "quota")
	}
	return etcd
}

func TestANodeIsReplacedWhileEtcdIsAtItsQuota(t *testing.T) {
	t.Parallel()
	c, etcd := origintest.New(t, 3), outsideEtcd(t)
	for i := range c.Configs {
		c.Configs[i].Etcd = etcd
	}
	c.StartAll()
	objects := publish(c, "film", 1)
	fillQuota(t, c)
	c.Stop(2)
	wipe(t, c, 2)
	c.Start(2)
	awaitProblem(c, 2, "quota")
	requirePlays(t, c, "film", objects, 2)
}

func TestAFullQuotaIsNamed(t *testing.T) {
	t.Parallel()
	c, ctx := origintest.New(t, 1), t.Context()
	c.Configs[0].Etcd = outsideEtcd(t)
	c.StartAll()
	objects := publish(c, "film", 1)
	etcd := fillQuota(t, c)
	_, err := c.Operator.Withdraw(ctx, "film")
	require.ErrorContains(t, err, "quota")
	require.Equal(t, http.StatusInsufficientStorage, wire.Status(err))
	requirePlays(t, c, "film", objects)

	_, err = etcd.AlarmDisarm(ctx, &clientv3.AlarmMember{})
	require.NoError(t, err)
	c.AwaitReady(0)
	publish(c, "later", 2)
}
