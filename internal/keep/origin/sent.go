package origin

import (
	"github.com/prometheus/client_golang/prometheus"

	"velmora.example/roadside.git/internal/model/viewing"
)

// talliedSizes also adds the size of an answer to what a tablet has been sent, which bounds its claims of cellular.
type talliedSizes struct {
	prometheus.ObserverVec
	tally  *viewing.Tally
	tablet string
}

func (t talliedSizes) With(labels prometheus.Labels) prometheus.Observer {
	return prometheus.ObserverFunc(func(bytes float64) {
		t.ObserverVec.With(labels).Observe(bytes)
		t.tally.Add(viewing.Sent{t.tablet: int64(bytes)})
	})
}
