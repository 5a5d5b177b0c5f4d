package cli

import (
	"io"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/compare"
)

func compareCommand() *cobra.Command {
	var placements, tablets []string
	var out string
	cmd := &cobra.Command{
		Use:   "compare DIR",
		Short: "Simulate a scenario under the product and its peers, and write a table and plots",
		Example: `  roadside compare evening --out results
  roadside compare rush --placements random,lru --tablets lookahead`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			pairs, err := compare.Pairs(placements, tablets)
			if err != nil {
				return err
			}
			city, live, err := scenario.Load(args[0], scenario.ByName)
			if err != nil {
				return err
			}
			c, err := compare.Run(cmd.Context(), city, live, pairs, out)
			if err != nil {
				return err
			}
			_, err = io.WriteString(cmd.OutOrStdout(), c.Table())
			return err
		},
	}
	f := cmd.Flags()
	f.StringVar(&out, "out", "comparison", "folder for table.md, results.json and the plots")
	f.StringSliceVar(&placements, "placements", nil, "placements to run beside the product (default all)")
	f.StringSliceVar(&tablets, "tablets", nil, "tablets to run them with (default all)")
	return cmd
}
