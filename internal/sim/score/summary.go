package score

import (
	"fmt"
	"io"
	"strings"
)

// WriteSummary writes the main figures for a person to read, under their JSON keys.
func (r *Result) WriteSummary(out io.Writer) error {
	var text strings.Builder
	line := func(key, format string, values ...any) {
		fmt.Fprintf(&text, "%-21s %s\n", key, fmt.Sprintf(format, values...))
	}
	line("late_share", "%.2f%% of %d chunks", 100*r.LateShare, r.ScoredChunks)
	if r.Uncovered.ScoredChunks > 0 {
		line("uncovered", "%d of those chunks, in vehicles that meet no access point", r.Uncovered.ScoredChunks)
	}
	line("placement_miss_share", "%.2f%%", 100*r.PlacementMissShare)
	line("stall_share", "%.3f%%", 100*r.StallShare)
	line("viewing_loss", "%.4f", r.ViewingLoss)
	if r.ReducedShare > 0 {
		line("reduced_share", "%.2f%%", 100*r.ReducedShare)
	}
	if r.LastResortShare > 0 {
		line("last_resort_share", "%.3f%%", 100*r.LastResortShare)
	}
	line("start_wait_p50_s", "%.2f", r.StartWaitP50S)
	line("start_wait_p99_s", "%.2f", r.StartWaitP99S)
	if r.NeverStarted > 0 {
		line("never_started", "%.2f%%", 100*r.NeverStarted)
	}
	line("origin_load", "%.3f", r.OriginLoad)
	line("cellular_load", "%.3f", r.CellularLoad)
	line("origin_egress_load", "%.3f", r.OriginEgressLoad)
	line("neighbour_share", "%.1f%%", 100*r.NeighbourShare)
	line("control_load", "%.4f", r.ControlLoad)
	line("verdict_p99_ms", "%.0f", r.VerdictP99Ms)
	if r.FillBytes > 0 {
		line("fill_bytes", "%d, %.1f%% from the origin", r.FillBytes, 100*float64(r.OriginFillBytes)/float64(r.FillBytes))
	}
	seconds := func(key string, s *float64) {
		if s != nil {
			line(key, "%.0f", *s)
		}
	}
	seconds("repair_first_s", r.RepairFirstS)
	seconds("repair_early_s", r.RepairEarlyS)
	seconds("repair_full_s", r.RepairFullS)
	seconds("early_short_s", r.EarlyShortS)
	seconds("rollout_s", r.RolloutS)
	line("violations", "%d", r.Violations)
	_, err := io.WriteString(out, text.String())
	return err
}
