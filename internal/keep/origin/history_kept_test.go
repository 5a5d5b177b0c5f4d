package origin_test

import (
	"context"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestACompactionDuringEachComparisonIsNoDamage(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		s := startStocked(t, 3)
		s.Stop(0, 1, 2)
		const peers, comparisons = 2, 2
		var mu pause.Lock
		asked := peers * comparisons // Nothing is compacted until all have started once.
		// Both peers then answer after a compaction that came after the third's own digest.
		compactOncePerComparison := func(node int) {
			mu.Lock()
			defer mu.Unlock()
			asked++
			if asked > peers*comparisons || asked%peers == 0 {
				return
			}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // A write to a leader that changes is never answered.
			defer cancel()
			etcd := s.hosts[node].Load().Etcd
			written, err := etcd.Put(ctx, mountedKey+"-other", "")
			if err == nil {
				_, err = etcd.Compact(ctx, written.Header.Revision)
			}
			t.Logf("compacted, with the error %v", err)
		}
		for node := range peers {
			s.Configs[node].WrapHandler = func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					caller, _ := trust.Peer(r.TLS)
					if caller.Name == "origin3" && r.URL.Path == "/peer/v1/digest" {
						compactOncePerComparison(node)
					}
					next.ServeHTTP(w, r)
				})
			}
		}
		s.StartAll()
		s.Stop(2)
		mu.Lock()
		asked = 0
		mu.Unlock()
		s.StartAll()
		require.NoDirExists(t, filepath.Join(s.Configs[2].Dir, "etcd.replaced"))
	})
}

func TestReceiptsAreKeptForAWeekOrAsLongAsIsSet(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		s := startStocked(t, 1)
		s.Stop(0)
		s.Configs[0].KeepReceipts = time.Hour
		s.StartAll()
		publish(s.Cluster, "later", 99)
		etcd := s.hosts[0].Load().Etcd
		receipts, err := etcd.Get(t.Context(), "receipts/", clientv3.WithPrefix())
		require.NoError(t, err)
		lives := map[time.Duration]bool{}
		for _, receipt := range receipts.Kvs {
			lease, err := etcd.TimeToLive(t.Context(), clientv3.LeaseID(receipt.Lease))
			require.NoError(t, err)
			lives[time.Duration(lease.GrantedTTL)*time.Second] = true
		}
		require.Equal(t, map[time.Duration]bool{(7*24 + 1) * time.Hour: true, 66 * time.Minute: true}, lives)
	})
}

func TestTooShortALifeOfReceiptsIsRefused(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		config := origintest.New(t, 1).Configs[0]
		config.KeepReceipts = time.Second
		_, err := origin.New(t.Context(), config)
		require.ErrorContains(t, err, "--keep-receipts")
	})
}
