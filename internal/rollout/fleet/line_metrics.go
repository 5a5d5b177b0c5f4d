package fleet

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/experience"
)

// mostSuspectSeries bounds what a power cut adds to a scrape. The lines that stall most have theirs first.
const mostSuspectSeries = 500

// lines gives what each line's passengers get, and what may be to blame. The leader forgets both after five minutes.
func (g gauges) lines(p *passengers, v *fleetView) {
	type line struct {
		fleetapi.Group
		stalled float64
	}
	lines := []line{{}} // The nameless one tells no lines from no metric.
	p.mu.Lock()
	suspects := p.suspects(v)
	for name, group := range p.board.Lines() {
		lines = append(lines, line{describeGroup(name, group, suspects(group)), group.Figures(now())[experience.StalledSeconds]})
	}
	p.mu.Unlock()
	slices.SortFunc(lines, func(a, b line) int { return cmp.Or(cmp.Compare(b.stalled, a.stalled), cmp.Compare(a.Name, b.Name)) })

	const suspectHelp = "1 for each access point that had a fault when a line that stalls passed it, up to 500. The series without a name is always there, and 0."
	g.labelled("line_suspect", suspectHelp, 0, prometheus.Labels{"line": "", "ap": "", "fault": ""})
	room := mostSuspectSeries
	for _, l := range lines {
		labels := prometheus.Labels{"line": l.Name}
		g.labelled("line_stalled_seconds", "Time that a line's passengers waited in mid-film, over five minutes.", l.stalled, labels)
		g.labelled("line_stall_share", "The same, as a share of their time.", l.StallShare, labels)
		g.labelled("line_failures", "Requests that a line's players were refused, over five minutes.", float64(l.Failures), labels)
		g.labelled("line_played_seconds", "Film that they played, over five minutes.", l.PlayedSeconds, labels)
		g.labelled("line_top_rung_share", "The share of that in the largest picture.", l.RungShares[0], labels)
		g.labelled("line_start_wait_seconds", "Their mean wait for a first chunk.", l.StartWaitSeconds, labels)
		g.labelled("line_cellular_load", "Their cellular bytes for each byte watched.", l.CellularLoad, labels)
		g.labelled("line_joins", "Access points that a line's tablets joined, over five minutes.", float64(l.Joins), labels)
		g.labelled("line_misses", "Those that they passed and could not join.", float64(l.Misses), labels)
		if l.stalled == 0 && l.Failures == 0 {
			continue
		}
		for _, suspect := range l.Suspects[:min(len(l.Suspects), room)] {
			g.labelled("line_suspect", suspectHelp, 1, prometheus.Labels{"line": l.Name, "ap": suspect.Name, "fault": suspect.Fault})
			room--
		}
	}
}
