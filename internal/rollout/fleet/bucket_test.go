package fleet_test

import (
	"net/http"
	"testing"

	"velmora.example/roadside.git/internal/api/fleetapi"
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
