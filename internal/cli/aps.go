package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/scenario"
)

func apsCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{Use: "aps", Short: "List, add, retire and revoke access points", Args: cobra.NoArgs}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON array")
	cmd.AddCommand(apsAddCommand(), apsTokensCommand(),
		apsChangeCommand("retire", "Move access points' copies elsewhere; they serve until that is done", (*fleetapi.Client).Retire),
		apsChangeCommand("revoke", "End access points' credentials at once; their copies are repaired", (*fleetapi.Client).Revoke))
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, _ []string) error {
		aps, err := client.APs(ctx)
		if err != nil {
			return err
		}
		return show(out, asJSON, aps, printAPs)
	})
}

func printAPs(out io.Writer, aps []fleetapi.AP) error {
	w := newTable(out)
	fmt.Fprintln(w, "NAME\tDISTRICT\tHEALTH\tPLACEMENT\tTO FILL\tTABLETS\tRADIO\tBACKHAUL\tLATE")
	for _, ap := range aps {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%.0f%%\t%.0f%%\t%.1f%%\n", ap.Name, ap.District, ap.Health, ap.Placement,
			byteSize(ap.MissingBytes), ap.Load.Tablets, 100*ap.Load.Radio, 100*ap.Load.Backhaul, 100*ap.Load.LateShare)
	}
	return w.Flush()
}

func apsAddCommand() *cobra.Command {
	var site fleetapi.Site
	cmd := &cobra.Command{
		Use:   "add NAME --lon DEGREES --lat DEGREES",
		Short: "Register one access point, and print its enrolment token",
		Long: `Register one access point, and print its enrolment token. A name that is known takes the new
description, and comes back if it was retired. To add many at once, use roadside load.`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().Float64Var(&site.Lon, "lon", 0, "longitude")
	cmd.Flags().Float64Var(&site.Lat, "lat", 0, "latitude")
	cmd.Flags().StringVar(&site.District, "district", "", "district")
	cmd.Flags().Float64Var(&site.StorageGB, "storage-gb", scenario.Reference().StorageGB, "its disk, until it reports its own")
	cmd.Flags().Float64Var(&site.BackhaulMbps, "backhaul-mbps", scenario.Reference().BackhaulMbps, "its backhaul")
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, args []string) error {
		if !cmd.Flags().Changed("lon") || !cmd.Flags().Changed("lat") {
			return errors.New("give --lon and --lat: the planner needs to know which roads pass the access point")
		}
		site.Name = args[0]
		if err := client.Register(ctx, []fleetapi.Site{site}); err != nil {
			return err
		}
		tokens, err := client.Tokens(ctx, args)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(out, tokens[0].Token)
		return err
	})
}

func apsTokensCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tokens [NAME...]",
		Short: "Print one-time enrolment tokens, as CSV",
		Long: `Print a one-time enrolment token for each named access point, as CSV. With no names, print one for
each that has never connected. A new token replaces any unused one.`,
	}
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, names []string) (err error) {
		if len(names) == 0 {
			if names, err = neverConnected(ctx, client); err != nil {
				return err
			}
		}
		tokens, err := client.Tokens(ctx, names)
		if err != nil {
			return err
		}
		rows := [][]string{{"ap", "token"}}
		for _, token := range tokens {
			rows = append(rows, []string{token.Name, token.Token})
		}
		return csv.NewWriter(out).WriteAll(rows)
	})
}

func neverConnected(ctx context.Context, client *fleetapi.Client) (names []string, err error) {
	aps, err := client.APs(ctx)
	for _, ap := range aps {
		if ap.Health == fleetapi.HealthNew {
			names = append(names, ap.Name)
		}
	}
	return names, err
}

func apsChangeCommand(verb, short string, change func(*fleetapi.Client, context.Context, []string) error) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " NAME...", Short: short, Args: cobra.MinimumNArgs(1)}
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, _ io.Writer, names []string) error {
		return change(client, ctx, names)
	})
}
