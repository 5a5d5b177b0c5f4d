package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/lease"
)

func leaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lease [TIME|off]",
		Short: "Show or set for how long views may begin without the origin",
		Long: `Show or set the term of the leases by which tablets begin views while the origin is away.

They are off by default, since a republish, a withdrawal or a tablet's revocation is then acknowledged only
after a term. Every origin node must have been started with a --longest-lease of at least TIME.`,
		Example: "  roadside lease 15m",
		Args:    cobra.MaximumNArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return new(operatorFlags).change(cmd, func(client *originapi.Client, args []string) error {
		if len(args) == 0 {
			state, err := client.Lease(cmd.Context())
			if err != nil {
				return err
			}
			return show(cmd.OutOrStdout(), *asJSON, state, printLeases)
		}
		term, err := parseLeaseTerm(args[0])
		if err == nil {
			err = client.SetLease(cmd.Context(), term)
		}
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), *asJSON, term, printLeaseTerm)
	})
}

func parseLeaseTerm(text string) (originapi.LeaseTerm, error) {
	if text == "off" {
		return originapi.LeaseTerm{}, nil
	}
	term, err := time.ParseDuration(text)
	if err != nil {
		return originapi.LeaseTerm{}, fmt.Errorf("%q is neither off nor a time such as 15m", text)
	}
	return originapi.LeaseTerm{Seconds: term.Seconds()}, nil
}

func leaseTime(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func printLeaseTerm(out io.Writer, term originapi.LeaseTerm) error {
	text := "leases are off"
	if term.Seconds > 0 {
		text = fmt.Sprint("a lease lasts ", leaseTime(term.Seconds))
	}
	_, err := fmt.Fprintln(out, text)
	return err
}

func printLeases(out io.Writer, state originapi.LeaseState) error {
	err := printLeaseTerm(out, originapi.LeaseTerm{Seconds: state.Seconds})
	if err == nil && state.AllEndIn > 0 {
		_, err = fmt.Fprintln(out, "a takedown now would be acknowledged in", leaseTime(state.AllEndIn).Round(time.Second))
	}
	return err
}

// outwaitLeases tells an operator why nothing is acknowledged yet, and waits.
func outwaitLeases(ctx context.Context, notes io.Writer, wait time.Duration) error {
	if wait <= 0 {
		return nil
	}
	end := time.Now().Add(wait + time.Second).Format(time.RFC3339)
	fmt.Fprintf(notes, "committed; waiting %v, until %s, for the tablets' leases to end\n", wait.Round(time.Second), end)
	if !pause.For(ctx, wait) {
		return fmt.Errorf("the change is committed, but a tablet's lease may contradict it until %s: %w", end, ctx.Err())
	}
	return nil
}

// runningLeases gives the time within which all leases so far end.
func runningLeases(ctx context.Context, client *originapi.Client) (time.Duration, error) {
	state, err := client.Lease(ctx)
	return leaseTime(state.AllEndIn), err
}

// addLeaseFlag is for the commands that run a scenario.
func addLeaseFlag(flags *pflag.FlagSet, into *time.Duration) {
	flags.Func("lease", "let views begin without the origin, by leases of this `time`, such as 15m (default: off)", func(text string) error {
		term, err := parseLeaseTerm(text)
		if err == nil {
			*into, err = lease.TermOf(term.Seconds)
		}
		return err
	})
}
