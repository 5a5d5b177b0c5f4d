package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/numeral"
	"velmora.example/roadside.git/internal/model/device"
)

func allowanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "allowance SIZE|none",
		Short: "Set the cellular data that all tablets together may spend in a month",
		Long: `Allowance holds for this calendar month, by UTC, and all later ones. Tablets fetch as small a picture over cellular as
makes it last. No film is stopped for it. The status shows what has been spent.`,
		Example: "  roadside allowance 40TB",
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && args[0] != noAllowance && !strings.ContainsFunc(args[0], unicode.IsDigit) {
				return fmt.Errorf("unknown command %q for %q: give a size, none, or correct", args[0], cmd.CommandPath())
			}
			return cobra.ExactArgs(1)(cmd, args)
		},
	}
	cmd.AddCommand(correctCellularCommand())
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, args []string) error {
		bytes, err := parseAllowance(args[0])
		if err != nil {
			return err
		}
		err = client.SetAllowance(ctx, bytes)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(out, "The fleet has %s.\n", allowanceText(bytes))
		return err
	})
}

func correctCellularCommand() *cobra.Command {
	var count fleetapi.CellularCount
	cmd := &cobra.Command{
		Use:   "correct SIZE",
		Short: "Replace a month's count of cellular, as after a faulty tablet",
		Long: `Correct sets what the fleet has spent so far, such as the carrier's own figure. Later claims are added to that, so
first mend or revoke a tablet that the status names. The ration follows at once.`,
		Example: "  roadside allowance correct 12TB\n  roadside allowance correct 31TB --month 2030-01",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&count.Month, "month", "", "the `month`, as in 2030-01 (default: this one, by UTC)")
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, args []string) (err error) {
		count.Bytes, err = parseCount(args[0])
		if err != nil {
			return err
		}
		corrected, err := client.CorrectCellular(ctx, count)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(out, "The count of %s is now %s. It was %s.\n", corrected.Month, byteSize(corrected.Bytes), byteSize(corrected.BytesBefore))
		return err
	})
}

func parseCount(text string) (int64, error) {
	if text == "0" {
		return 0, nil
	}
	bytes, err := device.ParseCap(text)
	if err != nil {
		return 0, fmt.Errorf("a count is 0 or %w, not %q", err, text)
	}
	return bytes, numeral.Check(text)
}

const noAllowance = "none"

func parseAllowance(text string) (int64, error) {
	if text == noAllowance {
		return 0, nil
	}
	bytes, err := device.ParseCap(text)
	if err != nil {
		return 0, fmt.Errorf("an allowance is none or %w, not %q", err, text)
	}
	return bytes, numeral.Check(text)
}

func allowanceText(bytes int64) string {
	if bytes == 0 {
		return "no monthly allowance"
	}
	return "a monthly allowance of " + byteSize(bytes)
}

func printCellularMonth(w io.Writer, m fleetapi.CellularMonth) {
	fmt.Fprintf(w, "\tthis month: %s, with %s", byteSize(m.SpentBytes), allowanceText(m.AllowanceBytes))
	if m.Ration > 0 {
		fmt.Fprintf(w, ", so it brings pictures of about %.0f%% of the full size, or the smallest", 100*math.Exp2(-m.Ration))
	}
	fmt.Fprintln(w)
}

func printOverclaims(w io.Writer, all []fleetapi.Overclaim) {
	for _, o := range all[:min(len(all), shownGroups)] {
		if o.Of == fleetapi.OfCellular {
			fmt.Fprintf(w, "overclaim\t%s claims more cellular than it can have spent. Mend or revoke it, and see \"roadside allowance correct\"\n", o.Device)
		} else {
			fmt.Fprintf(w, "overclaim\t%s reports more than its passengers can have seen. The rest is left out of the figures\n", o.Device)
		}
	}
	if len(all) > shownGroups {
		fmt.Fprintln(w, "\tand more, which --json lists")
	}
}
