package compare

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

func (c Comparison) write(dir string) error {
	results, err := json.Marshal(c)
	if err := errors.Join(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	for name, text := range map[string]string{
		"results.json": string(results), "table.md": c.Table(), "late.svg": c.bars(), "by-minute.svg": c.lines(),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (c Comparison) ranked() Comparison {
	return slices.SortedStableFunc(slices.Values(c), func(a, b Row) int { return cmp.Compare(a.figure(), b.figure()) })
}

// Table gives the main figures as Markdown, the best first.
func (c Comparison) Table() string {
	var b strings.Builder
	b.WriteString("| placement | tablet | late | placement miss | stall | viewing loss | reduced | origin load | cellular load | start p99 | stall, worst 1% of views | stall, worst district |\n")
	b.WriteString("| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |\n")
	for _, r := range c.ranked() {
		fmt.Fprintf(&b, "| %s | %s | %.2f%% | %.1f%% | %.2f%% | %.4f | %.1f%% | %.3f | %.3f | %.1f s | %.0f s | %.2f%% |\n", r.Placement, r.Tablet,
			100*r.LateShare, 100*r.PlacementMissShare, 100*r.StallShare, r.ViewingLoss, 100*r.ReducedShare,
			r.OriginLoad, r.CellularLoad, r.StartWaitP99S, r.WorstViewsStallS, 100*r.WorstDistrict.StallShare)
	}
	for _, rival := range []struct {
		name string
		row  *Row
	}{{"The best peer", c.BestPeer(false)}, {"The best peer placement with our tablet", c.BestPeer(true)}} {
		if rival.row != nil && rival.row.figure() > 0 {
			fmt.Fprintf(&b, "\n%s is %s. Our %s is %.3f of its.\n", rival.name, rival.row.Pair, c[0].figureName(), c[0].figure()/rival.row.figure())
		}
	}
	return b.String()
}
