package cli

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/rollout/tariff"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/control"
	"velmora.example/roadside.git/internal/sim/score"
	"velmora.example/roadside.git/internal/sim/tablets"
)

const anyRendition = -1

type simRun struct {
	stocks                                         stockFlags
	rendition                                      int
	method, tablet, allowance                      string
	logPath, outagesOf, historyPath, from, out     string
	plane                                          control.Options
	deadline, lease                                time.Duration
	radioGuess, budget                             float64
	asJSON, fairAirtime, stop, originOnly, account bool
}

func simCommand() *cobra.Command {
	var r simRun
	cmd := &cobra.Command{
		Use:   "sim DIR",
		Short: "Run a scenario in virtual time, and score it",
		Example: `  roadside sim evening --json --log transfers.csv.gz
  roadside sim evening --placement lru --tablet lookahead`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return r.simulate(cmd.Context(), cmd.OutOrStdout(), args[0])
		},
	}
	f := cmd.Flags()
	f.StringVar(&r.method, "placement", sim.Scatter, "scatter, or a peer: top-titles, top-chunks, lru, sprinkler, femto, random, everything")
	f.StringVar(&r.tablet, "tablet", string(tablets.Full), "full, or a peer: greedy, lookahead, player")
	f.IntVar(&r.rendition, "rendition", anyRendition, "pin the tablets and the placement to this rung of the ladder, from 0 for the full one")
	f.Float64SliceVar(&r.plane.RungUse, "rung-use", nil, "place the ladder's renditions for these `shares` of viewing, such as 0.5,0.3,0.1,0.1")
	f.Float64Var(&r.budget, "cellular-budget", tariff.DefaultBudget, "cellular load that the fleet may spend on a better picture")
	f.StringVar(&r.allowance, "cellular-allowance", noAllowance, "cellular data that the fleet may spend in the run, which stands for a month: a `size` such as 500GB")
	f.BoolVar(&r.fairAirtime, "fair-airtime", false, "have the radios share their time evenly among tablets, as stock ones do")
	f.BoolVar(&r.originOnly, "origin-only", false, "have access points relay from the origin alone, as the peers' do")
	f.Float64Var(&r.radioGuess, "radio-guess", 1, "radio rate that the nodes are configured with, as a multiple of the real one")
	f.StringVar(&r.logPath, "log", "", "write the transfer log to this file, gzipped if it ends in .gz")
	f.BoolVar(&r.account, "account", false, "also say where airtime and backhaul went, and what the viewing loss came from")
	f.StringVar(&r.outagesOf, "dark-area-of", "", "tell views apart by the power cut of the same city's scenario in this `folder`")
	f.Float64Var(&r.plane.Reserve, "reserve", plan.DefaultReserve, "share of each disk that plans leave free")
	f.BoolVar(&r.plane.SingleSwitch, "single-switch", false, "roll the release out as one placement; needs a --reserve of about 0.25")
	f.Float64Var(&r.plane.GraceSeconds, "grace", rollout.DefaultGraceSeconds, "seconds for which the bulk of a repair waits for power to return")
	f.DurationVar(&r.deadline, "deadline", rollout.DefaultDeadlineSeconds*time.Second, "time in which the release is to be rolled out")
	f.BoolVar(&r.plane.SkipRest, "skip-rest", false, "leave undone what the release's deadline puts off to later idle hours")
	f.StringVar(&r.historyPath, "history", "", "write the control plane's history to this file, for roadside check")
	f.StringVar(&r.from, "from", "", "start from the placement in this `file`, which plan --out or sim --out wrote")
	f.StringVar(&r.out, "out", "", "write the last active placement that is not in mid-chain to this `file`")
	f.BoolVar(&r.plane.Released, "released", false, "start with the scenario's release already done")
	f.BoolVar(&r.stop, "stop-with-viewers", false, "end with the scored window, though a repair or a rollout is under way")
	addLeaseFlag(f, &r.lease)
	r.stocks.add(f)
	f.BoolVar(&r.asJSON, "json", false, "print one JSON object, with all breakdowns")
	return cmd
}

func (r *simRun) simulate(ctx context.Context, w io.Writer, dir string) error {
	opt := sim.Options{Tablet: tablets.Kind(r.tablet), Control: r.plane, Progress: func(now float64) { slog.Debug("simulating", "at_s", now) }}
	if err := errors.Join(sim.CheckNames(r.method, opt.Tablet), checkReserve(r.plane.Reserve), fleetapi.CheckDeadline(r.deadline.Seconds())); err != nil {
		return err
	}
	opt.Control.DeadlineSeconds = r.deadline.Seconds()
	if slices.ContainsFunc(r.plane.RungUse, func(use float64) bool { return !(use >= 0 && use <= 1) }) {
		return errors.New("--rung-use must be shares from 0 to 1")
	}
	if !(r.radioGuess > 0) {
		return errors.New("--radio-guess must be above 0")
	}
	if r.rendition != anyRendition {
		opt.Rendition = &r.rendition
	}
	opt.FairAirtime, opt.RadioGuess = r.fairAirtime, r.radioGuess
	opt.StopWithViewers, opt.CellularBudget = r.stop, r.budget
	opt.OriginOnly, opt.Lease, opt.Account = r.originOnly, r.lease, r.account
	if r.plane.GraceSeconds == 0 {
		return errors.New("--grace must be above 0")
	}
	if r.out != "" && r.method != sim.Scatter {
		return errors.New("--out needs --placement scatter: a peer has no stored form")
	}
	allowance, err := parseAllowance(r.allowance)
	if err != nil {
		return err
	}
	opt.CellularAllowance = allowance
	city, live, err := loadFor(dir, r.from)
	if err == nil && r.from != "" {
		opt.First, err = readPlacement(r.from, city)
	}
	if err == nil {
		opt.Stocks, err = r.stocks.read()
	}
	if err != nil {
		return err
	}
	if r.outagesOf != "" {
		other, err := scenario.LoadLive(r.outagesOf, city)
		if err != nil {
			return err
		}
		opt.Outages = other.Events
	}
	var recorder *history.Writer
	if r.historyPath != "" {
		if recorder, err = history.Create(r.historyPath); err != nil {
			return err
		}
		opt.Control.History = recorder.Record
	}
	if r.logPath != "" {
		if opt.Log, err = score.CreateLog(r.logPath, city, live); err != nil {
			return err
		}
	}
	result, err := sim.Simulate(ctx, city, live, r.method, opt)
	if recorder != nil {
		err = errors.Join(err, recorder.Close())
	}
	if opt.Log != nil {
		err = errors.Join(err, opt.Log.Close())
	}
	if err == nil {
		err = r.stocks.write(result.Stocks)
	}
	if err == nil && r.out != "" {
		err = writePlacement(r.out, city, result.Last.Encode())
	}
	if err != nil {
		return err
	}
	if r.asJSON {
		return json.NewEncoder(w).Encode(result)
	}
	return result.WriteSummary(w)
}
