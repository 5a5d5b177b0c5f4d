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

func TestKnownIssueABriefOutageIsNotInTheHistory(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, names := newOrigin(t, 1, fleet.Config{}), []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"}
		for i, name := range names {
			require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: name, Lon: float64(i), Lat: 50}}))
			r.enrol(name)
		}
		areUp := func(s *fleetapi.Status) bool { return s.Fleet.Up == len(names) }
		r.await(areUp)
		time.Sleep(20 * time.Second)
		began := time.Now()
		for i := range names {
			time.Sleep(time.Duration(i) * time.Second / 3) // So they end all over the time between two looks.
			r.sites[i].stop()
			r.await(func(s *fleetapi.Status) bool { return s.Fleet.Down == 1 })
			r.powerUp(i)
			r.await(areUp)
		}
		time.Sleep(20 * time.Second)
		found, err := r.client.Outages(t.Context(), fleetapi.Search{Period: fleetapi.Period{From: began, To: time.Now()}})
		require.NoError(t, err)
		known.Bug(t, len(found.Rows) >= len(names), "the status showed %d sites down, and the history has %d outages", len(names), len(found.Rows))
	})
}
