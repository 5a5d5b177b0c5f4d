package fleet_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// newOriginOnBucket is newOrigin, with a way of its own to one bucket for each node.
func newOriginOnBucket(t *testing.T, nodes int, config fleet.Config) (r *rig, bucket *blobtest.MemoryBucket, doors []*blobtest.Door) {
	bucket = blobtest.NewMemoryBucket()
	for range nodes {
		doors = append(doors, bucket.Door(t))
	}
	r = &rig{t: t, Cluster: origintest.New(t, nodes)}
	for i, door := range doors {
		r.Configs[i].Mount, r.Configs[i].S3 = config.Mount, door.Config
	}
	r.StartAll()
	r.client = fleetapi.NewClient(r.Operator)
	return r, bucket, doors
}

func TestALeaderThatLacksTheBucketLetsAnotherLead(t *testing.T) {
	t.Parallel()
	r, _, doors := newOriginOnBucket(t, 3, fleet.Config{})
	status := r.await(func(*fleetapi.Status) bool { return true })
	first := leaderOf(&status)
	doors[first].Hook(func(*http.Request) int { return http.StatusForbidden })
	r.await(func(s *fleetapi.Status) bool { return leaderOf(s) != first })
}

// The notes still get through, so the leader never gives way, and only its reads through the others can bring an answer.
func TestALeaderWhoseBucketIsSilentStillKnowsOfNewTitles(t *testing.T) {
	t.Parallel()
	r, _, doors := newOriginOnBucket(t, 3, fleet.Config{})
	status := r.await(func(*fleetapi.Status) bool { return true })
	first, heard := leaderOf(&status), make(chan struct{})
	defer close(heard)
	doors[first].Hook(func(request *http.Request) int {
		if !strings.HasSuffix(request.URL.Path, "/owner") && !strings.HasSuffix(request.URL.Path, "/reached") {
			select {
			case <-heard:
			case <-request.Context().Done():
			}
		}
		return 0
	})
	other := r.Client(r.Credential(trust.RoleOperator, "test"), (first+1)%3)
	draft, objects := origintest.Draft("film", 1, chunks, chunkBytes)
	require.NoError(t, other.Upload(t.Context(), objects))
	_, err := other.Commit(t.Context(), draft, 1)
	require.NoError(t, err)
	r.await(func(s *fleetapi.Status) bool { return s.Titles == 1 })
}
