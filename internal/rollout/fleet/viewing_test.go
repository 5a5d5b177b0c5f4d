package fleet_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// claimHarbour sends one and the same statement of 24 s.
func (r *rig) claimHarbour() {
	r.havePublished("harbour")
	statement := viewing.Statement{Number: 1, Entries: []viewing.Entry{{Month: viewing.MonthOf(time.Now()), Title: "harbour", Seconds: 24}}}
	_, err := r.Operator.ClaimViewing(r.t.Context(), &viewing.Claim{Meter: 7, Statements: []viewing.Statement{statement}})
	require.NoError(r.t, err)
}

func (r *rig) requireHarbourWatchedOnce() {
	r.t.Helper()
	rows, err := r.client.Viewing(r.t.Context(), "")
	require.NoError(r.t, err)
	require.Len(r.t, rows, 1)
	require.EqualValues(r.t, 24, rows[0].Seconds)
}

func TestABackupHasTheViewingTimeThatWasSentBeforeIt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, dir := newOrigin(t, 3, fleet.Config{}), t.TempDir()
		status := r.await(func(s *fleetapi.Status) bool { return leaderOf(s) >= 0 })
		r.claimHarbour()
		follower := r.Client(r.Credential(trust.RoleOperator, "ana"), (leaderOf(&status)+1)%3)
		r.Await(func() error { // It knows who leads.
			_, err := fleetapi.NewClient(follower).Status(t.Context())
			return err
		})
		_, err := backup.Save(t.Context(), follower, r.Authority.Bundle, dir)
		require.NoError(t, err)
		r.Stop(0, 1, 2)
		for i := range r.Configs {
			r.Configs[i].Dir = t.TempDir()
		}
		_, err = origin.Restore(t.Context(), dir, r.Configs[0].Storage, r.Authority.Bundle)
		require.NoError(t, err)
		r.StartAll()
		r.requireHarbourWatchedOnce()
	})
}

func TestViewingTimeOutlastsALeaderThatKnowsNone(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var host *origin.Host
		r, ctx := hosted(t, func(h *origin.Host) { host = h }), t.Context()
		r.claimHarbour()
		r.requireHarbourWatchedOnce()

		// Such a leader rewrites the settings, and deletes the blobs of its list that those don't name.
		settings, err := fleetapi.Pack(struct{ Held bool }{true})
		require.NoError(t, err)
		listed, err := host.Etcd.Get(ctx, "fleet/blobs/", clientv3.WithPrefix())
		require.NoError(t, err)
		require.Empty(t, listed.Kvs)
		_, err = host.Etcd.Txn(ctx).Then(clientv3.OpPut("fleet/followed/settings", string(settings)), clientv3.OpDelete("fleet/followed/leader")).Commit()
		require.NoError(t, err)

		r.Stop(0)
		r.StartAll()
		r.requireHarbourWatchedOnce()
		r.claimHarbour()
		r.requireHarbourWatchedOnce()
	})
}

func TestABackupSaysThatViewingTimeCouldNotBeSaved(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := &rig{t: t, Cluster: origintest.New(t, 3)}
		var refused atomic.Bool
		for i := range r.Configs {
			r.Configs[i].Mount = fleet.Config{}.Mount
			r.Configs[i].WrapHandler = func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == "/peer/v1/viewing/save" {
						refused.Store(true)
						panic(http.ErrAbortHandler)
					}
					next.ServeHTTP(w, r)
				})
			}
		}
		r.StartAll()
		r.claimHarbour()
		patient := func(node int) *originapi.Client {
			client := originapi.New(r.Addresses[node:node+1], r.Credential(trust.RoleOperator, "ana"), originapi.Options{Patience: origintest.Patience})
			t.Cleanup(client.Close)
			return client
		}
		var saved backup.Snapshot
		for node := 0; !refused.Load(); node++ { // The leader asks nobody.
			require.Less(t, node, 100)
			var err error
			saved, err = backup.Save(t.Context(), patient(node%3), r.Authority.Bundle, t.TempDir())
			require.NoError(t, err)
		}
		require.Len(t, saved.Notes, 1)
		require.Contains(t, saved.Notes[0], "viewing time")
	})
}
