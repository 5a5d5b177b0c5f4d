package fleet_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/lab/fleetload"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestAPlanThatWouldNotFitInMemoryIsRefusedWithTheReason(t *testing.T) {
	t.Parallel()
	r := newOrigin(t, 1, fleet.Config{})
	r.Stop(0)
	r.Configs[0].Memory = 1 << 20
	r.StartAll()
	city, _, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	r.load(city, false)
	require.NoError(t, fleetload.Publish(t.Context(), r.Operator, city))
	r.runCrowd()
	status := r.await(func(s *fleetapi.Status) bool { return s.Problem != "" })
	require.Contains(t, status.Problem, "GB of memory")
	require.Nil(t, status.Active)
}

func TestTabletsOfTheLoadTestGetGuidesAndBeginViews(t *testing.T) {
	t.Parallel()
	r, town := newOrigin(t, 1, fleet.Config{}), citygen.Town().WithLadder()
	var posted atomic.Int64
	r.Stop(0)
	r.Configs[0].WrapHandler = func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.URL.Path == originapi.PathGuide {
				posted.Add(1)
			}
			next.ServeHTTP(w, request)
		})
	}
	r.StartAll()
	city, _, err := citygen.Generate(town)
	require.NoError(t, err)
	r.load(city, false)
	require.NoError(t, fleetload.Publish(t.Context(), r.Operator, city))
	agents := r.runCrowd()
	r.await(func(*fleetapi.Status) bool { sample := agents.Sample(nil); return sample.Connected == sample.Agents })
	agents.Seat(200)
	var guides, starts int64
	r.await(func(s *fleetapi.Status) bool {
		sample := agents.Sample(s.Active)
		guides += sample.Guides.Answered
		starts += sample.Starts.Answered
		return s.Active != nil && guides > 0 && starts > 0
	})
	require.Zero(t, posted.Load(), "guides go by the agents' streams")
}

// runCrowd runs an agent for each registered access point, until the test ends.
func (r *rig) runCrowd() *fleetload.Crowd {
	ctx := r.t.Context()
	aps, err := r.client.APs(ctx)
	require.NoError(r.t, err)
	agents, err := fleetload.Enrol(ctx, r.Operator, r.Authority.Bundle, aps)
	require.NoError(r.t, err)
	require.NoError(r.t, agents.LearnTitles(ctx, r.Operator))
	var running sync.WaitGroup
	r.t.Cleanup(running.Wait)
	running.Go(func() { agents.Run(ctx) })
	return agents
}
