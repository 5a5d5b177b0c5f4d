package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/sim/check"
)

func checkCommand() *cobra.Command {
	var slack float64
	var asJSON, killed bool
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Judge the five promises from a recorded history",
		Long: `Judge the five promises from a recorded history. Give the history file of every origin node,
access point and tablet of the run: an effect whose cause is missing counts as a violation.

The exit code is 0 if every promise was kept, and 1 if one was broken or a file can't be read or may be cut short.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := check.Files(slack, args...)
			if err != nil {
				return err
			}
			if report.Events == 0 {
				return errors.New("the history has no events")
			}
			var doubt error
			if len(report.Doubtful) > 0 && !killed {
				doubt = fmt.Errorf("%s: a run has no closing line, and may have lost its last records to a read-only disk or a power cut. "+
					"If its process was only killed, or still runs, and its disk is sound, give --killed", someNames(report.Doubtful))
			}
			if doubt != nil && report.Violations == 0 { // Nothing is shown as kept that may not have been.
				return doubt
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			} else {
				fmt.Fprintf(cmd.OutOrStdout(), "%d events\n", report.Events)
				printVerdicts(cmd.OutOrStdout(), report.Promises[:])
			}
			if report.Violations > 0 {
				return errors.Join(fmt.Errorf("violations: %d", report.Violations), doubt)
			}
			return err
		},
	}
	cmd.Flags().Float64Var(&slack, "slack", check.DefaultSlack, "most seconds by which two processes' clocks differ")
	cmd.Flags().BoolVar(&killed, "killed", false, "you know that the runs with no closing line were only killed, and lost no record")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return cmd
}

func printVerdicts(out io.Writer, verdicts []check.Verdict) {
	for i, v := range verdicts {
		verdict := fmt.Sprintf("kept in %d checks", v.Checks)
		if v.Violations > 0 {
			verdict = fmt.Sprintf("BROKEN in %d of %d checks", v.Violations, v.Checks)
		} else if v.Checks == 0 {
			verdict = "not tested by this history"
		}
		fmt.Fprintf(out, "%d. %-14s %s\n", i+1, v.Promise, verdict)
		for _, example := range v.Examples {
			fmt.Fprintln(out, "   ", example)
		}
	}
}
