package ap

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
)

// A modelSource has so many bytes ready by each time, and keeps those that are not read.
type modelSource struct {
	ready func(seconds float64) float64
	began time.Time
	read  atomic.Int64
}

func (s *modelSource) Read(p []byte) (int, error) {
	for s.ready(time.Since(s.began).Seconds()) < float64(s.read.Load())+float64(len(p)) {
		time.Sleep(time.Millisecond)
	}
	s.read.Add(int64(len(p)))
	return len(p), nil
}

func steadily(rate float64) func(float64) float64 {
	return func(at float64) float64 { return rate * at }
}

// pullFor runs a pull from each source, of which only the first has the grant, and gives the part of the link that each got.
func pullFor(t *testing.T, b *backhaul, lasting time.Duration, sources ...func(float64) float64) (shares []float64) {
	ctx, cancel := context.WithTimeout(t.Context(), lasting)
	defer cancel()
	b.pulls.grant(grant{rate: configured, expected: b.rate()})
	var open []*modelSource
	for i, ready := range sources {
		source, stands := &modelSource{ready: ready, began: time.Now()}, alwaysRunning
		if i > 0 {
			stands = func() standing { return standby }
		}
		in := &intake{ctx: ctx, budget: b.pulls, stands: stands, took: func(int) { b.pulled(duty.Origin) }}
		in.begin(source, duty.Origin, configured)
		open = append(open, source)
		go func() {
			defer in.end()
			_, _ = io.Copy(io.Discard, in) // It ends with ctx.
		}()
	}
	<-ctx.Done()
	for _, source := range open {
		shares = append(shares, float64(source.read.Load())/configured/lasting.Seconds())
	}
	time.Sleep(time.Second)
	return shares
}

func TestStandbyPullsGetOnlyWhatTheRunningOneLeaves(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fast := steadily(10 * configured)
		for _, source := range []float64{0.1, 0.5, 1} {
			got := pullFor(t, newBackhaul(configured), 20*time.Second, steadily(source*configured), fast, fast)
			require.InEpsilon(t, source, got[0], 0.01)
			require.InDelta(t, max(source, standbyShare), got[0]+got[1]+got[2], 0.01)
		}
	})
}

func TestASlowRunningPullDoesNotHoldTheEstimateDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBackhaul(configured)
		pullFor(t, b, 5*time.Second, steadily(configured/2))
		require.Less(t, b.rate(), 0.55*configured)
		for range 10 {
			pullFor(t, b, 3*time.Second, steadily(configured/10), steadily(10*configured))
		}
		require.Greater(t, b.rate(), 0.85*configured)
	})
}

func TestTheWaitsForLostPacketsCostNeitherRateNorTrust(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const every, stall = 0.7, 0.3
		b := newBackhaul(configured)
		got := pullFor(t, b, 35*time.Second, func(at float64) float64 {
			began := every * float64(int(at/every))
			if at < began+stall {
				return configured * began
			}
			return configured * at
		})
		require.InDelta(t, 1, got[0], 0.01)
		require.InEpsilon(t, configured, b.rate(), 0.02)
		require.Less(t, b.outlook().Doubt, 0.1)
	})
}

func TestASlowStartIsNotTakenForTheLinksRateButWhatFollowsIs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const trip = 0.25
		b := newBackhaul(configured)
		b.path.connected(trip, true)
		pullFor(t, b, seconds(rampSeconds(configured, trip))-100*time.Millisecond, steadily(configured/4))
		require.InDelta(t, configured, b.rate(), 1)
		pullFor(t, b, 5*time.Second, steadily(configured/4))
		require.InEpsilon(t, configured/4, b.rate(), 0.1)
	})
}
