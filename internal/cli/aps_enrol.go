package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/cli/program"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/importer"
)

func apsAddCommand() *cobra.Command {
	var site fleetapi.Site
	cmd := &cobra.Command{
		Use:   "add {NAME --lon DEGREES --lat DEGREES | --list FILE}",
		Short: "Register one access point or a list of them, and print enrolment tokens",
		Long: `Register one access point, and print its enrolment token. A name that is known changes in what
the flags give, and comes back if it was retired.

With --list, register all those in a CSV or GeoJSON file that has their names and positions, and print a
token for each that has never connected, as CSV. A list leaves retired ones as they are. In a newer
edition of a list, the registered ones are found by their names and positions, and keep their names
and all else that neither the list nor the flags give. A value that is as in the last list changes nothing.`,
		Example: "  roadside aps add north-12 --lon -8.61 --lat 41.15\n  roadside aps add --list masts.csv > tokens.csv",
		Args:    cobra.MaximumNArgs(1),
	}
	list := cmd.Flags().String("list", "", "a `file` of access points, as roadside import --aps takes")
	match := addMatchFlag(cmd)
	column := cmd.Flags().String("name-column", "", "the `heading` of the list's column that names its rows (default: the one with the registered names)")
	cmd.Flags().Float64Var(&site.Lon, "lon", 0, "longitude")
	cmd.Flags().Float64Var(&site.Lat, "lat", 0, "latitude")
	cmd.Flags().StringVar(&site.District, "district", "", "district")
	cmd.Flags().Float64Var(&site.StorageGB, "storage-gb", scenario.Reference().StorageGB, "the disk that it may use")
	cmd.Flags().Float64Var(&site.BackhaulMbps, "backhaul-mbps", scenario.Reference().BackhaulMbps, "its backhaul")
	program.MayBeThousands(cmd.Flags(), "storage-gb", "backhaul-mbps")
	for _, ofOne := range []string{"lon", "lat", "district"} {
		cmd.MarkFlagsMutuallyExclusive("list", ofOne)
	}
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, args []string) error {
		switch {
		case (*list == "") == (len(args) == 0):
			return errors.New("give either one access point's NAME, or --list")
		case *list != "":
			return addList(cmd, client, *list, site, *match, *column)
		case !cmd.Flags().Changed("lon") || !cmd.Flags().Changed("lat"):
			return errors.New("give --lon and --lat: the planner needs to know which roads pass the access point")
		}
		site.Name = args[0]
		sinceReading, known, err := client.APsToChange(ctx)
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(known, func(ap fleetapi.AP) bool { return ap.Name == site.Name }); i >= 0 {
			site = withFlags(cmd, known[i].Site, site)
		}
		err = client.Register(sinceReading, []fleetapi.Site{site})
		if err != nil {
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

// withFlags changes a registered site in what the command line gives.
func withFlags(cmd *cobra.Command, site, flags fleetapi.Site) fleetapi.Site {
	site.Lon = *cmp.Or(ifGiven(cmd, "lon", flags.Lon), &site.Lon)
	site.Lat = *cmp.Or(ifGiven(cmd, "lat", flags.Lat), &site.Lat)
	site.District = *cmp.Or(ifGiven(cmd, "district", flags.District), &site.District)
	site.StorageGB = *cmp.Or(ifGiven(cmd, "storage-gb", flags.StorageGB), &site.StorageGB)
	site.BackhaulMbps = *cmp.Or(ifGiven(cmd, "backhaul-mbps", flags.BackhaulMbps), &site.BackhaulMbps)
	return site
}

func addMatchFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("match", "", "go by `name` or by position, where a list's disagree with the registered ones (default: refuse it)")
}

func registryOf(known []fleetapi.AP, match string) (importer.Registry, error) {
	registry := importer.Registry{Match: importer.Match(match)}
	if !slices.Contains([]importer.Match{importer.Refuse, importer.ByName, importer.ByPosition}, registry.Match) {
		return registry, fmt.Errorf("--match is %q, and must be name or position", match)
	}
	for _, ap := range known {
		registry.APs = append(registry.APs, importer.Registered{
			Name: ap.Name, Position: geo.Position{Lon: ap.Lon, Lat: ap.Lat}, Retired: ap.Health == fleetapi.HealthRetired,
			District: ap.District, StorageGB: ap.StorageGB, BackhaulMbps: ap.BackhaulMbps,
		})
	}
	return registry, nil
}

// addList registers the access points in a file. New ones for which it gives no disk or backhaul get usual's.
func addList(cmd *cobra.Command, client *fleetapi.Client, path string, usual fleetapi.Site, match, column string) error {
	ctx, physics := cmd.Context(), scenario.Reference()
	physics.StorageGB, physics.BackhaulMbps = usual.StorageGB, usual.BackhaulMbps
	sinceReading, known, err := client.APsToChange(ctx)
	if err != nil {
		return err
	}
	for i := range known {
		known[i].Site = withFlags(cmd, known[i].Site, usual)
	}
	registry, err := registryOf(known, match)
	if err != nil {
		return err
	}
	registry.Column = column
	city, notes, err := importer.ReadAPs(path, physics, registry)
	for _, note := range notes {
		fmt.Fprintln(cmd.ErrOrStderr(), note)
	}
	if err != nil {
		return err
	}
	countFlagsAsCells(cmd, city)
	health := map[string]fleetapi.Health{}
	for _, ap := range known {
		health[ap.Name] = ap.Health
	}
	sites := slices.DeleteFunc(fleetapi.Registrations(city), func(site fleetapi.Registration) bool { return health[site.Name] == fleetapi.HealthRetired })
	keepDistricts(sites, known)
	err = client.RegisterListed(sinceReading, sites)
	if err != nil {
		return err
	}
	err = tellKept(cmd, client, sites)
	if err != nil {
		return err
	}
	waiting := []string{}
	for _, site := range sites {
		if health[site.Name] == "" || health[site.Name] == fleetapi.HealthNew {
			waiting = append(waiting, site.Name)
		}
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "registered %s: %d yet to connect, %d still retired\n",
		accessPoints(len(sites)), len(waiting), len(city.APs)-len(sites))
	return printTokens(ctx, client, cmd.OutOrStdout(), fleetapi.TokenRequest{Names: waiting})
}

// countFlagsAsCells makes a flag part of the list, so that it is an order only where the last list gave another value.
func countFlagsAsCells(cmd *cobra.Command, city *scenario.City) {
	for i := range city.APs {
		ap := &city.APs[i]
		ap.OwnStorage = ap.OwnStorage || cmd.Flags().Changed("storage-gb")
		ap.OwnBackhaul = ap.OwnBackhaul || cmd.Flags().Changed("backhaul-mbps")
	}
}

func sitesByName(aps []fleetapi.AP) map[string]fleetapi.Site {
	sites := map[string]fleetapi.Site{}
	for _, ap := range aps {
		sites[ap.Name] = ap.Site
	}
	return sites
}

// keepDistricts gives no registered site a district that its row doesn't.
func keepDistricts(sites []fleetapi.Registration, known []fleetapi.AP) {
	registered := sitesByName(known)
	for i, site := range sites {
		before, isKnown := registered[site.Name]
		if isKnown && !slices.Contains(site.Listed, fleetapi.FieldDistrict) {
			sites[i].District = before.District
		}
	}
}

// tellKept names the sites that are not registered as they are listed.
func tellKept(cmd *cobra.Command, client *fleetapi.Client, sites []fleetapi.Registration) error {
	_, aps, err := client.APsToChange(cmd.Context())
	if err != nil {
		return err
	}
	var kept fleetapi.Named
	registered := sitesByName(aps)
	districts := make([]string, len(aps))
	for i, ap := range aps {
		districts[i] = ap.District
	}
	spellings := scenario.SpellingsOf(districts)
	for _, site := range sites {
		site.District = spellings.Meant(site.District)
		if registered[site.Name] != site.Site {
			kept.Add(site.Name)
		}
	}
	_, err = io.WriteString(cmd.ErrOrStderr(), describeKept(kept, "aps add"))
	return err
}

func apsTokensCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tokens [NAME...]",
		Short: "Print one-time enrolment tokens, as CSV",
		Long: `Print a one-time enrolment token for each named access point, as CSV. With no names, print one for
each that has never connected. Tokens that were printed earlier stay good until the access point enrols.`,
	}
	replace := addReplaceFlag(cmd)
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, names []string) (err error) {
		if len(names) == 0 {
			ctx, names, err = neverConnected(ctx, client)
		}
		if err != nil {
			return err
		}
		return printTokens(ctx, client, out, fleetapi.TokenRequest{Names: names, Replace: *replace})
	})
}

func printTokens(ctx context.Context, client *fleetapi.Client, out io.Writer, request fleetapi.TokenRequest) error {
	tokens, err := client.RequestTokens(ctx, request)
	if err != nil {
		return err
	}
	rows := [][]string{{"ap", "token"}}
	for _, token := range tokens {
		rows = append(rows, []string{asText(token.Name), token.Token})
	}
	return csv.NewWriter(out).WriteAll(rows)
}

func neverConnected(ctx context.Context, client *fleetapi.Client) (context.Context, []string, error) {
	sinceReading, aps, err := client.APsToChange(ctx)
	names := []string{}
	for _, ap := range aps {
		if ap.Health == fleetapi.HealthNew {
			names = append(names, ap.Name)
		}
	}
	return sinceReading, names, err
}
