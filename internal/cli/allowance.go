package cli

import (
	"context"
	"fmt"
	"io"
	"math"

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
		Args:    cobra.ExactArgs(1),
	}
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
