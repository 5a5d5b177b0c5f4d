package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // --zone works on a machine without the zones.

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
)

// shownRows is how many the text lists by default, and shownGaps how many missing periods it names.
const shownRows, shownGaps = 50, 5

func historyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history",
		Short: "Show or export past incidents, outages, and sums by site, line and vehicle",
		Long: `The origin keeps these for --history-days. Each command lists the first or latest rows, or exports all with --csv or --json.
Times are in this machine's zone unless you give --zone or an offset. Sums go by the hours and months of UTC.`,
	}
	cmd.AddCommand(
		incidentList.command("incidents", "List stalls, slow starts and refusals, each with its place and cause", "line", "vehicle", "site", "at"),
		outageList.command("outages", "List when access points were down, or their radios quiet or slow", "site", "at"),
		siteList.command("sites", "Rank the access points, or give each hour of theirs", "site", "hourly", "rank"),
		lineList.command("lines", "Sum up what each line's passengers got", "line", "hourly"),
		vehicleList.command("vehicles", "Sum up what each vehicle's passengers got", "vehicle", "hourly"),
		cellularList.command("cellular", "List cellular bytes by month and vehicle", "vehicle"),
	)
	return cmd
}

// historyFlags make a search. Times are read once the zone is known.
type historyFlags struct {
	fleetapi.Search
	from, to, at, month, zone string
	within                    time.Duration
	asJSON, asCSV             bool
	isGiven                   func(flag string) bool
}

// add gives a command the common flags, and some of the others.
func (f *historyFlags) add(cmd *cobra.Command, others ...string) {
	flags := cmd.Flags()
	f.isGiven = flags.Changed
	flags.StringVar(&f.from, "from", "", "the period's start: a `time` such as \"2030-01-07 18:00\", or a date; by default the history's")
	flags.StringVar(&f.to, "to", "", "the `time` at which it ends; by default now")
	flags.StringVar(&f.month, "month", "", "the period is this `month` by UTC, as in 2030-01")
	flags.StringVar(&f.zone, "zone", "", "read and show times in this `zone`, such as Europe/Lisbon or UTC; by default this machine's")
	flags.IntVar(&f.Limit, "limit", 0, fmt.Sprintf("at most so many `rows`; by default %d as text, and otherwise all", shownRows))
	flags.BoolVar(&f.asJSON, "json", false, "print one JSON object")
	flags.BoolVar(&f.asCSV, "csv", false, "print CSV, and any missing periods on standard error")
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
	cmd.MarkFlagsMutuallyExclusive("month", "from")
	cmd.MarkFlagsMutuallyExclusive("month", "to")
	for name, into := range map[string]*string{"line": &f.Line, "vehicle": &f.Vehicle, "site": &f.Site} {
		if slices.Contains(others, name) {
			flags.StringVar(into, name, "", "only the "+name+" of exactly this `name`")
		}
	}
	if slices.Contains(others, "hourly") {
		flags.BoolVar(&f.Hourly, "hourly", false, "give a row for each hour")
	}
	if slices.Contains(others, "rank") {
		flags.StringVar(&f.Rank, "rank", "", "the `order`: "+fleetapi.SiteRankNames()+"; upgrade has first those that a faster backhaul would help most")
		cmd.MarkFlagsMutuallyExclusive("rank", "hourly")
	}
	if slices.Contains(others, "at") {
		flags.StringVar(&f.at, "at", "", "the period is around this `time`")
		flags.DurationVar(&f.within, "within", 10*time.Minute, "how far before and after --at, or without that before now")
		for _, other := range []string{"from", "to", "month"} {
			cmd.MarkFlagsMutuallyExclusive("at", other)
			cmd.MarkFlagsMutuallyExclusive("within", other)
		}
	}
}

func (f *historyFlags) search() (s fleetapi.Search, zone *time.Location, err error) {
	s, zone = f.Search, time.Local
	if f.zone != "" {
		zone, err = time.LoadLocation(f.zone)
	}
	read := func(flag, text string) (at time.Time) {
		if text == "" || err != nil {
			return at
		}
		at, err = time.ParseInLocation(time.DateOnly, text, zone)
		if err != nil || flag == "at" {
			at, err = parseEventTime(text, zone)
		} else if at.Format(time.DateOnly) != text { // Summer time has skipped its midnight.
			_, at = at.ZoneBounds()
		}
		if err != nil {
			err = fmt.Errorf("--%s: %w", flag, err)
		}
		return at
	}
	s.From, s.To = read("from", f.from), read("to", f.to)
	at := read("at", f.at)
	switch {
	case err != nil:
	case f.Limit < 0:
		err = errors.New("--limit is a number of rows")
	case f.within <= 0 && f.isGiven("within"):
		err = errors.New("--within must be above 0")
	case f.at != "":
		s.From, s.To = at.Add(-f.within), at.Add(f.within)
	case f.isGiven("within"):
		s.From = time.Now().Add(-f.within)
	case f.month != "":
		s.From, err = time.Parse("2006-01", f.month)
		if s.To = s.From.AddDate(0, 1, 0); err != nil {
			err = errors.New("--month is written as 2030-01")
		}
	}
	return s, zone, err
}

const zonedTime = "2006-01-02 15:04:05 MST"

// A historyList is one kind of row.
type historyList[Row any] struct {
	ask func(*fleetapi.Client, context.Context, fleetapi.Search) (fleetapi.History[Row], error)
	// begins gives a row's time, if an export can be made of pages by time.
	begins func(*Row) time.Time
	// headings and cells, with tabs between them, are for the text.
	headings string
	cells    func(*Row, *time.Location) string
}

func (l historyList[Row]) command(name, short string, flags ...string) *cobra.Command {
	var f historyFlags
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs}
	f.add(cmd, flags...)
	return withFleet(cmd, func(_ context.Context, client *fleetapi.Client, _ io.Writer, _ []string) error {
		return l.run(cmd, client, &f)
	})
}

func (l historyList[Row]) run(cmd *cobra.Command, client *fleetapi.Client, f *historyFlags) error {
	s, zone, err := f.search()
	if err != nil {
		return err
	}
	if !f.asCSV && !f.asJSON {
		s.Limit = cmp.Or(s.Limit, shownRows)
		found, err := l.ask(client, cmd.Context(), s)
		if err != nil {
			return err
		}
		return l.print(cmd.OutOrStdout(), found, zone)
	}
	out := newExport[Row](cmd.OutOrStdout(), f.asCSV, zone)
	whole, err := l.pages(cmd.Context(), client, s, out.write)
	if err != nil {
		return err
	}
	err = out.close(whole)
	if f.asCSV {
		printOtherPeriod(cmd.ErrOrStderr(), s.Period, whole.Period, zone)
		printLacks(cmd.ErrOrStderr(), whole, zone)
	}
	return err
}

// pages gives all rows to a function, in as many parts as it takes, and returns the rest of the answer.
func (l historyList[Row]) pages(ctx context.Context, client *fleetapi.Client, s fleetapi.Search, take func([]Row) error) (whole fleetapi.History[Row], err error) {
	isTooLong := func(page fleetapi.History[Row], err error) bool {
		return wire.Status(err) == http.StatusRequestEntityTooLarge || page.More
	}
	whole, err = l.ask(client, ctx, s)
	if s.Limit > 0 || l.begins == nil && !s.Hourly || !isTooLong(whole, err) {
		if err == nil {
			err = take(whole.Rows)
		}
		return whole, err
	}
	shortest := time.Second
	if s.Hourly {
		shortest = time.Hour
	}
	// A question that has few rows says what the period is, and what it lacks.
	frame := s
	frame.Limit, frame.Hourly = 1, false
	whole, err = l.ask(client, ctx, frame)
	whole.More = false
	end := whole.To
	if s.Hourly { // The present hour has a row too.
		end = end.Add(time.Hour - 1).Truncate(time.Hour)
	}
	for from, step := whole.From, 32*time.Hour; err == nil && from.Before(end); {
		s.Period = fleetapi.Period{From: from, To: slices.MinFunc([]time.Time{from.Add(step), end}, time.Time.Compare)}
		var page fleetapi.History[Row]
		page, err = l.ask(client, ctx, s)
		if isTooLong(page, err) && step > shortest {
			step, err = max((step/2).Truncate(shortest), shortest), nil
			continue
		}
		if l.begins != nil && from.After(whole.From) { // An outage is on each page that it overlaps.
			page.Rows = slices.DeleteFunc(page.Rows, func(r Row) bool { return l.begins(&r).Before(from) })
		}
		if err == nil {
			err = take(page.Rows)
		}
		whole.More, from = whole.More || page.More, s.To
		whole.Missing = withGaps(whole.Missing, page.Missing)
		if len(page.Rows) < fleetapi.MostRows/4 {
			step = min(2*step, 32*time.Hour)
		}
	}
	return whole, err
}

// withGaps adds those that are news, as after a change of leader in mid-export.
func withGaps(known, found []fleetapi.Gap) []fleetapi.Gap {
	for _, gap := range found {
		isWithin := func(g fleetapi.Gap) bool {
			isOfAll := g.Site == "" && g.Vehicle == ""
			return (isOfAll || g.Site == gap.Site && g.Vehicle == gap.Vehicle) && !gap.From.Before(g.From) && !gap.To.After(g.To)
		}
		if !slices.ContainsFunc(known, isWithin) {
			known = append(known, gap)
		}
	}
	return known
}

func (l historyList[Row]) print(out io.Writer, found fleetapi.History[Row], zone *time.Location) error {
	fmt.Fprintf(out, "From %s to %s", found.From.In(zone).Format(zonedTime), found.To.In(zone).Format(zonedTime))
	w := newTable(out)
	if len(found.Rows) == 0 {
		fmt.Fprintln(out, ", the history has no such rows. Names must match exactly.")
	} else {
		fmt.Fprintln(out, ":")
		fmt.Fprintln(w, l.headings)
	}
	for i := range found.Rows {
		fmt.Fprintln(w, l.cells(&found.Rows[i], zone))
	}
	err := w.Flush()
	printLacks(out, found, zone)
	return err
}

// printOtherPeriod says what an export covers, unless that is what was asked for, up to now.
func printOtherPeriod(out io.Writer, asked, covered fleetapi.Period, zone *time.Location) {
	differs := func(a, b time.Time) bool { return a.Sub(b).Abs() >= time.Second }
	endsNow := asked.To.IsZero() || time.Since(asked.To) < time.Minute && time.Since(covered.To) < time.Minute
	if differs(asked.From, covered.From) || differs(asked.To, covered.To) && !endsNow {
		fmt.Fprintf(out, "The export covers %s until %s.\n", covered.From.In(zone).Format(zonedTime), covered.To.In(zone).Format(zonedTime))
	}
}

// printLacks keeps an answer that is not whole from passing for one.
func printLacks[Row any](out io.Writer, found fleetapi.History[Row], zone *time.Location) {
	if found.More {
		fmt.Fprintln(out, "There are more rows: raise --limit, or give a shorter period.")
	}
	if found.LeftOut > 0 {
		fmt.Fprintf(out, "Around then, the fleet told of %s more than could be kept.\n", english.Plural(int(found.LeftOut), "incident", ""))
	}
	longest := slices.SortedStableFunc(slices.Values(found.Missing), func(a, b fleetapi.Gap) int {
		// The whole fleet's come first.
		return cmp.Or(cmp.Compare(min(len(a.Site+a.Vehicle), 1), min(len(b.Site+b.Vehicle), 1)), cmp.Compare(b.To.Sub(b.From), a.To.Sub(a.From)))
	})
	for _, gap := range longest[:min(len(longest), shownGaps)] {
		var of string
		if name := cmp.Or(gap.Site, gap.Vehicle); name != "" {
			of = fmt.Sprintf(", for %q", name)
		}
		fmt.Fprintf(out, "The history is incomplete from %s to %s%s.\n", gap.From.In(zone).Format(zonedTime), gap.To.In(zone).Format(zonedTime), of)
	}
	if len(longest) > shownGaps {
		fmt.Fprintf(out, "It is for %s too, which --json lists.\n", english.Plural(len(longest)-shownGaps, "shorter period", ""))
	}
}

var causeWords = map[string]string{
	"down": "site down", "away": "site away, as announced", "quiet": "radio quiet", "slow": "radio slow", "late": "site often late",
	"backhaul-full": "backhaul full", "radio-full": "radio full", "no-signal": "no site in range, and no cellular signal",
	"capped": "no site in range, and cellular capped", "out-of-range": "no site in range", "shut-out": "credential refused",
}

func cells(all ...any) string {
	texts := make([]string, len(all))
	for i, cell := range all {
		texts[i] = cmp.Or(fmt.Sprint(cell), "-")
	}
	return strings.Join(texts, "\t")
}

func percent(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }

// nameAndHour leaves out the hour of a whole period's sums.
func nameAndHour(name string, hour time.Time, zone *time.Location) string {
	name = cmp.Or(name, "(unnamed)")
	if hour.IsZero() {
		return name
	}
	return name + " at " + hour.In(zone).Format(eventTime)
}

var incidentList = historyList[fleetapi.Incident]{
	ask: (*fleetapi.Client).Incidents, begins: func(i *fleetapi.Incident) time.Time { return i.From },
	headings: "TIME\tVEHICLE\tLINE\tWHAT\tWAIT\tCAUSE\tCELLULAR\tPLACE\tLAT,LON",
	cells: func(i *fleetapi.Incident, zone *time.Location) string {
		what, place, position := i.Kind, i.Site, ""
		if i.Count > 1 {
			what = fmt.Sprintf("%s x%d", i.Kind, i.Count)
		}
		if i.Next != "" {
			place = "between " + i.Site + " and " + i.Next
		} else if i.Site != "" && slices.Contains([]string{"no-signal", "capped", "out-of-range"}, i.Cause) {
			place = "after " + i.Site
		}
		if i.Lat != 0 || i.Lon != 0 {
			position = fmt.Sprintf("%.5f,%.5f", i.Lat, i.Lon)
		}
		return cells(i.From.In(zone).Format(time.DateTime), i.Vehicle, i.Line, what, timeSpan(i.Seconds), cmp.Or(causeWords[i.Cause], i.Cause), i.Cellular, place, position)
	},
}

var outageList = historyList[fleetapi.Outage]{
	ask: (*fleetapi.Client).Outages, begins: func(o *fleetapi.Outage) time.Time { return o.From },
	headings: "FROM\tFOR\tSITE\tFAULT",
	cells: func(o *fleetapi.Outage, zone *time.Location) string {
		lasted := timeSpan(o.To.Sub(o.From).Seconds()).String()
		if o.Lasts {
			lasted = "at least " + lasted
		}
		return cells(o.From.In(zone).Format(time.DateTime), lasted, o.Site, o.Fault)
	},
}

var siteList = historyList[fleetapi.SiteSums]{
	ask:      (*fleetapi.Client).SiteHistory,
	headings: "SITE\tSERVED\tHITS\tLATE\tRADIO\tBACKHAUL\tFULL FOR\tWORTH\tUPLINK\tPICTURE LOST\tDOWN",
	cells: func(s *fleetapi.SiteSums, zone *time.Location) string {
		link := func(mbps, use float64) string {
			return ifMeasured(mbps, fmt.Sprintf("%.1f Mbps, %.0f%% used", mbps, 100*use))
		}
		return cells(nameAndHour(s.Name, s.Hour, zone), byteSize(s.ServedBytes), ifMeasured(s.ServedBytes, percent(s.HitShare)),
			ifMeasured(s.Requests, percent(s.LateShare)), link(s.RadioMbps, s.RadioUse), link(s.BackhaulMbps, s.BackhaulUse), timeSpan(s.BackhaulFullSeconds),
			ifMeasured(s.UpSeconds, fmt.Sprintf("%.3f", s.BackhaulWorth)), ifMeasured(s.UplinkMbps, fmt.Sprintf("%.1f Mbps", s.UplinkMbps)),
			timeSpan(s.LostSeconds), timeSpan(s.DownSeconds))
	},
}

// ifMeasured leaves a cell empty if what its figure rests on is 0.
func ifMeasured[N int64 | float64](basis N, cell string) string {
	if basis == 0 {
		return ""
	}
	return cell
}

func groupCells(g *fleetapi.GroupSums, zone *time.Location) string {
	return cells(nameAndHour(g.Name, g.Hour, zone), timeSpan(g.PlayedSeconds), timeSpan(g.StalledSeconds), percent(g.StallShare),
		fmt.Sprintf("%.1f s", g.StartWaitSeconds), g.Failures, byRung(&g.Experience), byteSize(g.CellularBytes), fmt.Sprintf("%d of %d", g.Misses, g.Misses+g.Joins))
}

const groupHeadings = "\tPLAYED\tSTALLED\tSHARE\tSTART WAIT\tREFUSED\tBY RUNG\tCELLULAR\tNOT JOINED"

var (
	lineList    = historyList[fleetapi.GroupSums]{ask: (*fleetapi.Client).LineHistory, headings: "LINE" + groupHeadings, cells: groupCells}
	vehicleList = historyList[fleetapi.GroupSums]{ask: (*fleetapi.Client).VehicleHistory, headings: "VEHICLE" + groupHeadings, cells: groupCells}

	cellularList = historyList[fleetapi.CellularSum]{
		ask: (*fleetapi.Client).CellularMonths, headings: "MONTH\tVEHICLE\tCELLULAR",
		cells: func(c *fleetapi.CellularSum, _ *time.Location) string {
			return cells(c.Month, cmp.Or(c.Vehicle, "(unnamed)"), byteSize(c.Bytes))
		},
	}
)
