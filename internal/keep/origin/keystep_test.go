package origin_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// Otherwise a node that stops at once has its restore dated by the next step, and spent revocations stay listed.
func TestANodeHasItsKeysOnRecordBeforeItServes(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		records := make(chan int, 1)
		origintest.Start(t, 1, func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
			found, err := host.Etcd.Get(ctx, "origin/keys/", clientv3.WithPrefix())
			if err == nil {
				records <- len(found.Kvs)
			}
			return func(context.Context) error { return nil }, err
		})
		require.NotZero(t, <-records)
	})
}
