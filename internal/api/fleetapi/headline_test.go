package fleetapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/scenario"
)

func TestOnlyASoundClusterIsGood(t *testing.T) {
	type status = fleetapi.Status
	for _, c := range []struct {
		change func(*status)
		text   string
		level  fleetapi.Level
	}{
		{func(*status) {}, "settled", "good"},
		{func(s *status) { s.Repair = &fleetapi.Repair{Stage: "done"} }, "settled", "good"},
		{func(s *status) { s.Repair = &fleetapi.Repair{Stage: "grace"} }, "short of their targets", "warn"},
		{func(s *status) {
			s.Repair, s.Fleet.Reconnecting = &fleetapi.Repair{Stage: "grace"}, 1
			s.Events.Next = []fleetapi.Announced{{Event: fleetapi.Event{Kind: scenario.Away}}}
		}, "short of their targets", "warn"},
		{func(s *status) { s.Repair = &fleetapi.Repair{Stage: "shortfall"} }, "no room", "bad"},
		{func(s *status) { s.Repair = &fleetapi.Repair{Stage: "grace", LostAPs: 1, RefillingAPs: 1} }, "refilling 1 access point", "warn"},
		{func(s *status) { s.Titles, s.Fleet = 0, fleetapi.Fleet{} }, "empty", "warn"},
		{func(s *status) { s.Origins = []fleetapi.Origin{{Up: true}, {Name: "origin2"}} }, "no word from origin2", "bad"},
		{func(s *status) { s.Fleet.Load = fleetapi.Load{Requests: 100, LateShare: 0.7} }, "70% of requests are not met", "bad"},
		{func(s *status) { s.Fleet.Load = fleetapi.Load{Requests: 2, LateShare: 0.5} }, "settled", "good"},
		{func(s *status) { s.Fleet.Down = 1 }, "1 access point down", "warn"},
		{func(s *status) { s.Fleet.Down = 40 }, "40 access points down", "bad"},
		{func(s *status) {
			s.Pending, s.Rollout = &fleetapi.Placement{Reason: "repair early"}, &fleetapi.Rollout{Link: 1, Links: 1}
			s.Release = &fleetapi.Release{Reason: "release", Link: 2, Links: 5, Placed: fleetapi.Named{Count: 1}, Waiting: fleetapi.Named{Count: 8}}
		}, "link 2 of 5 after a repair, 1 of 9 new titles placed", "warn"},
		{func(s *status) { s.Fleet.New = 2 }, "2 access points never connected", "warn"},
		{func(s *status) { s.Problem, s.Fleet.Down = "no room", 1 }, "no room; 1 access point down", "bad"},
	} {
		s := status{Settled: true, Titles: 1, Fleet: fleetapi.Fleet{Total: 30, Up: 30}}
		c.change(&s)
		require.Contains(t, s.Summarise().Text, c.text)
		require.Equal(t, c.level, s.Summarise().Level, c.text)
	}
}
