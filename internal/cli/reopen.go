package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
)

func reopenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reopen",
		Short: "Open a restored origin without the access points that it waits for",
		Long: "A restored or salvaged origin lets no view begin until most access points have told it what was withheld since\n" +
			"the backup. It then opens by itself, and until then roadside status names those that it waits for.\n\n" +
			"This gives them up. A purge, withdrawal, embargo, age limit or revocation that only they know of is undone until\n" +
			"one of them connects, so first repeat those that you know of.",
		Args: cobra.NoArgs,
	}
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, _ []string) error {
		givenUp, err := client.Reopen(cmd.Context())
		switch {
		case err != nil:
			return err
		case len(givenUp.Sites) == 0:
			fmt.Fprintln(cmd.OutOrStdout(), "the origin was open already")
		default:
			fmt.Fprintf(cmd.OutOrStdout(), "the origin is open, without the lists of %s\n", strings.Join(givenUp.Sites, ", "))
		}
		return nil
	})
}
