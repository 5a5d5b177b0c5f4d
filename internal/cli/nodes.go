package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

func nodesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "nodes", Short: "Show whether each origin node is serving and healed", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	var wait waitFlags
	wait.add(cmd, "every node is serving and healed")
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, _ []string) error {
		nodes, err := readOrWait(cmd.Context(), wait, client.Nodes, func(ctx context.Context) ([]originapi.Node, error) { return awaitHealed(ctx, client) })
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), *asJSON, nodes, printNodes)
	})
}

// awaitHealed rides out restarts and elections, but not a refusal.
func awaitHealed(ctx context.Context, client *originapi.Client) ([]originapi.Node, error) {
	const askEvery = 500 * time.Millisecond
	last := "no answer yet"
	for {
		nodes, err := client.Nodes(ctx)
		switch {
		case err == nil:
			last = describeUnhealed(nodes)
			if last == "" {
				return nodes, nil
			}
		case wire.Status(err)/100 == 4:
			return nil, err
		case ctx.Err() == nil:
			last = err.Error()
		}
		if !pause.For(ctx, askEvery) {
			return nil, fmt.Errorf("wait for the nodes (%s): %w", last, ctx.Err())
		}
	}
}

// describeUnhealed is empty if every node is serving and healed.
func describeUnhealed(nodes []originapi.Node) string {
	var unhealed []string
	for _, n := range nodes {
		if n.Problem != "" || !n.Healed {
			unhealed = append(unhealed, n.Name+": "+cmp.Or(n.Problem, fmt.Sprintf("not yet healed, %d missing", n.Missing)))
		}
	}
	return strings.Join(unhealed, "; ")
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
