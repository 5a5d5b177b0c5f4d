package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/floor"
)

func floorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "floor DIR",
		Short: "Compute the late share, or with a ladder the viewing loss, below which nothing can get",
		Args:  cobra.ExactArgs(1),
	}
	disks := cmd.Flags().Bool("disks", false, "count disks and backhauls too; the floor then holds on average over who plays what")
	load := cmd.Flags().Float64("cellular-load", 0, "the most cellular_load that a run may have (default: any)")
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object, with the worth of each resource")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		city, err := scenario.LoadMap(args[0])
		if err != nil {
			return err
		}
		live, err := scenario.LoadLive(args[0], city)
		if err != nil {
			return err
		}
		opt := floor.Options{Disks: *disks}
		if cmd.Flags().Changed("cellular-load") {
			opt.CellularLoad = load
		}
		bound, err := floor.Compute(city, live, opt)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), bound)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%.5f\n", bound.Least)
		return err
	}
	return cmd
}
