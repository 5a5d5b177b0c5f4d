package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/cli/program"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/report"
)

func reportCommand() *cobra.Command {
	var path, apsPath string
	var asJSON bool
	opt := report.Options{Market: report.DefaultMarket()}
	cmd := &cobra.Command{
		Use:     "report DIR",
		Short:   "Write a scenario's planning report, as one HTML file",
		Long:    "Plan and simulate a scenario as it is, and rank new sites, faster backhauls, larger disks and larger tablets by their\ngain for their price, less the cellular that they save. Prices are for a month, in any one currency.",
		Example: "  roadside report city --out city.html --site-price 90 --backhaul-price 25 --disk-price 1 --tablet-price 2 --gb-price 0.5",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := opt.Market.Check(); err != nil {
				return err
			}
			for _, file := range []string{path, apsPath} {
				if _, err := os.Stat(filepath.Dir(file)); err != nil {
					return fmt.Errorf("the report can't be written: %w", err)
				}
			}
			city, live, err := scenario.Load(args[0], scenario.ByName)
			if err == nil && !opt.SkipUpgrades {
				err = scenario.LoadPaths(args[0], city, live)
			}
			if err != nil {
				return err
			}
			opt.Name = filepath.Base(args[0])
			opt.Progress = func(step string) { fmt.Fprintln(cmd.ErrOrStderr(), step) }
			r, err := report.Build(cmd.Context(), city, live, opt)
			if err != nil {
				return err
			}
			var html bytes.Buffer
			if err := r.WriteHTML(&html); err != nil {
				return err
			}
			if err := os.WriteFile(path, html.Bytes(), 0o644); err != nil {
				return err
			}
			if apsPath != "" {
				city.APs = append(city.APs, r.NewAPs...)
				if err := scenario.WriteAPs(apsPath, city); err != nil {
					return err
				}
			}
			if asJSON {
				r.Roads = nil
				return printJSON(cmd.OutOrStdout(), r)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s: the expected late share is %.2f%%.\n", path, 100*r.Result.LateShare)
			printAssumptions(cmd.OutOrStdout(), r.Assumptions)
			return printPurchases(cmd.OutOrStdout(), r)
		},
	}
	f, m := cmd.Flags(), &opt.Market
	f.SortFlags = false
	f.StringVar(&path, "out", "report.html", "`file` to write")
	f.StringVar(&apsPath, "aps-out", "", "write the access points and the new sites to this `file`, for import --aps")
	f.IntVar(&m.Next, "next", m.Next, "how many new sites, and how many backhauls, to choose")
	f.Float64Var(&m.SitePrice, "site-price", 0, "price of a new site, with the usual disk and backhaul")
	f.Float64Var(&m.BackhaulPrice, "backhaul-price", 0, "price of upgrading one backhaul")
	f.Float64Var(&m.BackhaulMbps, "backhaul-mbps", 0, "rate of an upgraded backhaul (default twice the usual one)")
	f.Float64Var(&m.DiskPrice, "disk-price", 0, "price of doubling one disk")
	f.Float64Var(&m.TabletPrice, "tablet-price", 0, "price of enlarging one tablet")
	f.Float64Var(&m.TabletGB, "tablet-gb", m.TabletGB, "room of a larger tablet")
	f.IntVar(&m.Tablets, "fleet-tablets", 0, "tablets to enlarge (default all of the scenario's)")
	f.Float64Var(&m.GBPrice, "gb-price", 0, "price of a GB of cellular")
	f.Float64Var(&m.Hours, "hours", m.Hours, "hours like the scored ones that make a month")
	f.BoolVar(&asJSON, "json", false, "also print the figures, as one JSON object")
	f.BoolVar(&opt.SkipUpgrades, "no-upgrades", false, "leave out what more equipment would buy, which takes six more runs")
	program.MayBeThousands(f, "site-price", "backhaul-price", "backhaul-mbps", "disk-price", "tablet-price", "tablet-gb")
	cmd.MarkFlagsMutuallyExclusive("no-upgrades", "aps-out")
	return cmd
}

func printAssumptions(out io.Writer, a scenario.Assumptions) {
	for _, text := range a.Made {
		fmt.Fprintln(out, "assumed:", text)
	}
	for _, text := range a.Hopeful {
		fmt.Fprintln(out, "warning:", text)
	}
}

func printPurchases(out io.Writer, r *report.Report) error {
	money := func(amount float64) string {
		if amount == 0 {
			return "-"
		}
		return fmt.Sprintf("%.2f", amount)
	}
	w := newTable(out)
	fmt.Fprintln(w, "A MONTH\tLATE\tPRICE\tCELLULAR\tITS PRICE")
	fmt.Fprintf(w, "as it is\t%.2f%%\t-\t%.0f GB\t%s\n", 100*r.Result.LateShare, r.Cellular.GB, money(r.Cellular.Money))
	for _, p := range r.Purchases {
		if p.ByChance {
			p.Name += " (within chance)"
		}
		fmt.Fprintf(w, "%s\t%.2f%%\t%s\t%.0f GB\t%s\n", p.Name, 100*p.LateShare, money(p.Price), p.Cellular.GB, money(p.Cellular.Money))
	}
	if r.Advice != "" {
		fmt.Fprintln(w, r.Advice)
	}
	return w.Flush()
}
