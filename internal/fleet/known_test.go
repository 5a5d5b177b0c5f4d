package fleet_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/backup"
	"velmora.example/roadside.git/internal/fleet"
	"velmora.example/roadside.git/internal/known"
	"velmora.example/roadside.git/internal/origin/origintest"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/trust"
)

func TestKnownIssueABackupIsSilentAboutUnsavedViewingTime(t *testing.T) {
	t.Parallel()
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
	known.Bug(t, len(saved.Notes) > 0, "the leader saved no viewing time for a backup, which ended with no word of that")
}
