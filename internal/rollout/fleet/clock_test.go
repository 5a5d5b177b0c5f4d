package fleet_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// wallClock is a clock that a test can set.
type wallClock struct{ ahead atomic.Int64 }

func (c *wallClock) now() time.Time { return time.Now().Round(0).Add(time.Duration(c.ahead.Load())) }

func (c *wallClock) set(ahead time.Duration) { c.ahead.Store(int64(ahead)) }

func TestAGracePeriodRunsOnHoweverTheClockIsSet(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		const grace, day = time.Hour, 24 * time.Hour
		var clock wallClock
		r := newTown(t, 1, fleet.Config{Grace: grace, Clock: clock.now})
		r.sites[0].stop()
		first := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Repair != nil && s.Repair.Stage == "grace" })
		runsOn := func() {
			t.Helper()
			// The loss is shown by the clock as it is now.
			before := r.await(func(s *fleetapi.Status) bool {
				return s.Repair != nil && s.Time.Sub(s.Repair.Since).Abs() < grace/2
			})
			require.Greater(t, before.Repair.GraceSecondsLeft, grace.Seconds()/2)
			after := r.await(func(s *fleetapi.Status) bool {
				return s.Repair != nil && s.Repair.GraceSecondsLeft < before.Repair.GraceSecondsLeft
			})
			require.Equal(t, first.Active.Number, after.Active.Number)
		}
		for _, ahead := range []time.Duration{-2 * day, 2 * day} {
			clock.set(ahead)
			runsOn()
		}

		// The next leader has the same clock, and then an unset one.
		for _, ahead := range []time.Duration{2 * day, time.Until(time.Unix(100, 0))} {
			r.Stop(0)
			clock.set(ahead)
			r.Start(0)
			runsOn()
		}
	})
}

func TestThePlanFollowsALicenceWhenTheClockIsSet(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var clock wallClock
		r := newOrigin(t, 1, fleet.Config{Clock: clock.now})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner"}}))
		r.enrol("corner")
		r.publish("lasting", 1)
		draft, objects := origintest.Draft("ending", 2, 4, chunkBytes)
		require.NoError(t, r.Operator.Upload(t.Context(), objects))
		licence := originapi.Licence{Until: new(time.Now().Add(time.Hour))}
		_, err := r.Operator.CommitOnce(t.Context(), draft, originapi.Commit{Change: originapi.Change{Name: "ending"}, Licence: licence})
		require.NoError(t, err)

		for _, c := range []struct {
			ahead  time.Duration
			tracks int
		}{{2 * time.Hour, 1}, {0, 2}} {
			before := r.settle().Active
			clock.set(c.ahead)
			r.Await(func() error { // A status would make the leader read the catalogue.
				aps, err := r.client.APs(t.Context())
				if err == nil && aps[0].Placement == before.Number {
					return errors.New("the placement is still the same")
				}
				return err
			})
			require.Equal(t, c.tracks, r.settle().Active.Tracks)
		}
	})
}

func TestAClockThatIsAheadErasesNoEvent(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		const day = 24 * time.Hour
		var clock wallClock
		r := newOrigin(t, 1, fleet.Config{Clock: clock.now})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner", BackhaulMbps: 20}}))
		r.announce(awayIn(7*day, "corner"))
		clock.set(40 * day)
		r.announce(awayIn(60*day, "corner"))
		clock.set(0)
		require.Len(t, r.events(), 2)
	})
}
