package fleet_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestALeaderThatLosesItsPeersIsReplacedAndSendsItsSitesAway(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		r := &rig{t: t, Cluster: etcd.Start(t, 3, fleet.Config{}.Mount)}
		r.client = fleetapi.NewClient(r.Operator)
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "north", StorageGB: 1, BackhaulMbps: 20}}))
		north := r.credential("north")
		status := r.await(func(s *fleetapi.Status) bool { return leaderOf(s) >= 0 })
		former := leaderOf(&status)
		r.Isolate(former)

		others := fleetapi.NewClient(r.Client(r.Credential(trust.RoleOperator, "second"), (former+1)%3, (former+2)%3))
		r.Await(func() error {
			_, err := others.Status(t.Context())
			return err
		})
		agent := r.Client(north, former)
		r.Await(func() error {
			answer, err := agent.Do(t.Context(), originapi.Request{Method: http.MethodPost, Path: fleetapi.PathStream + "?address=127.0.0.1:1"})
			if err == nil {
				return errors.Join(errors.New("it still takes streams"), answer.Body.Close())
			} else if strings.Contains(err.Error(), "can't reach a leader") {
				return nil
			}
			return err
		})
	})
}
