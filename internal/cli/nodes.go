package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
)

func nodesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "nodes", Short: "Show whether each origin node is serving and healed", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, _ []string) error {
		nodes, err := client.Nodes(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), *asJSON, nodes, printNodes)
	})
}

func printNodes(out io.Writer, nodes []originapi.Node) error {
	table := newTable(out)
	fmt.Fprintln(table, "NODE\tADDRESS\tHEALED\tMISSING\tSTATE")
	for _, n := range nodes {
		state := "serving"
		if n.Unswept != "" {
			state = "serving, but " + strings.ReplaceAll(n.Unswept, "\n", "; ")
		}
		if n.Checking {
			state = "serving, and checking its packs: ask again"
		}
		fmt.Fprintf(table, "%s\t%s\t%t\t%d\t%s\n", n.Name, n.Address, n.Healed, n.Missing, cmp.Or(n.Problem, state))
	}
	return table.Flush()
}
