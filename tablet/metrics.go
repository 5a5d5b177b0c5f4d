package tablet

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"velmora.example/roadside.git/internal/api/counters"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

const metricPrefix = "roadside_tablet_"

// routeMonitoring adds /healthz, /readyz and /metrics.
func (s *server) routeMonitoring(mux *http.ServeMux) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewBuildInfoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector{s.tablet})
	mux.Handle("GET "+originapi.PathMetrics, promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}))
	wire.Health(mux, s.tablet.ready)
}

// ready gives the reason why no film could start now, as far as the tablet knows without trying.
func (t *Tablet) ready(ctx context.Context) error {
	t.appeal()
	unanswered := t.checkLookUps(ctx)
	err := t.checkSpoolWrites()
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case err != nil:
		return err
	case t.held.lacked > 0 && t.held.capacity == 0:
		return errors.New("the spool has no room for a chunk")
	case t.refusal() != nil:
		return t.refusal()
	case t.radio == nil && t.origin == nil:
		return errors.New("no access point is in range, and there is no cellular")
	}
	return cmp.Or(t.stranded(), unanswered)
}

type collector struct{ *Tablet }

// Describe implements prometheus.Collector.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(out chan<- prometheus.Metric) {
	c.mu.Lock()
	month := c.countCellular()
	total, held := c.reporter.total, c.held.stored
	stocked := c.stock.bytes()
	joined := 0.0
	if c.radio != nil {
		joined = 1
	}
	c.mu.Unlock()

	counters.Send(out, metricPrefix, &total)
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	gauge("joined", "1 while an access point is connected.", joined)
	gauge("held_bytes", "Chunks that the tablet holds.", float64(held))
	gauge("stock_bytes", "Chunks in its own stock, beside those.", float64(stocked))
	gauge("cellular_month_bytes", "Bytes over cellular in this month, by UTC, across restarts.", float64(month))
	gauge("cellular_cap_bytes", "The monthly cap on those, or 0 for none.", float64(c.allowance.currentLimit()))
}
