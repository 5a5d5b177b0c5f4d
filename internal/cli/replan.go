package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

const singleSwitchUsage = "roll out as one placement, or refuse if the disks have no room for that"

// deadlineFlag adds --deadline, which sets seconds if it is given.
func deadlineFlag(cmd *cobra.Command, seconds *float64) {
	usage := "`time` in which to roll out, such as 4h; later idle hours do what does not fit (default: the origin's --release-deadline)"
	cmd.Flags().Func("deadline", usage, func(text string) error {
		deadline, err := time.ParseDuration(text)
		if err != nil {
			return err
		}
		*seconds = deadline.Seconds()
		return fleetapi.CheckDeadline(*seconds)
	})
}

func replanCommand() *cobra.Command {
	var replan fleetapi.Replan
	cmd := &cobra.Command{
		Use:   "replan",
		Short: "Plan now, from the traffic and views measured so far",
		Long: `Plan now, from the traffic and views measured so far, and begin to roll the plan out. It covers
every live title, also those that a hold keeps back. Follow it with roadside status.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&replan.SingleSwitch, "single-switch", false, singleSwitchUsage)
	deadlineFlag(cmd, &replan.DeadlineSeconds)
	return withPreview(cmd, &replan.DryRun, func(ctx context.Context, client *fleetapi.Client, _ []string) (fleetapi.Preview, error) {
		return client.Replan(ctx, replan)
	})
}

func rollbackCommand() *cobra.Command {
	var rollback fleetapi.Rollback
	cmd := &cobra.Command{
		Use:   "rollback [NUMBER]",
		Short: "Go back to an earlier plan, as a new placement",
		Long: `Go back to one of the earlier plans that roadside status lists, or to the newest of them. It is
rolled out like any other placement, under a new number. The catalogue does not change.`,
		Args: cobra.MaximumNArgs(1),
	}
	return withPreview(cmd, &rollback.DryRun, func(ctx context.Context, client *fleetapi.Client, args []string) (fleetapi.Preview, error) {
		if len(args) > 0 {
			rollback.To = args[0]
		}
		return client.Rollback(ctx, rollback)
	})
}

// withPreview completes a command that changes the plan.
func withPreview(cmd *cobra.Command, dryRun *bool, change func(context.Context, *fleetapi.Client, []string) (fleetapi.Preview, error)) *cobra.Command {
	cmd.Flags().BoolVar(dryRun, "dry-run", false, "only show the gain, the bytes and the time")
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object")
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, args []string) error {
		preview, err := change(ctx, client, args)
		if err != nil {
			return err
		}
		return show(out, *asJSON, preview, printPreview)
	})
}

func printPreview(out io.Writer, p fleetapi.Preview) error {
	if len(p.Links) == 0 {
		_, err := fmt.Fprintln(out, "nothing is worth moving")
		return err
	}
	_, err := fmt.Fprintf(out, "expected placement miss: %.1f%% now, %.1f%% after\nto fill: %s, in about %s\n",
		100*p.MissBefore, 100*p.MissAfter, byteSize(p.Bytes), timeSpan(p.Seconds))
	if p.DeferredBytes > 0 {
		fmt.Fprintf(out, "left to later idle hours, to end within %s: about %s\n", timeSpan(p.DeadlineSeconds), byteSize(p.DeferredBytes))
	}
	if len(p.Links) > 1 {
		fmt.Fprintf(out, "as a chain of about %d placements, each complete by itself:\n", len(p.Links))
		for i, link := range p.Links {
			fmt.Fprintf(out, "  link %d: %s, %s\n", i+1, byteSize(link.Bytes), timeSpan(link.Seconds))
		}
	}
	return err
}

func releaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release",
		Short: "Place a batch of titles together",
		Long: `Publishing or withdrawing a title leads to a new placement by itself. To plan a whole batch at
once, run release hold, publish and withdraw, and then run release start. Titles play from the
origin meanwhile, and repair goes on.`,
	}
	var request fleetapi.Hold
	hold := &cobra.Command{Use: "hold", Short: "Stop planning for changes to the catalogue", Args: cobra.NoArgs}
	start := &cobra.Command{Use: "start", Short: "End the hold, and roll out all that it held back", Args: cobra.NoArgs}
	start.Flags().BoolVar(&request.SingleSwitch, "single-switch", false, singleSwitchUsage)
	deadlineFlag(start, &request.DeadlineSeconds)
	for _, sub := range []*cobra.Command{hold, start} {
		cmd.AddCommand(withFleet(sub, func(ctx context.Context, client *fleetapi.Client, _ io.Writer, _ []string) error {
			request.Held = sub == hold
			return client.Hold(ctx, request)
		}))
	}
	return cmd
}
