package cli

import (
	"encoding/json"
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/score"
	"velmora.example/roadside.git/internal/sim"
)

func simCommand() *cobra.Command {
	var placement, tablet, logPath, outagesOf string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "sim DIR",
		Short: "Run a scenario in virtual time, and score it",
		Example: `  roadside sim evening --json --log transfers.csv.gz
  roadside sim evening --placement lru --tablet lookahead`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			opt := sim.Options{Tablet: fetch.Policy(tablet), Progress: func(now float64) { slog.Debug("simulating", "at_s", now) }}
			if err := sim.CheckNames(placement, opt.Tablet); err != nil {
				return err
			}
			city, live, err := scenario.Load(args[0])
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
			if logPath != "" {
				if opt.Log, err = score.CreateLog(logPath, city, live); err != nil {
					return err
				}
			}
			result, err := sim.Simulate(cmd.Context(), city, live, placement, opt)
			if opt.Log != nil {
				err = errors.Join(err, opt.Log.Close())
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
	f.StringVar(&placement, "placement", sim.Scatter, "scatter, or a peer: top-titles, top-chunks, lru, sprinkler, femto, random, everything")
	f.StringVar(&tablet, "tablet", string(fetch.Full), "full, or a peer: lookahead, player")
	f.StringVar(&logPath, "log", "", "write the transfer log to this file, gzipped if it ends in .gz")
	f.StringVar(&outagesOf, "dark-area-of", "", "tell views apart by the power cut of this other scenario in the same city")
	f.BoolVar(&asJSON, "json", false, "print one JSON object, with all breakdowns")
	return cmd
}
