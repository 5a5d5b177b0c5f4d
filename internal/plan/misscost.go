package plan

import (
	"math"

	"velmora.example/roadside.git/internal/plan/journey"
)

var (
	cheapest  = knob("floor", 1)
	ample     = knob("ample", 0.4)
	sharpness = knob("sharp", 3)
	urgentS   = knob("urgent", 20)
	supplyPow = knob("spow", 1)
	premium   = knob("premium", 2)
	premiumS  = knob("tau", 15)
)

// missCost gives, for each journey of a sample, the chance that a chunk which the placement misses
// there ends up late, or makes another one late. A tablet relays what it misses through the
// backhaul on its way. That is cheap where it has long to go and few others to share it with.
func (m *model) missCost(sample *journey.Sample) func(int32) float64 {
	traffic := m.traffic()
	var bitrate float64
	for i, t := range m.in.Tracks {
		bitrate += m.demand.Popularity[i] * float64(t.Bytes) / max(t.Seconds, 1e-3)
	}
	stays, supplies := make([]float64, len(m.in.APs)), make([]float64, len(m.in.APs))
	for ap, a := range m.in.APs {
		stays[ap] = max(traffic.Seconds[ap]/max(traffic.Contacts[ap], 1)-m.in.JoinS, 1)
		supplies[ap] = math.Pow(a.Backhaul/max(bitrate, 1)/(1+traffic.Crowd[ap])/ample, supplyPow)
	}
	return func(j int32) float64 {
		var seconds, supply float64
		for _, ap := range sample.Stops(j) {
			seconds, supply = seconds+stays[ap], supply+stays[ap]*supplies[ap]
		}
		slack := float64(sample.Slack[j])
		supply = supply / max(seconds, 1) * slack / (slack + urgentS)
		return (cheapest + (1-cheapest)/(1+math.Pow(supply, sharpness/supplyPow))) * (1 + premium*premiumS/(premiumS+slack))
	}
}
