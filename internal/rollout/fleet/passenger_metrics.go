package fleet

import (
	"github.com/prometheus/client_golang/prometheus"

	"velmora.example/roadside.git/internal/api/counters"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/experience"
)

func (g gauges) labelled(name, help string, value float64, labels prometheus.Labels) {
	g <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), prometheus.GaugeValue, value)
}

func (g gauges) passengers(s *fleetapi.Passengers) {
	g.set("stall_share", "Share of passengers' time that they waited in mid-film, over five minutes.", s.StallShare)
	g.set("capped_vehicles", "Vehicles whose tablet has spent its month's cellular.", float64(s.CappedVehicles))
	const radiosHelp = "Access points that are up, and whose radio tablets find quiet or slow."
	g.labelled("faulty_radios", radiosHelp, float64(s.QuietRadios), prometheus.Labels{"fault": string(experience.Quiet)})
	g.labelled("faulty_radios", radiosHelp, float64(s.SlowRadios), prometheus.Labels{"fault": string(experience.Slow)})
	const faultHelp = "1 for each of the first 100 faulty radios. The series without a name is always there, and 0."
	g.labelled("radio_fault", faultHelp, 0, prometheus.Labels{"ap": "", "fault": ""})
	for _, radio := range s.Radios {
		g.labelled("radio_fault", faultHelp, 1, prometheus.Labels{"ap": radio.Name, "fault": radio.Fault})
	}
}

func (g gauges) board(p *passengers) {
	p.mu.Lock()
	total := p.board.Total
	p.mu.Unlock()
	counters.Send(g, metricPrefix, &total)
}

func (g gauges) versions(counts map[string]int) {
	for version, n := range counts {
		g.labelled("access_point_versions", "Access points that are up, by their software.", float64(n), prometheus.Labels{"version": version})
	}
}
