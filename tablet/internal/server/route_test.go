package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/tablet/internal/route"
)

func TestTheCallerSettlesWhetherAPolylineHasHeights(t *testing.T) {
	// A street that runs east from 4.89 E, 52.37 N in steps of 0.004 degrees, and climbs from 2 m.
	const start, step = `oos~Hoaz\oK`, "?_XS"
	read := func(positions int, more string) (route.Route, error) {
		text := start
		for range positions - 1 {
			text += step
		}
		return readRoute(fmt.Appendf(nil, `{"polyline": %q%s}`, text, more))
	}
	for positions := 2; positions <= 6; positions++ {
		got, err := read(positions, `, "heights": true`)
		require.NoError(t, err)
		require.Len(t, got.Course, positions)
		require.InDelta(t, 4.89+0.004*float64(positions-1), got.Course[positions-1].Lon, 1e-9)
		require.InDelta(t, 52.37, got.Course[positions-1].Lat, 1e-9)
	}
	for positions := 2; positions <= 6; positions++ {
		_, err := read(positions, "")
		require.ErrorContains(t, err, `"heights": true`)
	}
	got, err := read(4, `, "heights": false`)
	require.NoError(t, err)
	require.Len(t, got.Course, 6)
	_, err = read(3, `, "heights": false`)
	require.ErrorContains(t, err, "2 numbers to each position")
}
