package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/airtime"
	"velmora.example/roadside.git/internal/scenario"
)

func floorCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "floor DIR",
		Short: "Compute the late share below which a scenario's radios let nothing get",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			city, live, err := scenario.Load(args[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%.5f\n", airtime.Floor(city, live))
			return err
		},
	}
}
