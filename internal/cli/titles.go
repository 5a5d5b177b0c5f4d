package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
)

func titlesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "titles", Short: "List the catalogue", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, _ []string) error {
		titles, err := client.Titles(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), *asJSON, titles, printTitles)
	})
}

func printTitles(out io.Writer, titles []originapi.Title) error {
	table := newTable(out)
	fmt.Fprintln(table, "TITLE\tSTATE\tVERSION\tCHUNKS\tSIZE\tFORECAST\tPUBLISHED\tFROM\tUNTIL")
	for _, t := range titles {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%s\t%.4g\t%s\t%s\t%s\n",
			t.Name, stateText(t), t.Version, t.Chunks, humanize.Bytes(uint64(t.Bytes)), t.ForecastInUse(), t.Published.Format(time.RFC3339),
			limitText(t.From), limitText(t.Until))
	}
	return table.Flush()
}

func stateText(t originapi.Title) string {
	if t.Held != "" {
		return fmt.Sprintf("%s (held as %s)", t.State, t.Held)
	}
	return string(t.StateAt(time.Now()))
}

func limitText(limit time.Time) string {
	if limit.IsZero() {
		return "-"
	}
	return limit.Format(time.RFC3339)
}

func withdrawCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "withdraw TITLE...",
		Short: "Take titles out of service, and keep their bytes",
		Long: "Take titles out of service. New playbacks are refused, those in progress go on, and the next placement\n" +
			"frees the access points' space. The bytes stay at the origin, and publishing the title again brings it back.",
		Args: cobra.MinimumNArgs(1),
	}
	return new(operatorFlags).change(cmd, func(client *originapi.Client, names []string) error {
		return client.WithdrawEach(cmd.Context(), names, func(name string, _ originapi.Title) {
			fmt.Fprintf(cmd.OutOrStdout(), "%s: withdrawn\n", name)
		})
	})
}

func purgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge [TITLE...]",
		Short: "Delete withdrawn titles and replaced versions from the origin, for good",
		Long: "Delete withdrawn titles, and the replaced versions of live ones, from the origin for good. A playback that\n" +
			"is still on such a version fails. Chunks that another title shares are kept, and so is a title that is held.\n\n" +
			"It takes effect at once. The command ends when every access point that is up has saved it, and names the others.\n\n" +
			"Every purge also deletes what unfinished publishes have uploaded, so one that is running uploads again.",
	}
	uploads := cmd.Flags().Bool("uploads", false, "name no title, and delete only what unfinished publishes have uploaded")
	unrecorded := cmd.Flags().Bool("unrecorded", false, "purge titles that a restore has lost: the names are right, and none is under embargo")
	return new(operatorFlags).change(cmd, func(client *originapi.Client, names []string) error {
		if *uploads == (len(names) > 0) {
			return errors.New("name the titles to purge, or give --uploads")
		} else if *uploads {
			return client.Sweep(cmd.Context())
		}
		var purged strings.Builder
		err := client.PurgeEach(cmd.Context(), names, *unrecorded, func(name string, entry originapi.Title) {
			switch {
			case entry.Held != "":
				fmt.Fprintf(&purged, "%s: kept version %d, which is held as %s since a restore: see roadside held\n", name, entry.Version, entry.Held)
			case entry.State == originapi.Live:
				fmt.Fprintf(&purged, "%s: kept the live version %d, and purged any that was replaced\n", name, entry.Version)
			default:
				fmt.Fprintf(&purged, "%s: purged\n", name)
			}
		})
		return errors.Join(err, confirmPurges(cmd, client, purged.String()))
	})
}

// confirmPurges prints the lines of some purges, if there are any, once the access points that are up have them.
func confirmPurges(cmd *cobra.Command, client *originapi.Client, lines string) error {
	if lines == "" {
		return nil
	}
	return confirm(cmd.Context(), client, cmd.OutOrStdout(), lines, "may serve views that have begun")
}
