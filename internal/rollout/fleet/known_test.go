package fleet_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// The last release's "aps add --backhaul-mbps 50" sends the disk that the site has, just as if that had been given too.
func TestKnownIssueTheFirstLoadKeepsWhatACommandOnlyRepeated(t *testing.T) {
	t.Parallel()
	quay := quayAfterAnUpgrade(t, []fleetapi.Site{{Name: "Quay", StorageGB: 64, BackhaulMbps: 50}})
	known.Bug(t, quay.StorageGB == 500, "the row has 500 GB, and the site keeps %v", quay.StorageGB)
}

func TestKnownIssueALeaderWhoseBucketIsSilentIsSlowToGiveWay(t *testing.T) {
	t.Parallel()
	began := time.Now() // before any check of the bucket, so a slow machine can only lengthen the wait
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
	// A busy machine may pass the lead on for another cause, so it waits for the node's own verdict too.
	require.Eventually(t, func() bool { return errors.Is(r.Ready(first), origin.ErrNoBucket) }, origintest.Patience, 100*time.Millisecond)
	r.await(func(s *fleetapi.Status) bool { return leaderOf(s) != first })
	waited := time.Since(began)
	known.Bug(t, waited < 10*time.Second, "another node led only after %v", waited.Round(time.Second))
}
