package fleet_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/tablet"
)

// TestReportsOutliveTheLeader has the two contacts of each journey reach the leader in different notes, and then ends its term.
func TestReportsOutliveTheLeader(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{Note: 50 * time.Millisecond})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "from"}, {Name: "to"}}))
		for i, name := range []string{"from", "to"} {
			beat := &fleetapi.Beat{}
			for trip := range uint64(fleetapi.MaxObserved) {
				beat.Contacts = append(beat.Contacts, fleetapi.Contact{Trip: trip, Enter: float32(100 - 60*i), Leave: float32(90 - 60*i)})
			}
			require.NoError(t, r.beat(r.credential(name), ":1", beat))
			r.Await(func() error {
				var all originapi.Snapshot
				if err := r.Operator.Call(t.Context(), wire.CBOR, http.MethodGet, originapi.PathBackup, nil, &all); err != nil {
					return err
				}
				for _, record := range all.Records {
					var settings struct{ Notes [][]byte }
					if fleetapi.Unpack(record.Value, &settings) == nil && len(settings.Notes) > i {
						return nil
					}
				}
				return errors.New("no note yet")
			})
		}
		r.Stop(0)
		r.StartAll()
		require.NoError(t, r.client.SetForecasts(t.Context(), nil)) // This saves the traffic.
		r.Await(func() error {
			if outlook := r.outlook(); outlook.Model == [32]byte{} {
				return errors.New("no flow model")
			} else if turn := r.model(outlook).Draw(flow.None, 0, 0.5); turn.To != 1 || turn.Stay != 10 {
				return fmt.Errorf("the model has %+v", turn)
			}
			return nil
		})
	})
}

// A driver takes a tablet to the access points that a test names, and counts what it sends them.
type driver struct {
	stops          chan string
	hellos, checks atomic.Int32
}

func (d *driver) Locate(ctx context.Context, visit func(context.Context, tablet.Contact)) {
	var visiting sync.WaitGroup
	leave := func() {}
	for address := range d.stops {
		leave()
		visiting.Wait()
		d.hellos.Store(0)
		d.checks.Store(0)
		var inRange context.Context
		if inRange, leave = context.WithCancel(ctx); address != "" {
			visiting.Go(func() {
				visit(inRange, tablet.Contact{Address: address, AP: tablet.Unknown, Link: tablet.Link{Wrap: d.count}})
			})
		}
	}
	leave()
	visiting.Wait()
}

func (d *driver) count(next http.RoundTripper) http.RoundTripper {
	return roundTripper(func(r *http.Request) (*http.Response, error) {
		resp, err := next.RoundTrip(r)
		if r.URL.Path == originapi.PathWithheld {
			d.checks.Add(1)
		} else {
			d.hellos.Add(1)
		}
		return resp, err
	})
}

// driveTo returns once the counts are of the new access point alone.
func (d *driver) driveTo(s *site) {
	for _, address := range []string{"", "", s.config.Address} {
		d.stops <- address
	}
}

func TestTabletsAndRestartsKeepRevocations(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		names := []string{"stolen", "renewed", "honest"}
		for _, name := range names {
			require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: name}}))
			r.enrol(name)
		}
		stolen, renewed, honest := r.sites[0], r.sites[1], r.sites[2]
		for _, name := range names[:2] {
			require.NoError(t, r.client.Revoke(t.Context(), []string{name}))
		}
		r.awaitPeerStatus(renewed.config.Credential, http.StatusForbidden)

		r.Stop(0)
		honest.stop()
		r.powerUp(2)
		r.awaitPeerStatus(stolen.config.Credential, http.StatusForbidden)

		d := &driver{stops: make(chan string)}
		device, err := tablet.New(tablet.Config{Bundle: r.Authority.Bundle, Locator: d, Physics: tablet.DefaultPhysics()})
		require.NoError(t, err)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		defer close(d.stops)
		running.Go(func() { _ = device.Run(t.Context()) })
		await := func(counter *atomic.Int32, least int32) {
			require.Eventually(t, func() bool { return counter.Load() >= least }, origintest.Patience, 10*time.Millisecond)
		}
		d.driveTo(honest)
		await(&d.checks, 1)
		await(&d.hellos, d.hellos.Load()+3)
		d.driveTo(stolen)
		await(&d.checks, 2)
		require.Zero(t, d.hellos.Load())

		// The tablet's list is out of date, and must not keep it from the one access point that has a newer.
		r.StartAll()
		renewed.stop()
		renewed.config.Credential = r.credential("renewed")
		r.powerUp(1)
		d.driveTo(renewed)
		await(&d.hellos, 1)
	})
}
