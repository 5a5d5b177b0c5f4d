package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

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
	city, err := scenario.LoadCity(dir)
	if err != nil {
		return err
	}
	in := plan.FromCity(city, false)
	in.Reserve = r.reserve
	began := time.Now()
	p, err := plan.First(in)
	if err != nil {
		return err
	}
	encoded := p.Encode()
	s := planSummary{PlanS: time.Since(began).Seconds(), PlacementBytes: len(encoded), Lanes: p.Table.Lanes()}
	for _, share := range p.Shares {
		s.LargestShareBytes = max(s.LargestShareBytes, len(share.Encode()))
	}
	s.ExpectedMissShare, err = plan.MissShare(in, p)
	if err == nil && r.bound {
		s.MissShareBound, err = plan.Bound(in)
	}
	if err == nil && r.out != "" {
		err = os.WriteFile(r.out, encoded, 0o644)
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
		len(in.Tracks), len(in.APs), s.PlanS, float64(s.PlacementBytes)/1e6, float64(s.LargestShareBytes)/1e3, 100*s.ExpectedMissShare)
	if err == nil && r.bound {
		_, err = fmt.Fprintf(out, "No placement on these disks can miss less than %.1f%%\n", 100*s.MissShareBound)
	}
	return err
}
