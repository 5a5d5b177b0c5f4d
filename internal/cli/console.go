package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/rollout/console"
)

func consoleCommand() *cobra.Command {
	flags := operatorFlags{impatient: true}
	var port int
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Open the operator's page in a browser on this machine",
		Long: `Print a secret loopback address for the origin's live page, and serve it until interrupted.
The browser can only read, and never gets the operator's credential.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().IntVar(&port, "port", 0, "loopback port, to forward over SSH (default any free one)")
	return flags.operate(cmd, func(client *originapi.Client, _ []string) error {
		if _, err := client.Nodes(cmd.Context()); err != nil {
			return err
		}
		gateway, err := console.Listen(cmd.Context(), client, port)
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "Open", gateway.URL())
		return gateway.Serve(cmd.Context())
	})
}
