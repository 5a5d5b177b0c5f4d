package origin

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/origin/replica"
)

type metrics struct {
	node     *Node
	registry *prometheus.Registry

	requests, shed                               *prometheus.CounterVec
	sizes, sentTo                                *prometheus.SummaryVec
	uploaded, published, healed, swept, scrubbed prometheus.Counter
}

func newMetrics(n *Node) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewBuildInfoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	with := promauto.With(prometheus.WrapRegistererWithPrefix("roadside_origin_", registry))
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string, value func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	serving := func(value func(*service) float64) func() float64 {
		return func() float64 {
			if s := n.service.Load(); s != nil {
				return value(s)
			}
			return 0
		}
	}
	gauge("ready", "1 if the node has caught up and reaches a majority.", func() float64 { return one(n.Ready(context.Background()) == nil) })
	gauge("healed", "1 if the node is healed. With a large store, `roadside nodes` goes by a later check.", serving(func(*service) float64 {
		return one(n.state(context.Background(), replica.Monitor).Healed)
	}))
	gauge("missing_objects", "Objects that the node lacks and could not heal.", serving(func(s *service) float64 { return float64(s.health.unhealed()) }))
	gauge("titles", "Live and withdrawn titles.", serving(func(s *service) float64 {
		titles, _ := s.catalogue.Library.Titles()
		return float64(len(titles))
	}))
	gauge("backup_age_seconds", "The largest of the backup folders' ages. It is infinite if there has been no backup.", serving(func(s *service) float64 {
		return backupAge{s.catalogue.Backups, n.clock.Now}.oldest()
	}))
	registry.MustRegister(prometheus.CollectorFunc(func(samples chan<- prometheus.Metric) {
		if s := n.service.Load(); s != nil {
			backupAge{s.catalogue.Backups, n.clock.Now}.collect(samples)
		}
	}))
	disk := diskcall.NewGuard(time.Second, 1)
	gauge("disk_free_bytes", "Free space in the node's folder.", func() float64 {
		free, err := diskcall.Get(disk, n, func() (uint64, error) { return durable.FreeBytes(n.config.Dir) }, nil)
		if errors.Is(err, diskcall.ErrHung) {
			return math.NaN()
		}
		return float64(free) // A folder that is gone has no free space.
	})
	with.NewCounterFunc(prometheus.CounterOpts{Name: "damaged_reads_total", Help: "Reads that found a damaged copy."},
		func() float64 { return float64(n.titles.DamagedReads.Load() + n.blobs.DamagedReads.Load()) })
	return &metrics{
		node: n, registry: registry,
		requests:  with.NewCounterVec(prometheus.CounterOpts{Name: "requests_total", Help: "Requests answered."}, []string{"route", "code"}),
		shed:      with.NewCounterVec(prometheus.CounterOpts{Name: "shed_total", Help: "Work turned away because the node is overloaded."}, []string{"work"}),
		sizes:     with.NewSummaryVec(prometheus.SummaryOpts{Name: "sent_bytes", Help: "Sizes of answers."}, []string{"route"}),
		sentTo:    with.NewSummaryVec(prometheus.SummaryOpts{Name: "sent_to_bytes", Help: "The same, by the caller's role. Tablets call over cellular."}, []string{"role"}),
		uploaded:  counter("uploaded_bytes_total", "Bytes that publishers sent through this node."),
		published: counter("published_total", "Publishes that this node acknowledged."),
		healed:    counter("healed_objects_total", "Objects copied from peers."),
		swept:     counter("swept_objects_total", "Objects deleted after a purge."),
		scrubbed:  counter("scrubbed_bytes_total", "Bytes that the scrubber found whole."),
	}
}

func one(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}

func (m *metrics) counted(route string, next http.Handler) http.Handler {
	labels := prometheus.Labels{"route": route}
	byRole := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, _ := trust.Peer(r.TLS)
		role := cmp.Or(caller.Role, trust.RoleTablet) // One shows no credential to an open catalogue.
		sizes := m.sentTo.MustCurryWith(prometheus.Labels{"role": string(role)})
		if s := m.node.service.Load(); s != nil && role == trust.RoleTablet {
			sizes = talliedSizes{ObserverVec: sizes, tally: &s.host.Sent, tablet: caller.Name}
		}
		promhttp.InstrumentHandlerResponseSize(sizes, next).ServeHTTP(w, r)
	})
	return promhttp.InstrumentHandlerCounter(m.requests.MustCurryWith(labels), promhttp.InstrumentHandlerResponseSize(m.sizes.MustCurryWith(labels), byRole))
}

// handler serves the node's metrics, and the mounted part's while there is one.
func (m *metrics) handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		gatherers := prometheus.Gatherers{m.registry}
		if s := m.node.service.Load(); s != nil {
			gatherers = append(gatherers, s.mounted)
		}
		promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	})
}
