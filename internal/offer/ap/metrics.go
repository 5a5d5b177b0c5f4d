package ap

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
)

const metricPrefix = "roadside_ap_"

type metrics struct {
	registry                                                *prometheus.Registry
	verdicts, withdrawn, sentBytes, receivedBytes, failures *prometheus.CounterVec
	shed                                                    *prometheus.CounterVec
	damaged                                                 prometheus.Counter
	verdictTime                                             prometheus.Histogram
	// placed and passed are the bytes that tablets were sent, for the origin's history.
	placed, passed atomic.Int64
}

func newMetrics(c *core) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewBuildInfoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	auto := promauto.With(registry)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return auto.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, labels)
	}
	gauge := func(name, help string, value func() float64) {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, value)
	}
	gauge("quota_bytes", "The storage quota.", func() float64 { return float64(c.cfg.Quota) })
	gauge("copy_bytes", "Stored copies, placed or incoming.", func() float64 { return float64(c.store.Usage().Copies) })
	gauge("spare_bytes", "Chunks in spare space.", func() float64 { return float64(c.store.Usage().Spare) })
	gauge("backhaul_bytes_per_second", "The backhaul's estimated rate; 0 while nobody answers over it.", c.backhaul.rate)
	gauge("radio_tablets_at_once", "How many tablets the radio has been measured to serve at their full rates.", func() float64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.scheduler.Streams()
	})
	gauge("placement_serial", "The serial of the placement being served.", func() float64 { return float64(c.Number().Serial) })
	return &metrics{
		registry:      registry,
		verdicts:      counters("verdicts_total", "Requests for chunks.", "verdict"),
		withdrawn:     counters("withdrawn_total", "Admitted requests that were refused later.", "verdict"),
		sentBytes:     counters("sent_bytes_total", "Chunk bytes sent.", "kind"),
		receivedBytes: counters("received_bytes_total", "Chunk bytes received over the backhaul.", "kind", "from"),
		failures:      counters("failures_total", "Failures that the access point works around.", "cause"),
		shed:          counters("shed_total", "Work turned away for lack of room, and clients that stalled.", "work"),
		damaged:       counters("damaged_chunks_total", "Stored chunks that failed their hash.").WithLabelValues(),
		verdictTime: auto.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "verdict_seconds", Help: "Time from a request to its verdict.", Buckets: []float64{0.001, 0.01, 0.05, 0.1, 0.25, 1},
		}),
	}
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{DisableCompression: true})
}

func (m *metrics) verdict(v bidding.Verdict, asked time.Time) {
	m.verdicts.WithLabelValues(v.String()).Inc()
	m.verdictTime.Observe(time.Since(asked).Seconds())
}

// sent gives the function that counts the bytes of a chunk for a tablet.
func (m *metrics) sent(placed bool) func(bytes int) {
	kind, total := "passed", &m.passed
	if placed {
		kind, total = "placed", &m.placed
	}
	counter := m.sentBytes.WithLabelValues(kind)
	return func(bytes int) {
		counter.Add(float64(bytes))
		total.Add(int64(bytes))
	}
}

func (m *metrics) received(t Transfer) {
	kind, from := "pull", "peer"
	if t.Fill {
		kind = "fill"
	}
	if t.From == duty.Origin {
		from = "origin"
	}
	m.receivedBytes.WithLabelValues(kind, from).Add(float64(t.Bytes))
}
