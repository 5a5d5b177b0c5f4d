package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/publish"
)

func lastResortCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "last-resort [TITLE...]",
		Short: "Give published titles a rung of about 190 kbps, which plays in place of a stall",
		Long: `Give published titles a last resort: a rung of about 190 kbps, sound included, which plays in place of a stall.

It is made here, with ffmpeg, from the smallest rung at the origin, and only it is sent. The title gets a new version
that keeps its copies, dates and details. Views that have begun go on. A title that needs none is left as it is.

The exit status is 1 if a named title can have none. With --all, those are listed and passed over.`,
	}
	all := cmd.Flags().Bool("all", false, "take every title that is not withdrawn")
	list := cmd.Flags().Bool("list", false, "change nothing, and say which of the titles have none, and why")
	work := cmd.Flags().String("work", "", "folder to encode in (default: roadside/cuts in the user's cache folder)")
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, names []string) error {
		if *all == (len(names) > 0) {
			return errors.New("name the titles, or give --all")
		}
		ctx, out := cmd.Context(), cmd.OutOrStdout()
		dir, err := workFolder(*work)
		if err == nil && !*list {
			err = awaitOpen(ctx, client)
		}
		if err == nil && *all {
			names, err = liveTitles(ctx, client)
		}
		if err != nil {
			return err
		}
		publisher := publish.Publisher{Origin: client, Work: dir, Progress: printProgress(cmd.ErrOrStderr())}
		var failures []error
		for _, name := range names {
			if *list {
				err = printLack(ctx, out, client, name)
			} else {
				err = addLastResort(ctx, out, client, publisher, name)
			}
			if _, cannot := errors.AsType[publish.Lacking](err); cannot && *all {
				fmt.Fprintf(out, "%s: can have none: %v\n", name, err)
			} else if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", name, err))
			}
			if ctx.Err() != nil {
				break
			}
		}
		return errors.Join(failures...)
	})
}

func liveTitles(ctx context.Context, client *originapi.Client) (names []string, err error) {
	titles, err := client.Titles(ctx)
	for _, t := range titles {
		if t.State == originapi.Live {
			names = append(names, t.Name)
		}
	}
	return names, err
}

func addLastResort(ctx context.Context, out io.Writer, client *originapi.Client, publisher publish.Publisher, name string) error {
	r, added, err := publisher.AddLastResorts(ctx, client, name)
	switch {
	case added:
		fmt.Fprintf(out, "%s: version %d has a last resort, %s sent\n", r.Name, r.Version, humanize.Bytes(uint64(r.Sent)))
	case err == nil:
		fmt.Fprintf(out, "%s: version %d has one already, or needs none\n", r.Name, r.Version)
	}
	return err
}

func printLack(ctx context.Context, out io.Writer, client *originapi.Client, name string) error {
	entry, err := client.Title(ctx, name)
	if err != nil {
		return err
	}
	if entry.State == originapi.Unknown {
		return errors.New("there is no such title")
	}
	m, err := client.ManifestToChange(ctx, entry.Manifest)
	if err != nil {
		return err
	}
	if lack := mix.Lack(m, mix.Ladders(m)); lack != "" {
		fmt.Fprintf(out, "%s: %s\n", name, lack)
	}
	return nil
}
