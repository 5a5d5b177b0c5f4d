package tablet

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"velmora.example/roadside.git/internal/api/counters"
	"velmora.example/roadside.git/tablet/internal/seat"
)

const metricPrefix = "roadside_tablet_"

// ready gives the reason why no film could start now, as far as the tablet knows without trying.
func (t *Tablet) ready(ctx context.Context) error {
	t.catalog.Appeal()
	unanswered := t.catalog.CheckLookUps(ctx)
	err := t.checkSpoolWrites()
	switch {
	case err != nil:
		return err
	case t.engine.isOutOfRoom():
		return errors.New("the spool has no room for a chunk")
	case t.links.Refusal() != nil:
		return t.links.Refusal()
	case t.links.InRange() == nil && t.links.Origin == nil:
		return errors.New("no access point is in range, and there is no cellular")
	}
	return cmp.Or(t.links.Stranded(), unanswered)
}

// checkSpoolWrites tries again to write, if that has failed.
func (t *Tablet) checkSpoolWrites() error {
	if !t.spool.IsUnwritable() {
		return nil
	}
	err := t.meters.Viewing.Save()
	if err == nil {
		err = t.spool.TryRoom()
	}
	t.spool.NoteSaved(err)
	if err != nil {
		return fmt.Errorf("%w: %w", seat.ErrUnsaved, err)
	}
	return nil
}

type collector struct {
	*engine
	seats *seat.Seats
}

// Describe implements prometheus.Collector.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(out chan<- prometheus.Metric) {
	month := c.meters.Spending.CountCellular()
	total := c.reporter.Totals()
	c.mu.Lock()
	held := c.held.stored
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
	kept, playing := c.seats.Count()
	gauge("seats", "Passengers' seats that the box remembers.", float64(kept))
	gauge("seats_playing", "Those that have a turn to play.", float64(playing))
	gauge("held_bytes", "Chunks that the tablet holds.", float64(held))
	gauge("stock_bytes", "Chunks in its own stock, beside those.", float64(stocked))
	gauge("cellular_month_bytes", "Bytes over cellular in this month, by UTC, across restarts.", float64(month))
	gauge("cellular_cap_bytes", "The monthly cap on those, or 0 for none.", float64(c.meters.Allowance.CurrentLimit()))
}
