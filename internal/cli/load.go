package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/numeral"
	"velmora.example/roadside.git/internal/scenario"
)

func loadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load DIR",
		Short: "Give the origin a scenario's access points, roads, history and forecasts",
		Long: `Register a scenario's access points, and give the origin its roads, its titles' forecasts and its
history. Access points that it does not list stay registered, and retired ones stay retired. A site or
forecast changes only where the scenario has since the last load. Once the
origin has measured traffic itself, it keeps that in place of the history. The next plan uses all
this; to plan now, run roadside replan.`,
		Args: cobra.ExactArgs(1),
	}
	replace := cmd.Flags().Bool("replace-traffic", false, "discard the traffic that the origin has measured, and take the scenario's history")
	match := addMatchFlag(cmd)
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, args []string) error {
		city, err := scenario.LoadCity(args[0])
		if err != nil {
			return err
		}
		sinceReading, known, err := client.APsToChange(ctx)
		if err != nil {
			return err
		}
		registry, err := registryOf(known, *match)
		if err != nil {
			return err
		}
		if err := registry.Rename(city); err != nil {
			return err
		}
		loaded, err := client.LoadCity(sinceReading, city, *replace)
		if err != nil {
			return err
		}
		_, err = io.WriteString(out, describeLoad(city, loaded))
		return err
	})
}

// shownRetired is how many retired access points a load names.
const shownRetired = 10

func describeLoad(city *scenario.City, loaded fleetapi.Loaded) string {
	history := city.History
	if loaded.KeptTraffic {
		history = scenario.Period{}
	}
	text := fmt.Sprintf("loaded %d access points, %d roads, %d vehicles' contacts, %d views and %d forecasts\n",
		len(city.APs), len(city.Roads), len(history.Vehicles), len(history.Views), len(city.Titles))
	if loaded.Added < len(city.APs) {
		text += fmt.Sprintf("%d access points are new, and %d have a changed description\n", loaded.Added, loaded.Changed)
	}
	if len(loaded.Retired) > 0 {
		text += fmt.Sprintf("still retired: %s; `roadside aps add` brings one back\n", abridged(loaded.Retired, shownRetired))
	}
	text += describeKept(loaded.KeptSites, "aps add") + describeKept(loaded.KeptForecasts, "forecast")
	if loaded.KeptTraffic {
		text += "the origin keeps the traffic that it has; --replace-traffic puts the scenario's history in its place\n"
	}
	return text
}

// describeKept names those for which a file has not undone a command.
func describeKept(kept fleetapi.Named, command string) string {
	if kept.Count == 0 {
		return ""
	}
	return fmt.Sprintf("kept as they were set, though the file differs: %s; `roadside %s` changes one\n", &kept, command)
}

// abridged lists the first names, and counts the rest.
func abridged(names []string, most int) string {
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}

func forecastCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "forecast TITLE VIEWS", Short: "Set a title's expected views, for the next plan", Args: cobra.ExactArgs(2)}
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, args []string) error {
		views, err := strconv.ParseFloat(args[1], 64)
		if err != nil || math.IsNaN(views) || math.IsInf(views, 0) {
			return fmt.Errorf("the views must be a number, not %q", args[1])
		}
		err = numeral.Check(args[1])
		if err != nil {
			return err
		}
		err = fleetapi.NewClient(client).SetForecasts(cmd.Context(), []fleetapi.Forecast{{Title: args[0], Views: views}})
		if err != nil {
			return err
		}
		// A forecast may come before its title, so this is no failure.
		if entry, err := client.Title(cmd.Context(), args[0]); err == nil && entry.State == originapi.Unknown {
			fmt.Fprintf(cmd.ErrOrStderr(), "there is no title %q yet: the forecast is kept until one is published\n", args[0])
		}
		return nil
	})
}
