package fleet_test

import (
	"net/http"
	"testing"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// The last release's "aps add --backhaul-mbps 5" sends the disk that the site has, just as if that had been given too.
func TestKnownIssueTheFirstLoadKeepsWhatACommandOnlyRepeated(t *testing.T) {
	t.Parallel()
	quay := quayAfterAnUpgrade(t, []fleetapi.Site{{Name: "Quay", StorageGB: 64, BackhaulMbps: 5}})
	known.Bug(t, quay.StorageGB == 500, "the row has 500 GB, and the site keeps %v", quay.StorageGB)
}

func TestKnownIssueALeaderWhoseBucketIsSilentIsSlowToGiveWay(t *testing.T) {
	t.Parallel()
	r, _, doors := newOriginOnBucket(t, 3, fleet.Config{})
	status := r.await(func(*fleetapi.Status) bool { return true })
	first, heard := leaderOf(&status), make(chan struct{})
	defer close(heard)
	doors[first].Hook(func(request *http.Request) int {
		select {
		case <-heard:
		case <-request.Context().Done():
		}
		return http.StatusServiceUnavailable
	})
	silenced := time.Now()
	r.await(func(s *fleetapi.Status) bool { return leaderOf(s) != first })
	waited := time.Since(silenced)
	known.Bug(t, waited < 10*time.Second, "another node led only after %v", waited.Round(time.Second))
}
