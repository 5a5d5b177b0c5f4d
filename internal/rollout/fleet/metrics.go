package fleet

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
)

const metricPrefix = "roadside_fleet_"

// metrics are the counters of one node. The gauges are read at each scrape.
type metrics struct {
	connections, beats, orders, summaryFailures, terms prometheus.Counter
	guides, guidesRefused                              prometheus.Counter
	activations                                        *prometheus.CounterVec
	planning                                           *prometheus.HistogramVec
}

func newMetrics() *metrics {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return &metrics{
		connections:     counter("connections_total", "Streams that agents have opened to this node."),
		beats:           counter("beats_total", "Reports that agents have sent to this node."),
		orders:          counter("orders_total", "Orders that this node has sent to agents."),
		summaryFailures: counter("summary_failures_total", "Summaries from this node that no leader answered."),
		terms:           counter("terms_total", "Times that this node became the leader."),
		guides:          counter("guides_total", "Questions about the road ahead that this node has answered."),
		guidesRefused:   counter("guides_refused_total", "Such questions that it turned away, since it was busy or an access point asked too often."),
		activations: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "activations_total", Help: "Placements that this node activated.",
		}, []string{"reason"}),
		planning: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "planning_seconds", Help: "Time to make and store a placement.", Buckets: prometheus.ExponentialBuckets(0.25, 4, 6),
		}, []string{"reason"}),
	}
}

// Describe implements prometheus.Collector. It describes nothing, since most gauges exist only on the leader.
func (*node) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (n *node) Collect(out chan<- prometheus.Metric) {
	m := n.metrics
	for _, c := range []prometheus.Collector{m.connections, m.beats, m.orders, m.summaryFailures, m.terms, m.guides, m.guidesRefused, m.activations, m.planning} {
		c.Collect(out)
	}
	t, g := n.leading(), gauges(out)
	g.set("streams", "Agents connected to this node.", float64(n.hub.connected()))
	g.set("guide_share", "Share of their tablets' questions that this node has its access points pass on.", float64(n.guides.answerers.share()))
	g.set("history_problem", "1 while this node can't write or read some of the history.", flag(n.book.OwnProblem() != ""))
	g.set("leader", "1 on the leader.", flag(t != nil))
	if t == nil {
		return
	}
	status, err := t.surveyor.describe(false)
	if err == nil {
		g.status(status)
		g.devices(t.devices)
		g.board(t.passengers)
	}
	v, err := t.surveyor.survey(t.ctx)
	if err == nil {
		g.lines(t.passengers, &v.fleetView)
	}
}

type gauges chan<- prometheus.Metric

func (g gauges) set(name, help string, value float64) {
	g.labelled(name, help, value, nil)
}

func (g gauges) status(s fleetapi.Status) {
	byHealth := prometheus.NewDesc(metricPrefix+"access_points", "Access points, by health.", []string{"health"}, nil)
	for health, count := range map[fleetapi.Health]int{
		fleetapi.HealthUp: s.Fleet.Up, fleetapi.HealthReconnecting: s.Fleet.Reconnecting, fleetapi.HealthDown: s.Fleet.Down,
		fleetapi.HealthAway: s.Fleet.Away, fleetapi.HealthNew: s.Fleet.New, fleetapi.HealthRetired: s.Fleet.Retired,
	} {
		g <- prometheus.MustNewConstMetric(byHealth, prometheus.GaugeValue, float64(count), string(health))
	}
	byFault := prometheus.NewDesc(metricPrefix+"neighbour_faults", "Access points that are up, and of less use to their neighbours than they could be.", []string{"fault"}, nil)
	for _, fault := range fleetapi.NeighbourFaults {
		g <- prometheus.MustNewConstMetric(byFault, prometheus.GaugeValue, float64(s.Fleet.Neighbours[fault].Count), string(fault))
	}
	down := 0
	for _, node := range s.Origins {
		down += int(flag(!node.Up))
	}
	g.set("origins_down", "Origin nodes that the leader does not hear from.", float64(down))
	g.set("unswitched_access_points", "Access points that are up and do not serve the active placement.", float64(s.Fleet.Up-s.Fleet.Switched))
	g.set("late_share", "Share of the chunks asked of access points in the last minute that they could not deliver in time.", s.Fleet.Load.LateShare)
	g.set("radio_load", "Mean share of a radio that viewers use.", s.Fleet.Load.Radio)
	g.set("backhaul_load", "Mean share of a backhaul that viewers use.", s.Fleet.Load.Backhaul-s.Fleet.Load.Fill)
	g.set("fill_load", "Mean share of a backhaul that filling uses.", s.Fleet.Load.Fill)
	g.set("tablets", "Tablets in range of an access point.", float64(s.Fleet.Load.Tablets))
	g.set("unplaced_titles", "Live titles that the active placement lacks.", float64(s.Unplaced))
	g.set("held", "1 while changes to the catalogue are held back.", flag(s.Held))
	byKind := prometheus.NewDesc(metricPrefix+"held_titles", "Titles that are held since a restore, with the first few names.", []string{"as", "titles"}, nil)
	held := map[originapi.Held]fleetapi.Named{}
	for _, some := range s.HeldTitles {
		held[some.As] = some.Titles
	}
	for _, kind := range originapi.HeldKinds {
		g <- prometheus.MustNewConstMetric(byKind, prometheus.GaugeValue, float64(held[kind].Count), string(kind), new(held[kind]).String())
	}
	g.set("problem", "1 while the status shows a problem.", flag(s.Problem != ""))

	g.passengers(&s.Passengers)
	g.cellular(&s.Cellular)
	g.versions(s.Fleet.Versions)

	var rollout fleetapi.Rollout
	var age time.Duration
	if s.Rollout != nil {
		rollout, age = *s.Rollout, s.Time.Sub(s.Pending.Since)
	}
	g.set("rollout_age_seconds", "How long the pending placement has been pending.", age.Seconds())
	g.set("rollout_left_bytes", "Bytes yet to be filled for the pending placement.", float64(rollout.BytesLeft))
	g.set("rollout_left_seconds", "Estimated time to the end of the rollout.", rollout.SecondsLeft)

	var repair fleetapi.Repair
	if s.Repair != nil {
		repair = *s.Repair
	}
	g.set("repair_urgent", "1 while the repair of early chunks is under way.", flag(repair.Stage == "approaches" || repair.Stage == "early"))
	g.set("repair_shortfall_bytes", "Lost copies that the remaining disks have no room for.", float64(repair.ShortfallBytes))
}

func flag(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
