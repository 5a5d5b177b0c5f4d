package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/cli/program"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/publish/cut"
)

type publishFlags struct {
	operator     operatorFlags
	name, work   string
	from, until  string
	forecast     float64
	shares       []string
	ignored      []string
	bringBack    []string
	asJSON       bool
	addRungs     bool
	lastResort   bool
	newVersion   bool
	browsersOnly bool
	cut          cut.Options
}

func publishCommand() *cobra.Command {
	var f publishFlags
	cmd := &cobra.Command{
		Use:   "publish SOURCE",
		Short: "Publish an HLS package, a video file, or a whole release",
		Long: `Publish sends titles to the origin. SOURCE is one of:

  an HLS playlist, or a folder with one   one title, byte for byte
  a DASH manifest (.mpd)                  one title, byte for byte if it is CMAF
  a video file                            one title, which ffmpeg cuts into a ladder of four sizes
  a folder of such folders and videos     a title for each
  a .csv list                             the columns title and path, and optionally forecast, shares, from, until,
                                          length, poster, synopsis, series, season, episode and age

A title appears only when all of it is safe at the origin. After an interruption, run the same
command again: it sends only what is missing, and an unchanged title keeps its version. A title also
keeps its forecast, shares, dates and added rungs, unless new ones are given.

A list, or a folder of titles, leaves a withdrawn or purged title down and names it, unless
--bring-back has its name.

To share a release between machines, run the same command on each. They take turns at its titles,
and each ends when all are in.

The exit status is 1 if any title was not published.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	f.operator.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.name, "name", "", "the title's name (default: that of the folder or video file)")
	flags.Float64Var(&f.forecast, "forecast", 0, "expected views, in the same unit for all titles (default: as before, or 1)")
	program.MayBeThousands(flags, "forecast")
	flags.StringArrayVar(&f.shares, "share", nil, "`PLAYLIST=FRACTION` of the title's views that play a track (a ladder's rungs are added up); repeatable")
	flags.StringVar(&f.from, "from", "", "the first `day` (in UTC) or time at which the titles may be watched, or none (default: as before)")
	flags.StringVar(&f.until, "until", "", "the last `day` (in UTC) or time at which the titles may be watched, or none (default: as before)")
	flags.StringArrayVar(&f.ignored, "ignore-column", nil, "the `heading` of another column in a list, which holds no licence date and is left out; repeatable")
	flags.StringArrayVar(&f.bringBack, "bring-back", nil, "a `title` of the list to publish though it has been withdrawn or purged; repeatable")
	flags.StringVar(&f.work, "work", "", "folder to cut videos in (default: roadside/cuts in the user's cache folder)")
	flags.BoolVar(&f.addRungs, "add-rungs", false, "give a package with one size of picture three smaller ones, with ffmpeg (default: as before)")
	flags.BoolVar(&f.lastResort, "last-resort", true, "give a new film a rung of about 190 kbps, with ffmpeg; if given, also add it to a published one, or with =false take it away")
	flags.BoolVar(&f.cut.Capture, "capture", false, "take videos that stop anywhere, as live recordings do, unless they record a length")
	flags.BoolVar(&f.cut.IgnoreTrailingBytes, "ignore-trailing-bytes", false, "leave out what follows the end of a video's container")
	flags.BoolVar(&f.cut.DropLateFrames, "drop-late-frames", false, "leave out the frames and sound whose time has passed, where a video's clock goes back")
	flags.StringVar(&f.cut.Pauses, "pauses", "", "`keep|close` the gaps in the clock of MPEG-TS and MPEG-PS (default: as the file marks them)")
	flags.StringSliceVar(&f.cut.LeaveOut, "leave-out", nil, "`kinds` of stream to leave out of a video if they can't be published: pictures, channels, sounds, subtitles")
	flags.BoolVar(&f.browsersOnly, "browsers-only", false, "take packages whose encryption ExoPlayer can't play, such as AES-256")
	flags.BoolVar(&f.newVersion, "new-version", false, "encode a published video again, and make a new version if its bytes differ")
	flags.BoolVar(&f.asJSON, "json", false, "print one JSON object for each title")
	return f.operator.inOneBatch(cmd)
}

// ifGiven gives a flag's value, or nil if the command line doesn't have the flag.
func ifGiven[T any](cmd *cobra.Command, flag string, value T) *T {
	if cmd.Flags().Changed(flag) {
		return &value
	}
	return nil
}

func (f *publishFlags) items(cmd *cobra.Command, source string) ([]publish.Item, error) {
	if !(f.forecast >= 0 && f.forecast <= math.MaxFloat32) {
		return nil, fmt.Errorf("--forecast is %v, and must be 0 or more", f.forecast)
	}
	items, skipped, err := publish.Items(source, f.ignored...)
	if err != nil {
		return nil, err
	}
	licence, err := publish.ParseLicence(f.from, f.until)
	if err != nil {
		return nil, err
	}
	for i := range items { // A list's own values come first.
		items[i].Forecast = cmp.Or(items[i].Forecast, ifGiven(cmd, "forecast", f.forecast))
		own := &items[i].Licence
		own.From, own.Until = cmp.Or(own.From, licence.From), cmp.Or(own.Until, licence.Until)
		if err := own.ApplyTo(new(originapi.Title)); err != nil {
			return nil, fmt.Errorf("%s: %w", items[i].Name, err)
		}
	}
	for _, name := range skipped {
		slog.Warn("skipping a file that is not named like a video", "file", name)
	}
	if (f.name != "" || len(f.shares) > 0) && len(items) > 1 {
		return nil, fmt.Errorf("--name and --share are for one title, and %s has %d: use a .csv list", source, len(items))
	}
	if f.name != "" {
		items[0].Name = f.name
	}
	if len(f.shares) > 0 {
		items[0].Shares, err = publish.ParseShares(f.shares)
	}
	return items, err
}

func (f *publishFlags) run(cmd *cobra.Command, source string) error {
	if err := f.cut.Check(); err != nil {
		return err
	}
	items, err := f.items(cmd, source)
	if err != nil {
		return err
	}
	client, err := f.operator.client()
	if err != nil {
		return err
	}
	defer f.operator.close(cmd.Context(), client)
	if f.work, err = workFolder(f.work); err != nil {
		return err
	}

	if len(items) != 1 || f.from == "" && f.until == "" { // A closed origin takes one title's stricter dates.
		err = awaitOpen(cmd.Context(), client)
	}
	if err != nil {
		return err
	}

	var failures []error
	published, out := 0, cmd.OutOrStdout()
	publisher := publish.Publisher{
		Origin: client, Work: f.work, Progress: printProgress(cmd.ErrOrStderr()),
		AddRungs: ifGiven(cmd, "add-rungs", f.addRungs), LastResort: ifGiven(cmd, "last-resort", f.lastResort),
		Cut: f.cut, NewVersion: f.newVersion, BrowsersOnly: f.browsersOnly, BringBack: f.bringBack,
	}
	err = publisher.Release(cmd.Context(), items, func(item publish.Item, r publish.Result, err error) {
		switch {
		case err != nil:
			failures = append(failures, fmt.Errorf("%s was not published: %w", item.Name, err))
			return
		case f.asJSON:
			_ = json.NewEncoder(out).Encode(r)
		default:
			fmt.Fprintf(out, "[%d/%d] %s: version %d, %d chunks, %s, of which %s sent\n",
				published+1, len(items), r.Name, r.Version, r.Chunks, humanize.Bytes(uint64(r.Bytes)), humanize.Bytes(uint64(r.Sent)))
			printLadders(out, r.Ladders)
			if r.NoLastResort != "" {
				fmt.Fprintf(out, "  no last resort, since %s\n", r.NoLastResort)
			}
		}
		published++
	})
	if err != nil {
		failures = append(failures, fmt.Errorf("stopped after %d of %d titles; run the same command to go on: %w", published, len(items), err))
	}
	return errors.Join(failures...)
}

func workFolder(given string) (string, error) {
	if given != "" {
		return given, nil
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", fmt.Errorf("give --work: %w", err)
	}
	return filepath.Join(cache, "roadside", "cuts"), nil
}

func printLadders(w io.Writer, ladders []title.Ladder) {
	for i, ladder := range ladders {
		if i == 0 {
			fmt.Fprintln(w, "  ladder:")
		} else {
			fmt.Fprintln(w, "  not mixed with those above:")
		}
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		for _, r := range ladder {
			share := float64(r.Bytes) / float64(ladders[0][0].Bytes)
			fmt.Fprintf(table, "    %s\t%s\t%s\t%.2f", r.Playlist, r.Resolution, humanize.Bytes(uint64(r.Bytes)), share)
			if r.Obstacle != "" {
				fmt.Fprintf(table, "\t%s", r.Obstacle)
			}
			if r.LastResort {
				fmt.Fprint(table, "\tthe last resort")
			}
			fmt.Fprintln(table)
		}
		table.Flush()
	}
}

// printProgress writes a line every two seconds for each step under way. Several titles are in
// hand at once, and a night's release is read from a log, so these are lines and not a bar.
func printProgress(w io.Writer) publish.Progress {
	const every = 2 * time.Second
	var mu sync.Mutex
	return func(name string, step publish.Step, total int64) func(int64) {
		began, printed, done := time.Now(), time.Now(), int64(0)
		return func(n int64) {
			mu.Lock()
			defer mu.Unlock()
			if done += n; time.Since(printed) < every {
				return
			}
			if printed = time.Now(); step == publish.Cutting {
				fmt.Fprintf(w, "%s: cutting, %s of video encoded in all passes\n", name, time.Duration(done)*time.Second)
				return
			}
			fmt.Fprintf(w, "%s: %s, %d%% of %s at %s/s\n", name, step, 100*done/total,
				humanize.Bytes(uint64(total)), humanize.Bytes(uint64(float64(done)/time.Since(began).Seconds())))
		}
	}
}
