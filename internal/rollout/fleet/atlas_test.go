package fleet_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/atlas"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/tablet"
)

// TestATabletLearnsTheAtlasFromTheOrigin has no cellular, so all comes through an access point.
func TestATabletLearnsTheAtlasFromTheOrigin(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 1, fleet.Config{Keep: 100 * time.Millisecond}), t.Context()
		street := []tablet.Position{{Lon: 10, Lat: 50}, {Lon: 10, Lat: 50.02}}
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "a", Lon: 10, Lat: 50}, {Name: "d", Lon: 10, Lat: 50.02}, {Name: "b", Lon: 10, Lat: 50.01}}))
		r.enrol("a")
		awaitAhead := func(route tablet.Route, want ...int32) {
			t.Helper()
			r.Await(func() error {
				ahead, err := r.follow(route)
				if !slices.Equal(ahead, want) {
					return fmt.Errorf("ahead are %v: %w", ahead, err)
				}
				return nil
			})
		}
		awaitAhead(tablet.Route{Course: street}, 2, 1)

		_, err := r.client.SetLines(ctx, []fleetapi.Line{{Line: atlas.Line{Name: "5"}, Polyline: "10,50"}})
		require.ErrorContains(t, err, "not an encoded polyline")
		set, err := r.client.SetLines(ctx, []fleetapi.Line{{Line: atlas.Line{Name: "5"}, Polyline: atlas.EncodePolyline(street)}})
		require.NoError(t, err)
		require.Equal(t, 1, set.Passing)
		awaitAhead(tablet.Route{Line: "5"}, 2, 1)

		// The lines outlive a collection and the leader, and follow the fleet.
		r.publish("film", 1)
		r.settle()
		time.Sleep(300 * time.Millisecond)
		r.Stop(0)
		r.StartAll()
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "c", Lon: 10, Lat: 50.015}}))
		require.NoError(t, r.client.Retire(ctx, []string{"b"}))
		awaitAhead(tablet.Route{Line: "5"}, 3, 1)
	})
}

// follow gives a route to a new tablet at the first access point.
func (r *rig) follow(route tablet.Route) ([]int32, error) {
	joined := make(chan int32, 1)
	rider, err := tablet.New(tablet.Config{
		Bundle: r.Authority.Bundle, Locator: tablet.Gateway{Address: r.sites[0].config.Address}, Physics: tablet.DefaultPhysics(),
		Observer: tablet.Observer{Joined: func(ap int32) {
			select {
			case joined <- ap:
			default:
			}
		}},
	})
	require.NoError(r.t, err)
	ctx, stop := context.WithTimeout(r.t.Context(), 10*time.Second)
	done := make(chan error)
	go func() { done <- rider.Run(ctx) }()
	defer func() {
		stop()
		require.NoError(r.t, <-done)
	}()
	select {
	case <-joined:
	case <-ctx.Done():
	}
	return rider.Follow(ctx, route)
}
