package neighbour_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/neighbour"
)

func TestNeitherAWobbleNorARestartChangesTheDirectory(t *testing.T) {
	known := neighbour.Link{Uplink: 2e6, Reach: neighbour.CallsBack, Via: 7}
	require.Equal(t, known, known.After(neighbour.Link{}))
	require.Equal(t, known, known.After(neighbour.Link{Uplink: 2.4e6, Reach: neighbour.CallsBack, Via: 7}))
	require.Equal(t, known, known.After(neighbour.Link{Uplink: 1.6e6}))
	changed := neighbour.Link{Uplink: 2e5, Reach: neighbour.Dialled}
	require.Equal(t, changed, known.After(changed))
}

func TestTwoSitesMeetIfEitherCanBeDialled(t *testing.T) {
	untested, dialled := neighbour.Link{}, neighbour.Link{Reach: neighbour.Dialled}
	callsBack, alone := neighbour.Link{Reach: neighbour.CallsBack}, neighbour.Link{Reach: neighbour.Alone}
	require.True(t, untested.Meets(alone) && dialled.Meets(callsBack) && callsBack.Meets(dialled))
	require.False(t, callsBack.Meets(callsBack) || callsBack.Meets(alone) || alone.Meets(dialled))
}
