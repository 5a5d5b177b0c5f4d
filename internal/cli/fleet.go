package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

// mostHistoryDays is ten years.
const mostHistoryDays = 3660

// fleetFlags are the control plane's flags of the origin command.
type fleetFlags struct{ fleet.Config }

func (f *fleetFlags) add(cmd *cobra.Command) {
	cmd.Flags().Float64Var(&f.Reserve, "reserve", plan.DefaultReserve, "share of each access point's disk that plans keep free of target copies")
	cmd.Flags().DurationVar(&f.Grace, "grace", 15*time.Minute, "how long the bulk of a repair waits for power to return")
	cmd.Flags().DurationVar(&f.Replan, "replan-every", 24*time.Hour, "time between plans from measured traffic")
	cmd.Flags().DurationVar(&f.Deadline, "release-deadline", 6*time.Hour, "time in which a release or other plan is rolled out; later idle hours do what does not fit")
	cmd.Flags().DurationVar(&f.QuietAfter, "quiet-after", fleet.DefaultQuietAfter, "silence after which a tablet counts as quiet; one that runs checks in about hourly, or more often")
	cmd.Flags().IntVar(&f.HistoryDays, "history-days", fleet.DefaultHistoryDays, "`days` for which incidents, outages and hourly sums are kept; 0 deletes them all, and keeps none")
	cmd.Flags().Float64Var(&f.CellularBudget, "cellular-budget", tariff.DefaultBudget, "cellular bytes that the fleet may spend for each byte watched; keeping a film playing comes first")
}

func (f *fleetFlags) mount(sink history.Sink) (origin.Mount, error) {
	if err := checkReserve(f.Reserve); err != nil {
		return nil, err
	}
	if f.Grace <= 0 || f.Replan <= 0 {
		return nil, errors.New("--grace and --replan-every must be above 0")
	}
	if f.QuietAfter <= 0 {
		return nil, errors.New("--quiet-after must be above 0")
	}
	err := fleetapi.CheckDeadline(f.Deadline.Seconds())
	if err != nil {
		return nil, fmt.Errorf("--release-deadline: %w", err)
	}
	if !(f.CellularBudget > 0 && f.CellularBudget <= 1) {
		return nil, fmt.Errorf("--cellular-budget is a share of the bytes watched, above 0 and up to 1, not %g", f.CellularBudget)
	}
	if f.HistoryDays < 0 || f.HistoryDays > mostHistoryDays {
		return nil, fmt.Errorf("--history-days is from 0 to %d, not %d", mostHistoryDays, f.HistoryDays)
	}
	config := f.Config
	config.History, config.HistoryDays = sink, cmp.Or(f.HistoryDays, -1)
	return config.Mount, nil
}

// checkReserve refuses a --reserve that leaves no room for a rollout, or none for copies.
func checkReserve(reserve float64) error {
	if reserve < plan.KeptFree || reserve >= 1 {
		return fmt.Errorf("--reserve is a share of the disk from %g to below 1, not %g", plan.KeptFree, reserve)
	}
	return nil
}

// withFleet makes cmd an operator's command that calls the control plane.
func withFleet(cmd *cobra.Command, run func(ctx context.Context, client *fleetapi.Client, out io.Writer, args []string) error) *cobra.Command {
	return new(operatorFlags).operate(cmd, func(operator *originapi.Client, args []string) error {
		return run(cmd.Context(), fleetapi.NewClient(operator), cmd.OutOrStdout(), args)
	})
}

// show prints v as JSON, or else as text.
func show[T any](out io.Writer, asJSON bool, v T, text func(io.Writer, T) error) error {
	if asJSON {
		return printJSON(out, v)
	}
	return text(out, v)
}
