package origin_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/origin"
	"velmora.example/roadside.git/internal/origin/catalogue"
	"velmora.example/roadside.git/internal/origin/origintest"
	"velmora.example/roadside.git/internal/originapi"
)

func TestTheAuditLogStaysInEtcdWhileANodeIsOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	const entries, atOnce = 3*catalogue.PartEntries + 100, 100
	var upgraded atomic.Bool
	var asked atomic.Int32
	var etcd atomic.Pointer[clientv3.Client]
	c := origintest.New(t, 3)
	c.Configs[0].Mount = func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
		etcd.Store(host.Etcd)
		return func(ctx context.Context) error { <-ctx.Done(); return nil }, nil
	}
	for _, i := range []int{1, 2} { // Each then has an earlier peer.
		c.Configs[i].WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == originapi.PathMark && !upgraded.Load() {
					asked.Add(1)
					http.NotFound(w, r)
					return
				}
				next.ServeHTTP(w, r)
			})
		}
	}
	c.StartAll()
	for first := 0; first < entries; first += atOnce {
		ops := []clientv3.Op{clientv3.OpPut("origin/head", "")}
		for i := first; i < first+atOnce; i++ {
			ops = append(ops, stored(t, fmt.Sprintf("origin/audit/%08x-%012x-LETTERS", 1, i), originapi.Action{Time: time.Now(), What: "publish"}))
		}
		_, err := etcd.Load().Txn(t.Context()).Then(ops...).Commit()
		require.NoError(t, err)
	}
	isArchived := func() bool {
		left, err := etcd.Load().Get(t.Context(), "origin/audit/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		return err == nil && left.Count < entries
	}
	require.Eventually(t, func() bool { return asked.Load() >= 3 || isArchived() }, origintest.Patience, 100*time.Millisecond)
	require.False(t, isArchived())
	upgraded.Store(true)
	require.Eventually(t, isArchived, origintest.Patience, 100*time.Millisecond)
}
