package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/lab/field"
	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/tablets"
)

type drillFlags struct {
	drill.Options
	log, judge string
	links      string
	programs   string
	asJSON     bool
	unscaled   bool
	rendition  int
}

func drillCommand() *cobra.Command {
	var f drillFlags
	cmd := &cobra.Command{
		Use:   "drill DIR",
		Short: "Run a scenario on real processes, in real time",
		Long: `Run a scenario on real processes, in real time: an origin, one process for each access point,
and the real tablet in every vehicle, over shaped links. It needs no root, and leaves no process behind.

The exit code is 0 if every promise was kept, and 1 if one was broken or the drill could not be run.`,
		Example: "  roadside drill town --json --log transfers.csv.gz",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !f.unscaled && (cmd.Flags().Changed("links") || cmd.Flags().Changed("congestion-control") || f.programs != "") {
				return errors.New("--links, --congestion-control and --programs need --unscaled")
			}
			if len(f.Machines.Hosts) > 0 && f.StartAt.IsZero() {
				f.AskStart = func() (time.Time, error) { return askStart(cmd.Context(), cmd.InOrStdin()) }
			} else if len(f.Machines.Hosts) == 0 && !f.StartAt.IsZero() {
				return errors.New("--start-at needs --machines")
			}
			return f.run(cmd.Context(), args[0], cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&f.asJSON, "json", false, "print one JSON object")
	flags.StringVar(&f.log, "log", "", "write the transfer log to this file, gzipped if it ends in .gz")
	flags.StringVar(&f.Dir, "work", "", "keep the nodes' logs and records in this new folder (default: a temporary one)")
	flags.StringVar(&f.Disks, "disks", "", "put the nodes' disks in this new folder (default: inside --work)")
	flags.IntVar(&f.Origins, "origins", 3, "origin nodes: 1, 3 or 5")
	flags.IntVar(&f.Servers, "servers", 0, "further origin nodes, which only serve")
	flags.StringVar((*string)(&f.Policy), "tablet", string(tablets.Full), "how tablets fetch: full, or a peer: greedy, lookahead, player")
	flags.IntVar(&f.rendition, "rendition", anyRendition, "publish only this rung of the ladder, from 0 for the full one")
	flags.Float64Var(&f.RadioGuess, "radio-guess", 1, "radio rate that the nodes are configured with, as a multiple of the real one")
	flags.Uint64Var(&f.Seed, "seed", 1, "seed of the tablets' guesses and of random faults")
	flags.DurationVar(&f.Settle, "settle", 20*time.Minute, "longest wait after the scored window for repair and rollout to end")
	flags.DurationVar(&f.Grace, "grace", 0, "how long the bulk of a repair waits for power to return (default: the origin's)")
	addLeaseFlag(flags, &f.Lease)
	flags.BoolVar(&f.Faults, "faults", false, "inject random faults into nodes, network and disks (Linux)")
	flags.BoolVar(&f.unscaled, "unscaled", false, "run the shipped programs, each in a network namespace, with real roams over emulated links (Linux)")
	flags.StringVar(&f.programs, "programs", "", "with --unscaled: the folder of the three programs, such as an earlier release's (default: this one's)")
	flags.StringVar(&f.links, "links", "clean", "with --unscaled: packet loss and wandering round trips: clean, rough, or a JSON file")
	flags.StringVar(&f.Links.CongestionControl, "congestion-control", "cubic", "with --unscaled: every kernel's default for TCP")
	flags.BoolVar(&f.EmptyStocks, "empty-stocks", false, "start with nothing in the tablets' own stocks")
	flags.IntVar(&f.Seekers, "seekers", 0, "add this many tablets that keep seeking, and time their seeks")
	flags.IntVar(&f.Browsers, "browsers", 0, "this many vehicles' passengers watch with hls.js in Chromium; what they show is set beside their score")
	flags.Float64Var(&f.KernelBackhaul, "kernel-backhaul", 0, "shape backhaul with tc, at this multiple of the configured rate (Linux)")
	flags.StringSliceVar(&f.Machines.Hosts, "machines", nil, "the hosts of a drill on several machines")
	flags.IntVar(&f.Machines.Drivers, "drivers", 1, "how many of the first --machines drive the vehicles; the others run the nodes")
	flags.BoolVar(&f.Machines.OriginsApart, "origins-apart", false, "with --machines: each origin node has one of those after the drivers to itself")
	flags.BoolVar(&f.Machines.Rejoin, "rejoin", false, "with --machines: start this machine's part again after it lost power")
	flags.IntVar(&f.Machines.This, "machine", 0, "which of --machines this is, from 0")
	flags.IntVar(&f.Machines.FirstPort, "first-port", 7400, "with --machines: the port of each machine's first node")
	flags.StringVar(&f.Keys, "keys", "", "with --machines: a copy of one folder from \"roadside init\"")
	flags.TimeVar(&f.StartAt, "start-at", time.Time{}, []string{time.RFC3339}, "with --machines: time 0, such as 2030-01-31T18:00:00Z (default: read from standard input, once set up)")
	flags.StringVar(&f.judge, "judge", "", "run nothing, and score the records in this folder and those below it")
	cmd.MarkFlagsRequiredTogether("machines", "machine", "keys")
	return cmd
}

func (f *drillFlags) run(ctx context.Context, dir string, out io.Writer) (err error) {
	if !(f.RadioGuess > 0) {
		return errors.New("--radio-guess must be above 0")
	}
	if f.rendition != anyRendition {
		f.Rendition = &f.rendition
	}
	if f.Links.Roughness, err = cluster.LoadRoughness(f.links); err != nil {
		return err
	}
	if f.Namespaces = f.Faults || f.unscaled || f.KernelBackhaul > 0; f.Namespaces {
		if f.unscaled && len(f.Machines.Hosts) > 0 {
			f.Links.Trunk, err = f.Machines.EnterWithTrunk()
		} else {
			err = netns.Enter()
		}
		if err != nil {
			return err
		}
	}
	if f.City, f.Live, err = scenario.Load(dir); err != nil {
		return err
	}
	if f.unscaled {
		programs, err := f.programsFolder()
		if err != nil {
			return err
		}
		field.Equip(&f.Options, programs)
	}
	var result *drill.Result
	switch {
	case f.judge != "":
		result, err = drill.Judge(f.City, f.Live, f.judge, f.log)
	case len(f.Machines.Hosts) > 0:
		if f.Dir == "" {
			return errors.New("--machines needs --work, for the records that --judge scores afterwards")
		}
		return drill.Play(ctx, f.Options)
	default:
		result, err = drill.Score(ctx, f.Options, f.log)
	}
	if err != nil {
		return err
	}
	if f.asJSON {
		err = printJSON(out, result)
	} else {
		err = result.WriteSummary(out)
		err = errors.Join(err, result.WriteTimekeeping(out))
		if result.Browsers != nil {
			err = errors.Join(err, result.Browsers.WriteSummary(out))
		}
		printVerdicts(out, result.Promises[:])
	}
	if result.Violations > 0 {
		return fmt.Errorf("violations: %d", result.Violations)
	}
	return err
}

func (f *drillFlags) programsFolder() (string, error) {
	if f.programs != "" {
		return filepath.Abs(f.programs)
	}
	self, err := os.Executable()
	return filepath.Dir(self), err
}

// askStart reads a drill's time 0.
func askStart(ctx context.Context, in io.Reader) (zero time.Time, err error) {
	slog.Info("this part is set up, and reads time 0 from standard input")
	var text string
	read := make(chan error, 1)
	go func() {
		_, err := fmt.Fscan(in, &text)
		read <- err
	}()
	select {
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	case err := <-read:
		if err != nil {
			return zero, fmt.Errorf("read time 0, since there is no --start-at: %w", err)
		}
		return time.Parse(time.RFC3339, text)
	}
}

func nodeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    cluster.NodeCommand + " NAME",
		Short:  "One process of a drill's or the demo's cluster",
		Hidden: true,
		RunE:   func(cmd *cobra.Command, _ []string) error { return cluster.ServeNode(cmd.Context(), cmd.InOrStdin()) },
	}
}
