package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

// shownStragglers is how many of a rollout's stragglers the text lists.
const shownStragglers = 5

// fullStatus is all that the operator's page shows.
type fullStatus struct {
	fleetapi.Status
	APs    []fleetapi.AP    `json:"aps,omitzero"`
	Copies *fleetapi.Copies `json:"copies,omitempty"`
}

func statusCommand() *cobra.Command {
	var asJSON, brief bool
	var wait waitFlags
	var title string
	cmd := &cobra.Command{Use: "status", Short: "Show the origin, the access points, and any rollout or repair", Args: cobra.NoArgs}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object, with every access point")
	cmd.Flags().BoolVar(&brief, "brief", false, "leave the list of access points out of the JSON")
	wait.add(cmd, "nothing is left to plan or roll out")
	cmd.Flags().StringVar(&title, "title", "", "also show this title's copies")
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, _ []string) (err error) {
		var s fullStatus
		if s.Status, err = readOrWait(ctx, wait, client.Status, client.WaitSettled); err != nil {
			return err
		}
		if asJSON && !brief {
			if s.APs, err = client.APs(ctx); err != nil {
				return err
			}
		}
		if title != "" {
			s.Copies = new(fleetapi.Copies)
			if *s.Copies, err = client.Copies(ctx, title); err != nil {
				return err
			}
		}
		return show(out, asJSON, &s, printStatus)
	})
}

func accessPoints(n int) string { return english.Plural(n, "access point", "") }

func byteSize(n int64) string { return humanize.Bytes(uint64(max(n, 0))) }

// timeSpan rounds up, so that only no time at all is 0s.
func timeSpan(seconds float64) time.Duration {
	return time.Duration(math.Ceil(min(seconds, 1e9))) * time.Second
}

func printStatus(out io.Writer, s *fullStatus) error {
	w := newTable(out)
	fmt.Fprintf(w, "state\t%s\n", s.Summarise().Text)
	for _, node := range s.Origins {
		state := "up, " + accessPoints(node.APs)
		if node.Leader {
			state += ", leader"
		} else if !node.Up {
			state = "down"
		}
		if node.ServesOnly {
			state += ", only serves"
		}
		if node.Version != "" {
			state += ", " + node.Version
		}
		fmt.Fprintf(w, "%s\t%s: %s\n", node.Name, node.URL, state)
	}
	f := s.Fleet
	fmt.Fprintf(w, "access points\t%d up, %d reconnecting, %d down, %d new, %d retired\n", f.Up, f.Reconnecting, f.Down, f.New, f.Retired)
	if f.Away > 0 {
		fmt.Fprintf(w, "\tand %d away, as announced\n", f.Away)
	}
	if f.SmallPackets.Count > 0 {
		fmt.Fprintf(w, "\tworking in small packets, since the backhaul drops large ones (check its MTU): %s\n", f.SmallPackets.String())
	}
	for _, fault := range fleetapi.NeighbourFaults {
		if named := f.Neighbours[fault]; named.Count > 0 {
			fmt.Fprintf(w, "\t%s: %s\n", fault.Meaning(), named.String())
		}
	}
	printNextEvents(w, s.Events)
	fmt.Fprintf(w, "load\t%s, radio %.0f%%, backhaul %.0f%% (%.0f%% for filling), late %.1f%%\n",
		english.Plural(f.Load.Tablets, "tablet", ""), 100*f.Load.Radio, 100*f.Load.Backhaul, 100*f.Load.Fill, 100*f.Load.LateShare)
	printPassengers(w, &s.Passengers)
	printCellular(w, &s.Passengers, &s.Cellular)
	fmt.Fprintf(w, "titles\t%d, of which %d are not yet placed and play from the origin\n", s.Titles, s.Unplaced)
	for _, lack := range s.NoLastResort {
		fmt.Fprintf(w, "\tno last resort for %s, since %s\n", lack.Titles.String(), lack.Cause)
	}
	for _, held := range s.HeldTitles {
		fmt.Fprintf(w, "\tand held as %s since a restore: %s\n", held.As, held.Titles.String())
	}
	if s.Held {
		fmt.Fprintln(w, "\tchanges are held back until `roadside release start`")
	}
	if p := s.Active; p != nil {
		fmt.Fprintf(w, "active\t%s (%s) for %s: %s of copies, served by %s\n",
			p.Number, p.Reason, timeSpan(s.Time.Sub(p.Since).Seconds()), byteSize(p.Bytes), accessPoints(f.Switched))
		printGivenUp(w, p.GivenUp)
	}
	if s.Release != nil {
		printRelease(w, s.Release)
	}
	if s.Rollout != nil {
		printRollout(w, s.Pending, s.Rollout, s.Release == nil)
	}
	if s.DeferredBytes > 0 {
		fmt.Fprintf(w, "deferred\tabout %s, to keep a deadline; it is filled while viewers leave the backhaul idle\n", byteSize(s.DeferredBytes))
	}
	if r := s.Repair; r != nil {
		fmt.Fprintf(w, "repair\t%s: %s lost (%d up and refilling) with %s, %s of grace left, %s short\n",
			r.Stage, accessPoints(r.LostAPs), r.RefillingAPs, byteSize(r.LostBytes), timeSpan(r.GraceSecondsLeft), byteSize(r.ShortfallBytes))
		if r.Stage == "grace" && r.AtTargets {
			fmt.Fprintln(w, "\tthe others hold enough of every chunk, so nothing has to be copied")
		}
		if r.ExemptCopies > 0 {
			fmt.Fprintf(w, "\tand %s (%s) that only the exempt could take: %s\n",
				english.Plural(int(r.ExemptCopies), "copy", "copies"), byteSize(r.ExemptBytes), r.Exempt.String())
		}
	}
	for _, p := range s.Earlier {
		fmt.Fprintf(w, "earlier\t%s (%s) from %s\n", p.Number, p.Reason, p.Since.Local().Format(time.DateTime))
	}
	if s.Copies != nil {
		printCopies(w, s.Copies)
	}
	return w.Flush()
}

func printRelease(w io.Writer, r *fleetapi.Release) {
	fmt.Fprintf(w, "%s\tlink %d of %d, about %s to the end\n", r.Reason, r.Link, r.Links, timeSpan(r.SecondsLeft))
	if !r.Deadline.IsZero() {
		fmt.Fprintf(w, "\tto end by %s\n", r.Deadline.Local().Format(time.DateTime))
	}
	printNewTitles(w, "placed", r.Placed)
	printNewTitles(w, "filling", r.Filling)
	printNewTitles(w, "waiting", r.Waiting)
}

func printNewTitles(w io.Writer, state string, titles fleetapi.Named) {
	if titles.Count == 0 {
		return
	}
	fmt.Fprintf(w, "\t%s %s:", english.Plural(titles.Count, "title", ""), state)
	for _, name := range titles.Names {
		fmt.Fprintf(w, " %q", name)
	}
	if titles.Count > len(titles.Names) {
		fmt.Fprint(w, " and more")
	}
	fmt.Fprintln(w)
}

func printRollout(w io.Writer, p *fleetapi.Placement, r *fleetapi.Rollout, withTime bool) {
	fmt.Fprintf(w, "pending\t%s (%s): %s of %s left", p.Number, p.Reason, byteSize(r.BytesLeft), byteSize(r.Bytes))
	if withTime {
		fmt.Fprintf(w, ", about %s to the end", timeSpan(r.SecondsLeft))
	}
	fmt.Fprintln(w)
	for _, s := range r.WaitingFor[:min(len(r.WaitingFor), shownStragglers)] {
		fmt.Fprintf(w, "\twaiting for %s (%s): %s\n", s.Name, s.Reason, byteSize(s.BytesLeft))
	}
	printGivenUp(w, r.GivenUp)
}

func printGivenUp(w io.Writer, g fleetapi.GivenUp) {
	if g.APs > 0 {
		fmt.Fprintf(w, "\tgave up %s on %s, which a later placement makes good\n", byteSize(g.Bytes), accessPoints(g.APs))
	}
}

// printCopies shows the copy counts of chunks 0, 1, 3, 7 and so on.
func printCopies(w io.Writer, copies *fleetapi.Copies) {
	for _, track := range copies.Tracks {
		fmt.Fprintf(w, "copies\t%q, as chunk:count", track.Playlist)
		for i := 0; i < len(track.ByPosition); i = 2*i + 1 {
			fmt.Fprintf(w, " %d:%d", i, track.ByPosition[i])
		}
		fmt.Fprintln(w)
	}
}
