package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim"
)

func TestViewsStartWithoutTheOriginForAsLongAsTheirLeasesLast(t *testing.T) {
	const outage = 60
	city, live := roomy(t)
	for node := range int32(3) {
		live.Events = append(live.Events, scenario.Event{At: outage, Kind: scenario.OriginDown, Target: node})
	}
	live.Views = slices.DeleteFunc(live.Views, func(v scenario.View) bool { return v.Start < outage+10 })
	options := ourTablet
	options.StopWithViewers, options.Lease = true, 15*time.Minute
	require.Less(t, simulate(t, city, live, sim.Scatter, options).NeverStarted, 0.1)
	options.Lease = 10 * time.Second
	require.InDelta(t, 1, simulate(t, city, live, sim.Scatter, options).NeverStarted, 1e-9)
}
