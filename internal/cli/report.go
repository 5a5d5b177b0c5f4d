package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/report"
)

func reportCommand() *cobra.Command {
	var path string
	var opt report.Options
	cmd := &cobra.Command{
		Use:     "report DIR",
		Short:   "Write a scenario's planning report, as one HTML file",
		Long:    "Plan and simulate a scenario as it is, and with more disk, more backhaul and more access points.",
		Example: "  roadside report city --out city.html",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := os.Stat(filepath.Dir(path)); err != nil {
				return fmt.Errorf("the report can't be written: %w", err)
			}
			city, live, err := scenario.Load(args[0], scenario.ByName)
			if err != nil {
				return err
			}
			opt.Name = filepath.Base(args[0])
			opt.Progress = func(step string) { fmt.Fprintln(cmd.ErrOrStderr(), step) }
			r, err := report.Build(cmd.Context(), city, live, opt)
			if err != nil {
				return err
			}
			var html bytes.Buffer
			if err := r.WriteHTML(&html); err != nil {
				return err
			}
			if err := os.WriteFile(path, html.Bytes(), 0o644); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s: the expected late share is %.2f%%.\n", path, 100*r.Result.LateShare)
			return err
		},
	}
	cmd.Flags().StringVar(&path, "out", "report.html", "`file` to write")
	cmd.Flags().BoolVar(&opt.SkipUpgrades, "no-upgrades", false, "leave out what more equipment would buy, which takes three more runs")
	return cmd
}
