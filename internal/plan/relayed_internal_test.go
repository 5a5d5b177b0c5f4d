package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRelayCopiesGrowWithTheFleet(t *testing.T) {
	const level = 100
	one := lane{bottom: level, top: level}
	for at := range level + 1 {
		one.bytes[at], one.chunks[at] = 3e6, 1
	}
	hosts := func(sites int) int {
		relays := newRelayPlan([]lane{one}, make([]float64, sites), slices.Repeat([]int64{200e9}, sites), relayHosts(make([]AP, sites)))
		return len(relays.topUp(0, &one, nil, nil))
	}
	require.Equal(t, 4, hosts(1000))
	require.Equal(t, 4, hosts(12_000))
	require.Equal(t, 16, hosts(48_000))
}

func TestFirstRelayCopiesGoRoundAllQuietSites(t *testing.T) {
	for sites := 1; sites <= 64; sites++ {
		relays := newRelayPlan(nil, make([]float64, sites), slices.Repeat([]int64{200e9}, sites), relayHosts(make([]AP, sites)))
		var hosts []int32
		for lane := range relays.quiet {
			hosts = append(hosts, relays.host(lane, 0))
		}
		require.ElementsMatch(t, relays.quiet, hosts)
	}
}
