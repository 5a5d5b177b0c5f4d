package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/history"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/score"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/control"
)

func simCommand() *cobra.Command {
	var method, tablet, logPath, outagesOf, historyPath, from, out string
	var plane control.Options
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "sim DIR",
		Short: "Run a scenario in virtual time, and score it",
		Example: `  roadside sim evening --json --log transfers.csv.gz
  roadside sim evening --placement lru --tablet lookahead`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			opt := sim.Options{Tablet: fetch.Policy(tablet), Control: plane, Progress: func(now float64) { slog.Debug("simulating", "at_s", now) }}
			if err := errors.Join(sim.CheckNames(method, opt.Tablet), checkReserve(plane.Reserve)); err != nil {
				return err
			}
			if plane.GraceSeconds == 0 {
				return errors.New("--grace must be above 0")
			}
			if out != "" && method != sim.Scatter {
				return errors.New("--out needs --placement scatter: a peer has no stored form")
			}
			city, live, err := scenario.Load(args[0])
			if err == nil && from != "" {
				opt.First, err = readPlacement(from)
			}
			if err != nil {
				return err
			}
			if outagesOf != "" {
				other, err := scenario.LoadLive(outagesOf, city)
				if err != nil {
					return err
				}
				opt.Outages = other.Events
			}
			var recorder *history.Writer
			if historyPath != "" {
				if recorder, err = history.Create(historyPath); err != nil {
					return err
				}
				opt.Control.History = recorder.Record
			}
			if logPath != "" {
				if opt.Log, err = score.CreateLog(logPath, city, live); err != nil {
					return err
				}
			}
			result, err := sim.Simulate(cmd.Context(), city, live, method, opt)
			if recorder != nil {
				err = errors.Join(err, recorder.Close())
			}
			if opt.Log != nil {
				err = errors.Join(err, opt.Log.Close())
			}
			if err == nil && out != "" {
				err = os.WriteFile(out, result.Last.Encode(), 0o644)
			}
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
			}
			return result.WriteSummary(cmd.OutOrStdout())
		},
	}
	f := cmd.Flags()
	f.StringVar(&method, "placement", sim.Scatter, "scatter, or a peer: top-titles, top-chunks, lru, sprinkler, femto, random, everything")
	f.StringVar(&tablet, "tablet", string(fetch.Full), "full, or a peer: lookahead, player")
	f.StringVar(&logPath, "log", "", "write the transfer log to this file, gzipped if it ends in .gz")
	f.StringVar(&outagesOf, "dark-area-of", "", "tell views apart by the power cut of this other scenario in the same city")
	f.Float64Var(&plane.Reserve, "reserve", plan.DefaultReserve, "share of each disk that plans leave free")
	f.BoolVar(&plane.SingleSwitch, "single-switch", false, "roll the release out as one placement; needs a --reserve of about 0.25")
	f.Float64Var(&plane.GraceSeconds, "grace", rollout.DefaultGraceSeconds, "seconds for which the bulk of a repair waits for power to return")
	f.StringVar(&historyPath, "history", "", "write the control plane's history to this file, for roadside check")
	f.StringVar(&from, "from", "", "start from the placement in this `file`, which plan --out or sim --out wrote")
	f.StringVar(&out, "out", "", "write the placement that is active at the end to this `file`")
	f.BoolVar(&plane.Released, "released", false, "start with the scenario's release already done")
	f.BoolVar(&asJSON, "json", false, "print one JSON object, with all breakdowns")
	return cmd
}

func readPlacement(path string) (*placement.Placement, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p, err := placement.Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}
