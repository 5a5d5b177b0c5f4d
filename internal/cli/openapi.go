package cli

import (
	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/openapi"
)

func openAPICommand() *cobra.Command {
	return &cobra.Command{
		Use: "openapi", Short: "Print the OpenAPI description of the operator's API", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			description, err := openapi.Description()
			if err != nil {
				return err
			}
			return printJSON(cmd.OutOrStdout(), description)
		},
	}
}
