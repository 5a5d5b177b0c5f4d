package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/plan/picture"
	"velmora.example/roadside.git/internal/scenario"
)

// planSummary is what `roadside plan --json` prints.
type planSummary struct {
	PlanS             float64 `json:"plan_s"`
	PlacementBytes    int     `json:"placement_bytes"`
	LargestShareBytes int     `json:"largest_share_bytes"`
	Lanes             int32   `json:"lanes"`
	ExpectedMissShare float64 `json:"expected_miss_share"`
	MissShareBound    float64 `json:"miss_share_bound,omitempty"`
	// BytesByRendition gives each rendition's share of the placed bytes, if there is a ladder.
	BytesByRendition []float64 `json:"bytes_by_rendition,omitempty"`
}

type planRun struct {
	reserve      float64
	out, picture string
	bound, json  bool
}

func planCommand() *cobra.Command {
	var run planRun
	cmd := &cobra.Command{
		Use:   "plan DIR",
		Short: "Plan a scenario's first placement",
		Long:  "Plan reads all of a scenario but live/, and works out which chunks go where.",
		Example: `  roadside plan city --json
  roadside plan city --picture copies.svg --bound`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return run.plan(cmd.OutOrStdout(), args[0]) },
	}
	f := cmd.Flags()
	f.Float64Var(&run.reserve, "reserve", plan.DefaultReserve, "share of each disk to leave free")
	f.StringVar(&run.out, "out", "", "write the placement to this `file`")
	f.StringVar(&run.picture, "picture", "", "draw copy counts by position and on the map, in this SVG `file`")
	f.BoolVar(&run.bound, "bound", false, "also work out the miss share that no placement can beat")
	f.BoolVar(&run.json, "json", false, "print one JSON object")
	return cmd
}

func (r planRun) plan(out io.Writer, dir string) error {
	if !(r.reserve > 0) {
		return fmt.Errorf("--reserve must be above 0, not %v", r.reserve)
	}
	city, err := scenario.LoadCity(dir, scenario.ByName)
	if err != nil {
		return err
	}
	in := plan.FromCity(city, false)
	in.Reserve = r.reserve
	began := time.Now()
	err = in.StockFully(city, nil)
	if err != nil {
		return err
	}
	p, err := plan.First(in)
	if err != nil {
		return err
	}
	encoded := p.Encode()
	s := planSummary{PlanS: time.Since(began).Seconds(), PlacementBytes: len(encoded), Lanes: p.Table.Lanes()}
	for _, share := range p.Shares {
		s.LargestShareBytes = max(s.LargestShareBytes, len(share.Encode()))
	}
	if city.Rungs() > 1 {
		s.BytesByRendition = bytesByRendition(city, in, p)
	}
	s.ExpectedMissShare, err = plan.MissShare(in, p)
	if err == nil && r.bound {
		s.MissShareBound, err = plan.Bound(in)
	}
	if err == nil && r.out != "" {
		err = writePlacement(r.out, city, encoded)
	}
	if err == nil && r.picture != "" {
		err = os.WriteFile(r.picture, picture.SVG(in, p), 0o644)
	}
	if err != nil {
		return err
	}
	if r.json {
		return json.NewEncoder(out).Encode(s)
	}
	_, err = fmt.Fprintf(out, "Planned %d titles on %d access points in %.1f s.\nThe placement takes %.1f MB, and its largest share %.1f kB.\nExpected placement miss share: %.1f%%\n",
		len(in.Ranked()), len(in.APs), s.PlanS, float64(s.PlacementBytes)/1e6, float64(s.LargestShareBytes)/1e3, 100*s.ExpectedMissShare)
	if err == nil && len(s.BytesByRendition) > 0 {
		_, err = fmt.Fprintf(out, "The placed bytes, from the full rendition down: %s\n", percentages(s.BytesByRendition))
	}
	if err == nil && r.bound {
		_, err = fmt.Fprintf(out, "No placement on these disks can miss less than %.1f%%\n", 100*s.MissShareBound)
	}
	return err
}

// bytesByRendition takes an input from plan.FromCity, which lists each title's renditions in turn.
func bytesByRendition(city *scenario.City, in *plan.Input, p *placement.Placement) []float64 {
	index, shares := p.Index(), make([]float64, city.Rungs())
	var all float64
	for i, track := range in.Tracks {
		for position := range track.Count {
			bytes := float64(index.Target(chunk.ID{Track: track.ID, Index: position})) * float64(track.Bytes)
			shares[i%len(shares)] += bytes
			all += bytes
		}
	}
	for rung := range shares {
		shares[rung] /= max(all, 1)
	}
	return shares
}

func percentages(shares []float64) string {
	var texts []string
	for _, share := range shares {
		texts = append(texts, fmt.Sprintf("%.1f%%", 100*share))
	}
	return strings.Join(texts, ", ")
}
