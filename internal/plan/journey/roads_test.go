package journey

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
)

// At latitude 60, 0.0015 degrees of longitude are 83 m, and so in range. At the equator they would be twice that.
func TestWildFirstSiteDoesNotStretchTheCity(t *testing.T) {
	sites := []Site{{}, {Lon: 10.0015, Lat: 60.001}, {Lon: 10.0015, Lat: 60.004}}
	nodes := []scenario.Node{{Lon: 10, Lat: 60}, {Lon: 10, Lat: 60.005}}
	_, beside := NewRoads(sites, nodes, []scenario.Road{{From: 0, To: 1, LengthM: 550, SpeedKmh: 30}}).cover()
	require.Equal(t, []int32{-1, 0, 0}, beside)
}
