package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// shownObjects and shownDetail keep an entry to a line. --json has all of it.
const (
	shownObjects = 3
	shownDetail  = 100
)

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit [NAME]",
		Short: "Show who has changed what, oldest first",
		Long: "Show who has changed what, oldest first. With a NAME, show only what was done to that title, or\n" +
			"to or by that credential, such as operator/ana.",
		Args: cobra.MaximumNArgs(1),
	}
	since := cmd.Flags().Duration("since", 0, "show only this last `time`, such as 24h")
	asJSON := cmd.Flags().Bool("json", false, "print each entry in full, as a line of JSON")
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, args []string) error {
		table, lines := newTable(cmd.OutOrStdout()), json.NewEncoder(cmd.OutOrStdout())
		if !*asJSON {
			fmt.Fprintln(table, "TIME\tWHO\tFROM\tWHAT\tOUTCOME\tDETAIL")
		}
		var from time.Time
		if *since != 0 {
			from = time.Now().Add(-*since)
		}
		err := client.Audit(cmd.Context(), from, func(action originapi.Action) (err error) {
			switch {
			case len(args) > 0 && action.Who != args[0] && !slices.ContainsFunc(action.Objects, title.IsNamed(args[0])):
			case *asJSON:
				err = lines.Encode(action)
			default:
				_, err = fmt.Fprintln(table, describeAction(action))
			}
			return err
		})
		return cmp.Or(err, table.Flush())
	})
}

func describeAction(action originapi.Action) string {
	about := strings.TrimSpace(fmt.Sprintf("%s %.*s", abridged(action.Objects, shownObjects), shownDetail, action.Detail))
	outcome := "failed"
	switch action.Problem {
	case "":
		outcome = "done"
	case originapi.Unsettled:
		outcome = "unknown"
	default:
		about += ": " + action.Problem
	}
	cells := []string{action.Time.Format(time.RFC3339), action.Who, action.From, action.What, outcome, about}
	for i, cell := range cells {
		cells[i] = printable(cell)
	}
	return strings.Join(cells, "\t")
}

// printable quotes a text that could pass for another cell or line, or steer the terminal.
func printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}
