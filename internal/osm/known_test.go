package osm_test

import (
	"testing"

	"velmora.example/roadside.git/internal/known"
	"velmora.example/roadside.git/internal/osm"
)

func TestKnownIssueABanClosesAContraflowBusLane(t *testing.T) {
	way := osm.Way{Tags: map[string]string{"highway": "primary", "motor_vehicle:backward": "no", "oneway:bus": "no"}}
	forward, backward := way.Directions()
	known.Bug(t, forward && backward, "a street that buses may take both ways is imported one way")
}
