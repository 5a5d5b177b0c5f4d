package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

func reopenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reopen",
		Short: "Open a restored origin without the access points that it waits for",
		Long: "A restored or salvaged origin lets no view begin, and nothing be published, until most access points have told it\n" +
			"what was withheld since the backup. It then opens by itself, and until then roadside status names those that it waits for.\n\n" +
			"This gives them up. A purge, withdrawal, embargo, age limit or revocation that only they know of is undone until\n" +
			"one of them connects, so first repeat those that you know of. For a date, publish the backup's files with --from or --until.",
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

// openWait is ample for a fleet that is up.
const openWait = time.Minute

// awaitOpen comes before a command reads the titles that it will publish over, since a hand-back may change any.
func awaitOpen(ctx context.Context, client *originapi.Client) error {
	for began, isTold := time.Now(), false; ; isTold = true {
		awaited, err := client.Awaited(ctx)
		switch {
		case wire.Status(err) == http.StatusMethodNotAllowed: // A node of release 6 makes nobody wait.
			return nil
		case err != nil || awaited.Needed == 0:
			return err
		case time.Since(began) > openWait:
			return errors.New("nothing was done, since the restored origin has yet to hear most access points: see roadside status")
		case !isTold:
			slog.Info("waiting for the restored origin to hear what was withheld since its backup", "access_points", awaited.Needed)
		}
		if !pause.For(ctx, time.Second/2) {
			return ctx.Err()
		}
	}
}
