package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/cli/program"
	"velmora.example/roadside.git/internal/scenario"
)

// eventTime is how an event's times are typed and shown, in the local zone.
const eventTime = "2006-01-02 15:04"

func eventsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "events",
		Short: "Announce a crowd, a closure or maintenance, and list those to come",
		Example: `  roadside events crowd --near=-8.584,41.162 --within 800 --tablets 200 --from "2027-05-01 19:00" --for 3h
  roadside events closed --sites ap17,ap18 --from "2027-05-02 08:00" --to "2027-05-02 14:00"
  roadside events away --district north --from "2027-05-03 02:00" --for 30m --note "new power supplies"`,
		Args: cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print one JSON array")
	cmd.AddCommand(
		announceCommand(scenario.Crowd, "Announce a crowd or a jam; from a day before, plans put small renditions there"),
		announceCommand(scenario.Closed, "Announce roads without traffic; from a day before, plans don't count on their copies"),
		announceCommand(scenario.Away, "Announce maintenance; early chunks are covered first, and nothing pages or is repaired in bulk"),
		cancelEventsCommand())
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, _ []string) error {
		events, err := client.Events(ctx)
		if err != nil {
			return err
		}
		return show(out, *asJSON, events, printEvents)
	})
}

// eventFlags describe one event.
type eventFlags struct {
	fleetapi.Event
	lasts  time.Duration
	near   []float64
	metres float64
}

func (f *eventFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.Func("from", "`time` at which it begins: now, a local one such as \"2027-05-01 19:00\", or 2027-05-01T19:00:00+01:00", timeInto(&f.From))
	flags.Func("to", "`time` at which it ends", timeInto(&f.To))
	flags.DurationVar(&f.lasts, "for", 0, "how long it lasts, such as 30m, in place of --to")
	flags.StringSliceVar(&f.Sites, "sites", nil, "the access points' `names`, with commas between them")
	flags.StringVar(&f.District, "district", "", "all the access points of the district of this `name`")
	flags.Float64SliceVar(&f.near, "near", nil, "all the access points around this `longitude,latitude`")
	flags.Float64Var(&f.metres, "within", 500, "`metres` from --near")
	program.MayBeThousands(flags, "within")
	flags.StringVar(&f.Note, "note", "", "`text` that says what it is")
	_ = cmd.MarkFlagRequired("from") // The flag exists.
	cmd.MarkFlagsOneRequired("to", "for")
	cmd.MarkFlagsMutuallyExclusive("to", "for")
	cmd.MarkFlagsOneRequired("sites", "district", "near")
	cmd.MarkFlagsMutuallyExclusive("sites", "district", "near")
	cmd.MarkFlagsMutuallyExclusive("sites", "district", "within")
	if f.Kind == scenario.Crowd {
		flags.Float64Var(&f.Tablets, "tablets", 0, "`number` of tablets in range of each access point at a time")
		program.MayBeThousands(flags, "tablets")
		_ = cmd.MarkFlagRequired("tablets") // The flag exists.
	}
}

func (f *eventFlags) event() (fleetapi.Event, error) {
	e := f.Event
	if e.To.IsZero() {
		e.To = e.From.Add(f.lasts)
	}
	switch len(f.near) {
	case 0:
	case 2:
		e.Near = &fleetapi.Circle{Lon: f.near[0], Lat: f.near[1], Metres: f.metres}
	default:
		return e, errors.New("--near takes a longitude and a latitude, such as --near=-8.584,41.162")
	}
	return e, e.Check()
}

func timeInto(at *time.Time) func(string) error {
	return func(text string) (err error) {
		*at, err = parseEventTime(text, time.Local)
		return err
	}
}

func announceCommand(kind scenario.AnnouncementKind, short string) *cobra.Command {
	cmd := &cobra.Command{Use: string(kind), Short: short, Args: cobra.NoArgs}
	flags := &eventFlags{Event: fleetapi.Event{Kind: kind}}
	flags.add(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object")
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, _ []string) error {
		event, err := flags.event()
		if err != nil {
			return err
		}
		ids, err := client.Announce(ctx, event)
		if err != nil {
			return err
		}
		return show(out, *asJSON, fleetapi.EventIDs{IDs: ids}, func(out io.Writer, _ fleetapi.EventIDs) error {
			_, err := fmt.Fprintf(out, "announced event %d: %s\n", ids[0], eventWords(&event))
			return err
		})
	})
}

func cancelEventsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cancel ID...", Short: "Take announcements back", Args: cobra.MinimumNArgs(1)}
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, _ io.Writer, args []string) error {
		var ids []int64
		for _, arg := range args {
			id, err := strconv.ParseInt(arg, 10, 64)
			if err != nil {
				return fmt.Errorf("%q is not an event's number: roadside events lists them", arg)
			}
			ids = append(ids, id)
		}
		return client.CancelEvents(ctx, ids...)
	})
}

func kindWords(e *fleetapi.Event) string {
	if e.Kind == scenario.Crowd {
		return fmt.Sprintf("crowd of %g", e.Tablets)
	}
	return string(e.Kind)
}

func eventWords(e *fleetapi.Event) string {
	return fmt.Sprintf("%s from %s to %s", kindWords(e), e.From.Local().Format(eventTime), e.To.Local().Format(eventTime+" MST"))
}

func placeWords(e *fleetapi.Announced) string {
	switch {
	case e.District != "":
		return fmt.Sprintf("%s in %s", accessPoints(e.APs.Count), printable(e.District))
	case e.Near != nil:
		return fmt.Sprintf("%s within %g m of %g,%g", accessPoints(e.APs.Count), e.Near.Metres, e.Near.Lon, e.Near.Lat)
	}
	return e.APs.String()
}

func waitWords(e *fleetapi.Announced) string {
	if e.AwaitsPlan {
		return " (not yet planned for)"
	}
	return ""
}

func printEvents(out io.Writer, events []fleetapi.Announced) error {
	w := newTable(out)
	fmt.Fprintln(w, "ID\tKIND\tFROM\tTO\tPLACE\tNOTE")
	for i := range events {
		e := &events[i]
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%s\n", e.ID, kindWords(&e.Event), e.From.Local().Format(eventTime), e.To.Local().Format(eventTime), placeWords(e)+waitWords(e), printable(e.Note))
	}
	return w.Flush()
}

// printNextEvents is a part of the status.
func printNextEvents(w io.Writer, events fleetapi.Events) {
	for i := range events.Next {
		e := &events.Next[i]
		fmt.Fprintf(w, "event %d\t%s: %s%s\n", e.ID, eventWords(&e.Event), placeWords(e), waitWords(e))
	}
	if more := events.Count - len(events.Next); more > 0 {
		fmt.Fprintf(w, "\tand %d more, which `roadside events` lists\n", more)
	}
}
