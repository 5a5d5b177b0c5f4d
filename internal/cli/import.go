package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/cli/program"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/importer"
)

func importCommand() *cobra.Command {
	c := importer.Default()
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "import DIR",
		Short: "Make a scenario from a map, access points, timetables, GPS traces or Wi-Fi logs",
		Long:  "Make a scenario in the new folder DIR from your own files. It says what it dropped, mended or made up, and why.",
		Example: `  roadside import city --map city.osm.pbf --gtfs buses.zip
  roadside import pilot --gtfs buses.zip --line 17 --line 23 --seats 20
  roadside import city --map city.osm.pbf --aps aps.geojson --gps taxis.csv --date 2027-01-12 --start 17:00`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := scenario.CheckEmpty(args[0]); err != nil {
				return err
			}
			city, live, notes, err := importer.Import(c)
			text := cmd.OutOrStdout()
			if asJSON {
				text = cmd.ErrOrStderr()
			}
			for _, note := range notes {
				fmt.Fprintln(text, note)
			}
			if err != nil {
				return err
			}
			if err := writeScenario(text, args[0], city, live); err != nil || !asJSON {
				return err
			}
			return printJSON(cmd.OutOrStdout(), struct {
				APs      int             `json:"aps"`
				Roads    int             `json:"roads"`
				Vehicles int             `json:"vehicles"`
				Notes    []importer.Note `json:"notes"`
			}{len(city.APs), len(city.Roads), len(live.Vehicles), notes})
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&c.Map, "map", "", "OpenStreetMap `file` (PBF or XML), or a folder with nodes.csv and roads.csv")
	f.StringVar(&c.APs, "aps", "", "`file` that lists the access points (CSV or GeoJSON)")
	f.IntVar(&c.Sites, "sites", 0, "without --aps: sites to propose (default as many as cover the traffic, up to 12000)")
	f.StringArrayVar(&c.GTFS, "gtfs", nil, "timetable `feed` (zip or folder); may be repeated")
	f.StringArrayVar(&c.Lines, "line", nil, "take only this `line` of the timetables, by its name or route_id; may be repeated")
	f.StringArrayVar(&c.GPS, "gps", nil, "`file` of GPS traces (CSV); may be repeated")
	f.StringArrayVar(&c.Associations, "associations", nil, "Wi-Fi association log `file` (CSV); may be repeated")
	f.IntVar(&c.Vehicles, "vehicles", 0, "vehicles to make up and add (default none, or 5 for each access point if there is no other traffic)")
	f.IntVar(&c.Tablets, "tablets", c.Tablets, "tablets in each vehicle, each with its own radio, cellular and disk")
	f.IntVar(&c.Seats, "seats", c.Seats, "passengers who share each tablet, as they do a vehicle's one box")
	f.StringVar(&c.Titles, "titles", "", "`file` laid out like titles.csv (default a made-up catalogue)")
	f.IntVar(&c.MadeUpTitles, "made-up-titles", c.MadeUpTitles, "without --titles: how many to make up")
	f.StringVar(&c.Physics, "physics", "", "`file` laid out like city.json, with the figures that you know (default a street's)")
	f.BoolVar(&c.IdealLinks, "ideal-links", false, "steady radios and cellular at the reference rates, and one picture size: better than any street")
	f.StringVar(&c.Date, "date", "", "`day` of the run, such as 2027-01-12 (default the busiest)")
	f.StringVar(&c.Start, "start", "", "`time` at which the run begins, such as 17:00 (default the busiest)")
	f.StringVar(&c.DateOrder, "date-order", "", "`order` of dates such as 01/02/2027 in traces and logs: dmy or mdy")
	f.StringVar(&c.UTCOffset, "utc-offset", "", "the `offset` of local time, such as +01:00, for traces and logs whose times name a zone (default the one that they name)")
	f.BoolVar(&c.DecimalPoints, "decimal-point", false, "read 1.200 as 1.2, in a log that doesn't show whether its points separate thousands")
	f.StringArrayVar(&c.Places, "place", nil, "a `name` in a log's events that --aps lacks, such as 'Lost Lane'; may be repeated")
	f.Float64Var(&c.HistoryS, "history", c.HistoryS, "seconds before the run that the planner may learn from")
	f.Float64Var(&c.WarmupS, "warmup", c.WarmupS, "seconds of the run before scoring begins")
	f.Float64Var(&c.ScoredS, "scored", c.ScoredS, "scored seconds")
	f.Float64Var(&c.RangeM, "range", c.RangeM, "metres that an access point reaches")
	program.MayBeThousands(f, "history", "warmup", "scored", "range")
	f.Uint64Var(&c.Seed, "seed", c.Seed, "random seed for what is made up")
	f.BoolVar(&asJSON, "json", false, "print the counts and notes as one JSON object")
	return cmd
}
