package origin_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
)

// A write that is repeated after a slow disk's timeout is refused, and has every node read all records anew.
func TestAReadingAnewCostsAWaitForLeasesOnlyIfItFindsAChange(t *testing.T) {
	t.Parallel()
	l, ctx := startLessor(t, 1), t.Context()
	mounted := make(chan *clientv3.Client, 1)
	l.Stop(0)
	l.Configs[0].Mount = func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
		mounted <- host.Etcd
		return func(ctx context.Context) error { <-ctx.Done(); return nil }, nil
	}
	l.StartAll()
	etcd, refusal := <-mounted, clientv3.OpPut("origin/head", "refused")
	l.requireAtOnce(l.publish("a", 0, undated), l.publish("a", 1, undated), l.setTerm(time.Hour))
	l.AwaitHealed()
	held := l.grant()
	readA := func(c *originapi.Client) error { _, err := c.Title(ctx, "a"); return err }

	_, err := etcd.Txn(ctx).Then(refusal).Commit()
	require.NoError(t, err)
	l.requireAtOnce(l.publish("b", 2, undated), readA)

	row, err := etcd.Get(ctx, "origin/title/a")
	require.NoError(t, err)
	_, err = etcd.Txn(ctx).Then(refusal, clientv3.OpPut("origin/title/a", string(row.Kvs[0].Value))).Commit()
	require.NoError(t, err)
	l.requireOutwaits(held, readA)
	l.requireAtOnce(l.publish("c", 3, undated))
}
