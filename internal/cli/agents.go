package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/lab/fleetload"
	"velmora.example/roadside.git/internal/scenario"
)

func agentsCommand() *cobra.Command {
	var op operatorFlags
	var first, count int
	var tabletsPath string
	cmd := &cobra.Command{
		Use:   "agents --first INDEX --count N",
		Short: "Load a test origin's control plane with many agents",
		Long: `Run the real control client for many registered access points that have never connected, each with
its own credential and connection. They store nothing and report every share as verified, so use
this only on an origin that was set up for a load test. It prints one JSON line a second.

With --tablets, each also passes on its tablets' guides and starts. The file is read again every second,
so the load can be changed during a run.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().IntVar(&first, "first", 0, "index of the first access point")
	cmd.Flags().IntVar(&count, "count", 1000, "number of access points")
	cmd.Flags().StringVar(&tabletsPath, "tablets", "", "`file` that holds the number of tablets at each access point; the reference city has 5")
	cmd.AddCommand(agentsPublishCommand())
	return op.operate(cmd, func(operator *originapi.Client, _ []string) error {
		ctx, client := cmd.Context(), fleetapi.NewClient(operator)
		aps, err := client.APs(ctx)
		if err != nil {
			return err
		}
		if first < 0 || count < 1 || count > len(aps)-first {
			return fmt.Errorf("there are not %d access points from index %d: %d are registered", count, first, len(aps))
		}
		_, err = readTablets(tabletsPath)
		if err != nil {
			return err
		}
		crowd, err := fleetload.Enrol(ctx, operator, op.bundle, aps[first:first+count])
		if err == nil && tabletsPath != "" {
			err = crowd.LearnTitles(ctx, operator)
		}
		if err != nil {
			return err
		}
		return runCrowd(ctx, crowd, client, tabletsPath, cmd.OutOrStdout())
	})
}

// readTablets gives the number in a file, or 0 for no file.
func readTablets(path string) (int, error) {
	const mostBytes, mostTablets = 64, 10_000
	if path == "" {
		return 0, nil
	}
	text, err := durable.ReadFile(path, mostBytes)
	if err != nil {
		return 0, fmt.Errorf("--tablets: %w", err)
	}
	each, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil || each < 0 || each > mostTablets {
		return 0, fmt.Errorf("--tablets: %s holds %q, not a whole number from 0 to %d", path, text, mostTablets)
	}
	return each, nil
}

func runCrowd(ctx context.Context, crowd *fleetload.Crowd, client *fleetapi.Client, tabletsPath string, out io.Writer) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	running.Go(func() { crowd.Run(ctx) })
	for tick := time.Tick(time.Second); ctx.Err() == nil; <-tick {
		each, err := readTablets(tabletsPath)
		if err == nil { // The file may be half written.
			crowd.Seat(each)
		}
		asking, cancel := context.WithTimeout(ctx, time.Second)
		status, _ := client.Status(asking) // The samples go on while there is no leader.
		cancel()
		if err := json.NewEncoder(out).Encode(crowd.Sample(status.Active)); err != nil {
			return err
		}
	}
	return nil
}

func agentsPublishCommand() *cobra.Command {
	var op operatorFlags
	cmd := &cobra.Command{Use: "publish DIR", Short: "Publish full-length stand-ins for a scenario's titles", Args: cobra.ExactArgs(1)}
	onlyNew := cmd.Flags().Bool("new", false, "publish the titles of its release, in place of those that are live before it")
	count := cmd.Flags().Uint("count", 0, "with --new, publish only so many titles")
	return op.operate(cmd, func(operator *originapi.Client, args []string) error {
		city, err := scenario.LoadMap(args[0])
		if err != nil {
			return err
		}
		if *onlyNew {
			return fleetload.PublishNew(cmd.Context(), operator, city, *count)
		}
		return fleetload.Publish(cmd.Context(), operator, city)
	})
}
