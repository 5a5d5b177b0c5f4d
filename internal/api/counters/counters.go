// Package counters gives what passengers get as Prometheus counters, under the same names on a tablet and at the origin.
package counters

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"velmora.example/roadside.git/internal/model/experience"
)

var plain = []struct {
	figure     experience.Figure
	name, help string
}{
	{experience.StalledSeconds, "stalled_seconds_total", "Time that players waited in mid-film."},
	{experience.Stalls, "stalls_total", "Waits in mid-film."},
	{experience.Starts, "starts_total", "Views that got their first chunk."},
	{experience.StartSeconds, "start_wait_seconds_total", "Time that those waited for it."},
	{experience.SlowStarts, "slow_starts_total", "Views that waited over 4 s for it."},
	{experience.Failures, "player_failures_total", "Requests for a title or a chunk that players were refused."},
	{experience.CellularBytes, "cellular_bytes_total", "Bytes sent and received over cellular."},
	{experience.WatchedBytes, "watched_bytes_total", "Film played, in bytes of its largest rung."},
	{experience.Joins, "joins_total", "Access points that were joined."},
	{experience.Misses, "misses_total", "Access points that were passed and not joined."},
}

// Send sends sums that never fall.
func Send(out chan<- prometheus.Metric, prefix string, f *experience.Figures) {
	send := func(name, help string, figure experience.Figure, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, nil, labels), prometheus.CounterValue, f[figure])
	}
	for _, c := range plain {
		send(c.name, c.help, c.figure, nil)
	}
	for rung := range experience.Rungs {
		const help = "Film played, by rung from 0 for the largest. The last has all the smaller ones too."
		send("played_seconds_total", help, experience.InRung(rung), prometheus.Labels{"rung": strconv.Itoa(rung)})
	}
}
