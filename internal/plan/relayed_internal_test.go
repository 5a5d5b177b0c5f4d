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

func TestALargeCityHasRelayCopiesOfMiddleRungsThatAreWorthLittle(t *testing.T) {
	const disk, level = 200e9, 150
	copies := func(sites int) (full, middle int) {
		// The full rung's four copies just fit their share of the disks, and the middle one is half as large.
		bytes := int64(relayShare * disk * float64(sites) / relayCopies * 0.99)
		lanes := []lane{{}, {middle: true}}
		lanes[0].bytes[level], lanes[0].chunks[level] = bytes, 1
		lanes[1].bytes[level/3], lanes[1].chunks[level/3] = bytes/2, 1
		lanes[0].accumulate()
		lanes[1].accumulate()
		relays := newRelayPlan(lanes, make([]float64, sites), slices.Repeat([]int64{disk}, sites), relayHosts(make([]AP, sites)))
		return len(relays.cutOffs(&lanes[0])), len(relays.cutOffs(&lanes[1]))
	}
	full, middle := copies(setSites)
	require.Equal(t, []int{relayCopies, relayCopies}, []int{full, middle})
	full, middle = copies(setSites / 10)
	require.Equal(t, []int{relayCopies, 0}, []int{full, middle})
}
