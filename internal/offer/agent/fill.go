package agent

import (
	"sync/atomic"
	"time"
)

// fillMeter measures the rate at which placed copies come in.
type fillMeter struct {
	bytes atomic.Int64
	// The agent's lock guards the rest.
	since time.Time
	rate  float32
}

// Filled counts bytes that have come over the backhaul for placed copies.
func (a *Agent) Filled(bytes int) { a.fill.bytes.Add(int64(bytes)) }

// read gives bytes a second. Beats can follow each other closely, and a shorter span than half a
// heartbeat would show the link's bursts.
func (m *fillMeter) read(now time.Time) float32 {
	span := now.Sub(m.since)
	if span >= heartbeat/2 {
		m.rate = float32(float64(m.bytes.Swap(0)) / span.Seconds())
		m.since = now
	}
	return m.rate
}
