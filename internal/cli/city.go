package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func cityCommand() *cobra.Command {
	const realCityAPs = 12_000
	c := citygen.Default(realCityAPs)
	var street, fading, ladder, lastResort bool
	var sizes []float64
	cmd := &cobra.Command{
		Use:   "city DIR",
		Short: "Generate a scenario of any size, with no outside data",
		Example: `  roadside city big
  roadside city real --street
  roadside city jam --kind rush --unseen-jam --layout radial --aps 2000
  roadside city small --aps 200 --titles 100 --chunks 300 --chunk-bytes 12000 --warmup 60 --scored 240`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			err := underFlags(cmd.Flags(), func() { c = withForms(c, street || c.Kind == citygen.Worst, fading, ladder) })
			if err != nil {
				return err
			}
			if len(sizes) > 0 {
				c.Physics.Ladder = sizes
			}
			if lastResort {
				c.Physics.LastResort = scenario.UsualLastResort
			}
			sized, given := citygen.Default(c.APs), cmd.Flags().Changed
			if !given("vehicles") {
				c.Vehicles = sized.Vehicles
			}
			if !given("titles") {
				c.Titles = sized.Titles
			}
			if !given("disk-share") {
				c.DiskShare = sized.DiskShare
			}
			if err := scenario.CheckEmpty(args[0]); err != nil {
				return err
			}
			city, live, err := citygen.Generate(c)
			if err != nil {
				return err
			}
			return writeScenario(cmd.OutOrStdout(), args[0], city, live)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.IntVar(&c.APs, "aps", c.APs, "access points; the streets grow with them")
	f.StringVar((*string)(&c.Kind), "kind", string(c.Kind), "evening, rush, powercut, release, day or worst")
	f.IntVar(&c.Night, "night", 0, "which of several nightly releases the run has, from 1; a kind without one of its own gets it at time 0")
	f.StringVar((*string)(&c.Layout), "layout", string(c.Layout), "grid, radial or river")
	f.BoolVar(&street, "street", false, "short for --fading --ladder --ragged --focus 2 --resume 0.3 --forecast-error 0.6 --surprise 0.05 --novelty 2.5")
	f.BoolVar(&fading, "fading", false, "one shared channel whose rate varies with distance, uneven cellular, and 2 s to join")
	f.BoolVar(&ladder, "ladder", false, "each title has three smaller renditions too")
	f.BoolVar(&lastResort, "last-resort", false, "with a ladder, each title has one more rendition, of 1/32")
	f.BoolVar(&c.Ragged, "ragged", false, "1 site in 100 fails too, during a power cut or a release")
	f.BoolVar(&c.Rough, "rough", false, "half of the sites have an uplink of 2 Mbps, and a third are behind NAT")
	f.Float64Var(&c.Focus, "focus", c.Focus, "how strongly trips are drawn to the centre")
	f.Float64Var(&c.Surprise, "surprise", 0, "share of the run's views that go to five titles which nobody expected")
	f.Float64Var(&c.Novelty, "novelty", c.Novelty, "how many times more popular a new title is than an old one")
	f.Uint64Var(&c.Seed, "seed", c.Seed, "random seed")
	f.IntVar(&c.Vehicles, "vehicles", 0, "vehicles (default 5 for each access point)")
	f.IntVar(&c.Seats, "seats", c.Seats, "passengers in each vehicle, who share its radio, cellular and disk")
	f.Float64Var(&c.Physics.TabletGB, "tablet-gb", c.Physics.TabletGB, "all that a vehicle's tablet may hold")
	f.IntVar(&c.Titles, "titles", 0, "titles (default 2 for every 3 access points, from 20 to 8000)")
	f.IntVar(&c.Chunks, "chunks", c.Chunks, "mean chunks in a title")
	f.Int64Var(&c.ChunkBytes, "chunk-bytes", c.ChunkBytes, "size of a chunk; disks and links scale with it")
	f.Float64Var(&c.DiskShare, "disk-share", 0, "share of the catalogue that a disk holds (default 0.0075; more below 1000 access points)")
	f.Float64Var(&c.HistoryS, "history", c.HistoryS, "seconds of history")
	f.Float64Var(&c.WarmupS, "warmup", c.WarmupS, "seconds before scoring begins and the event strikes")
	f.Float64Var(&c.ScoredS, "scored", c.ScoredS, "scored seconds")
	f.Float64Var(&c.Zipf, "zipf", c.Zipf, "exponent by which popularity falls with rank")
	f.Float64Var(&c.ForecastError, "forecast-error", c.ForecastError, "standard deviation of ln(forecast / true popularity)")
	f.Float64Var(&c.PopularityShift, "popularity-shift", 0, "share of views that follow another ranking once scoring begins")
	f.Float64Var(&c.Resumed, "resume", c.Resumed, "share of views that begin in mid-title")
	f.Float64Var(&c.TrafficShift, "traffic-shift", 0, "share of vehicles that go to other places than in history")
	f.Float64Var(&c.KnownRoutes, "known-routes", c.KnownRoutes, "share of vehicles whose route is known")
	f.Float64Var(&c.Gaps, "gaps", 0, "share of sites left without an access point, in patches")
	f.Float64Var(&c.StayS, "ride", 0, "mean seconds for which a passenger watches (default a third of the title)")
	f.Float64Var(&c.Standing, "standing", 0, "share of vehicles that stand beside one access point all through the run")
	f.Float64Var(&c.NoCellular, "no-cellular", 0, "share of sites around which there is no cellular, in patches")
	f.Float64Var(&c.JamShare, "jam-share", c.JamShare, "with --kind rush: share of vehicles that are in the jam")
	f.BoolVar(&c.UnseenJam, "unseen-jam", false, "with --kind rush: history has no jam")
	f.BoolVar(&c.Announced, "announced", false, "write announcements.csv: an unseen jam as a crowd, and a power cut as maintenance")
	f.Float64Var(&c.PowerBackS, "power-back", 0, "with --kind powercut: seconds until power returns (default never)")
	f.Float64Var(&c.RangeM, "range", c.RangeM, "metres that an access point reaches")
	f.Float64Var(&c.Physics.RadioLinkMbps, "radio-link-mbps", c.Physics.RadioLinkMbps, "most that one tablet gets from an access point")
	f.Float64Var(&c.Physics.RadioAPMbps, "radio-ap-mbps", c.Physics.RadioAPMbps, "most that an access point sends to all its tablets")
	f.Float64Var(&c.Physics.JoinS, "join", c.Physics.JoinS, "seconds that joining an access point takes")
	f.Float64Var(&c.Physics.CellularLinkMbps, "cellular-mbps", c.Physics.CellularLinkMbps, "most that one tablet gets over cellular; 0 for none")
	f.Float64Var(&c.Physics.CellularDistrictMbps, "district-mbps", c.Physics.CellularDistrictMbps, "most that all tablets in a district get over cellular")
	f.Float64SliceVar(&sizes, "rungs", nil, "each title's renditions, as falling `shares` of the largest, such as 1,0.6,0.2")
	return cmd
}

func withForms(c citygen.Config, street, fading, ladder bool) citygen.Config {
	if street {
		return c.Street()
	}
	if fading {
		c = c.WithFading()
	}
	if ladder {
		c = c.WithLadder()
	}
	return c
}

// underFlags makes a change to the flags' variables, and then sets those that were given again.
func underFlags(flags *pflag.FlagSet, change func()) (err error) {
	given := map[string]string{}
	flags.Visit(func(f *pflag.Flag) {
		if _, list := f.Value.(pflag.SliceValue); !list { // Setting a list again would add to it.
			given[f.Name] = f.Value.String()
		}
	})
	change()
	for name, value := range given {
		err = errors.Join(err, flags.Set(name, value))
	}
	return err
}

// writeScenario stores a scenario and says what is in it.
func writeScenario(out io.Writer, dir string, city *scenario.City, live *scenario.Live) error {
	if err := scenario.Write(dir, city, live); err != nil {
		return err
	}
	var contacts int
	for _, vehicle := range live.Vehicles {
		contacts += len(vehicle.Contacts)
	}
	_, err := fmt.Fprintf(out, "Wrote %s: %d access points and %d titles; a run of %.0f s with %d vehicles, %d contacts and %d views.\n",
		dir, len(city.APs), len(city.Titles), city.ScoreToS, len(live.Vehicles), contacts, len(live.Views))
	return err
}
