package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestASiteSendsWhatItsProcessorSuppliesAndAdmitsAsASlowRadioDoes(t *testing.T) {
	const buses, seconds, processorMbps = 40, 300, 30
	city, live := district(t, func(c *citygen.Config) { c.WarmupS, c.ScoredS = 0, seconds })
	city.ProcessorMbps = processorMbps
	live.Vehicles, live.Views = nil, nil
	for bus := range int32(buses) {
		live.Vehicles = append(live.Vehicles, scenario.Vehicle{Contacts: []scenario.Contact{{Leave: seconds}}})
		live.Views = append(live.Views, scenario.View{Vehicle: bus, Chunks: 100, Start: float64(bus)})
	}
	sent := 0.0
	for _, row := range logWith(t, city, live, "top-titles", ourTablet) {
		if row[0] == "placed" || row[0] == "passed" {
			sent += number(t, row[7])
		}
	}
	require.InDelta(t, 0.95, sent/seconds/scenario.BytesPerSecond(processorMbps), 0.05)
	slowProcessor := simulate(t, city, live, "top-titles", ourTablet)
	city.ProcessorMbps, city.RadioAPMbps = 0, processorMbps
	slowRadio := simulate(t, city, live, "top-titles", ourTablet)
	require.InDelta(t, slowRadio.LateShare, slowProcessor.LateShare, 0.03)
	require.Less(t, slowProcessor.BrokenAdmissions, 1.7*slowRadio.BrokenAdmissions)
}
