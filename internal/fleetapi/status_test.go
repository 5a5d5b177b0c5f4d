package fleetapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fleetapi"
)

func TestMissingCopiesAreNotCalledSettled(t *testing.T) {
	for stage, want := range map[string]string{"grace": "short of their targets", "shortfall": "no room", "done": "settled"} {
		status := fleetapi.Status{Settled: true, Repair: &fleetapi.Repair{Stage: stage}}
		require.Contains(t, status.Activity(), want)
	}
}
