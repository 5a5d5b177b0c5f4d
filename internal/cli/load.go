package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/scenario"
)

func loadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load DIR",
		Short: "Give the origin a scenario's access points, roads, history and forecasts",
		Long: `Register a scenario's access points, and replace the origin's roads, measured history and title
forecasts with the scenario's. Access points that it does not list stay registered. The next plan
uses all this; to plan now, run roadside replan.`,
		Args: cobra.ExactArgs(1),
	}
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, args []string) error {
		city, err := scenario.LoadCity(args[0])
		if err != nil {
			return err
		}
		if err := client.LoadCity(ctx, city); err != nil {
			return err
		}
		_, err = fmt.Fprintf(out, "loaded %d access points, %d roads, %d vehicles' contacts, %d views and %d forecasts\n",
			len(city.APs), len(city.Roads), len(city.History.Vehicles), len(city.History.Views), len(city.Titles))
		return err
	})
}

func forecastCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "forecast TITLE VIEWS", Short: "Set a title's expected views, for the next plan", Args: cobra.ExactArgs(2)}
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, _ io.Writer, args []string) error {
		views, err := strconv.ParseFloat(args[1], 64)
		if err != nil || math.IsNaN(views) || math.IsInf(views, 0) {
			return fmt.Errorf("the views must be a number, not %q", args[1])
		}
		return client.SetForecasts(ctx, []fleetapi.Forecast{{Title: args[0], Views: views}})
	})
}
