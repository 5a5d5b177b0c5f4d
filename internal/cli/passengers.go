package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

// shownGroups is how many lines, and how many vehicles, the text lists.
const shownGroups = 20

func passengersCommand() *cobra.Command {
	var f historyFlags
	cmd := &cobra.Command{
		Use:   "passengers [LINE|VEHICLE]",
		Short: "Show what passengers get, by line and by vehicle, or where and why they stalled at some time",
		Long: `Passengers lists the lines and the vehicles that stall most in the last five minutes, each with the access points on its way that were
then down or late, or whose radio was quiet or slow. An argument keeps the names that contain it, or a line's vehicles,
and adds the last day's incidents of the line or vehicle of that name.

With any flag but --json it lists incidents from the history, as roadside history incidents does, each with its place and cause.`,
		Example: `  roadside passengers --line 17 --at "2030-01-07 18:10"`,
		Args:    cobra.MaximumNArgs(1),
	}
	f.add(cmd, "line", "vehicle", "site", "at")
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, args []string) error {
		if slices.ContainsFunc([]string{"line", "vehicle", "site", "at", "within", "from", "to", "month", "limit", "csv"}, cmd.Flags().Changed) {
			if len(args) > 0 {
				return errors.New("to search the history, give the name as --line or --vehicle")
			}
			return incidentList.run(cmd, client, &f)
		}
		groups, err := client.Passengers(ctx, strings.Join(args, ""))
		if err == nil {
			err = show(out, f.asJSON, groups, printGroups)
		}
		if err != nil || f.asJSON || len(args) == 0 {
			return err
		}
		printLastDay(ctx, client, out, groups.NameFor(args[0]))
		return nil
	})
}

// printLastDay adds to the present, so a history that is off or can't be read only leaves a note.
func printLastDay(ctx context.Context, client *fleetapi.Client, out io.Writer, name string) {
	lastDay := fleetapi.Period{From: time.Now().Add(-24 * time.Hour)}
	found, err := client.Incidents(ctx, fleetapi.Search{Period: lastDay, Line: name, Limit: shownGroups})
	if err == nil && len(found.Rows) == 0 {
		found, err = client.Incidents(ctx, fleetapi.Search{Period: lastDay, Vehicle: name, Limit: shownGroups})
	}
	if err != nil {
		fmt.Fprintf(out, "\nEarlier incidents can't be listed: %v\n", err)
		return
	}
	fmt.Fprintln(out)
	_ = incidentList.print(out, found, time.Local) // The output has just been written to.
}

func printGroups(out io.Writer, groups fleetapi.Groups) error {
	if len(groups.Lines)+len(groups.Vehicles) == 0 {
		_, err := fmt.Fprintln(out, "No such line or vehicle has reported in the last five minutes. A tablet is given its names with --vehicle and --line.")
		return err
	}
	w := newTable(out)
	fmt.Fprintln(w, "NAME\tPLAYED\tSTALLED\tSTART WAIT\tREFUSED\tBY RUNG\tCELLULAR\tNOT JOINED\tSUSPECTS")
	printGroupRows(w, "line ", groups.Lines)
	printGroupRows(w, "vehicle ", groups.Vehicles)
	return w.Flush()
}

func printGroupRows(w io.Writer, kind string, groups []fleetapi.Group) {
	for _, g := range groups[:min(len(groups), shownGroups)] {
		name, cellular := kind+g.Name, byteSize(g.CellularBytes)
		if g.Line != "" {
			name += " on " + g.Line
		}
		if g.UnheardSeconds > 0 {
			name += fmt.Sprintf(" (not heard for %s)", timeSpan(g.UnheardSeconds))
		}
		if g.Capped {
			cellular += ", capped"
		}
		fmt.Fprintf(w, "%s\t%s\t%.1f%%\t%.1f s\t%d\t%s\t%s\t%d of %d\t%s\n", name, timeSpan(g.PlayedSeconds), 100*g.StallShare, g.StartWaitSeconds,
			g.Failures, byRung(&g.Experience), cellular, g.Misses, g.Misses+g.Joins, suspectList(g.Suspects))
	}
}

func byRung(e *fleetapi.Experience) string {
	var shares []string
	for _, share := range e.RungShares {
		shares = append(shares, fmt.Sprintf("%.0f", 100*share))
	}
	return strings.Join(shares, "/") + "%"
}

func suspectList(suspects []fleetapi.Suspect) string {
	var names []string
	for _, s := range suspects {
		if s.Over {
			s.Fault = "was " + s.Fault
		}
		names = append(names, fmt.Sprintf("%s (%s)", s.Name, s.Fault))
	}
	return strings.Join(names, ", ")
}

// printPassengers is the status's part.
func printPassengers(w io.Writer, p *fleetapi.Passengers) {
	fmt.Fprintf(w, "passengers\tin 5 minutes: %s played (by rung %s), %.2f%% stalled, %s waiting %.1f s (%d slow), %d refused, %d of %s not joined\n",
		timeSpan(p.PlayedSeconds), byRung(&p.Experience), 100*p.StallShare, english.Plural(p.Starts, "start", ""), p.StartWaitSeconds, p.SlowStarts,
		p.Failures, p.Misses, accessPoints(p.Misses+p.Joins))
	if len(p.Radios) > 0 {
		fmt.Fprintf(w, "radios\t%d quiet, %d slow: %s\n", p.QuietRadios, p.SlowRadios, suspectList(p.Radios[:min(len(p.Radios), shownGroups)]))
	}
}

func printCellular(w io.Writer, p *fleetapi.Passengers, c *fleetapi.Cellular) {
	fmt.Fprintf(w, "cellular\tin 5 minutes: %s, a load of %.3f. Now %.3f, for a budget of %g, at a price of %.2f\n",
		byteSize(p.CellularBytes), p.CellularLoad, c.Load, c.Budget, c.Price)
	printCellularMonth(w, c.Month)
	for _, district := range slices.Sorted(maps.Keys(c.Surcharges)) {
		fmt.Fprintf(w, "\tfull in district %q, where it costs %.2f more\n", district, c.Surcharges[district])
	}
	if p.CappedVehicles > 0 {
		fmt.Fprintf(w, "\t%s at the monthly cap\n", english.Plural(p.CappedVehicles, "vehicle", ""))
	}
	printOverclaims(w, p.Overclaims)
}

func viewingCommand() *cobra.Command {
	var asJSON bool
	var month string
	cmd := &cobra.Command{
		Use:     "viewing",
		Short:   "Export each title's viewing time, month by month, as CSV",
		Long:    "Viewing gives the seconds of each title that players were given. Months go by UTC. A tablet sends its share every\nfive minutes and after each view, or when it is next connected. Time on whose month its clock and the origin's\ndisagreed has rows of its own, as in 2030-01/2030-03, in the export of the second month. So has time that may be a\nrepeat, since the origin has lost its record of what tablets had sent: unsure/2030-01.",
		Example: "  roadside viewing --month 2030-01 > january.csv",
		Args:    cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON array")
	cmd.Flags().StringVar(&month, "month", "", "only this `month`, as in 2030-01")
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, _ []string) error {
		rows, err := client.Viewing(ctx, month)
		if err != nil {
			return err
		}
		return errors.Join(show(out, asJSON, rows, printViewing), checkComplete(rows))
	})
}

// checkComplete keeps totals that are too low from passing for right.
func checkComplete(rows []fleetapi.Viewing) error {
	var months []string
	for _, row := range rows {
		if row.Incomplete {
			months = append(months, row.Month)
		}
	}
	if len(months) == 0 {
		return nil
	}
	return fmt.Errorf("the totals of %s were lost, and have only what has come since. An earlier backup may have them", strings.Join(slices.Compact(months), ", "))
}

func printViewing(out io.Writer, rows []fleetapi.Viewing) error {
	records := [][]string{{"month", "title", "seconds"}}
	for _, row := range rows {
		records = append(records, []string{row.Month, asText(row.Title), strconv.FormatFloat(row.Seconds, 'f', 1, 64)})
	}
	return csv.NewWriter(out).WriteAll(records)
}
