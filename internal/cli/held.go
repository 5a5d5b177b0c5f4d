package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

// heldAtOnce has a night's titles decided within a minute, from far away too.
const heldAtOnce = 8

func heldCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "held",
		Short: "List the titles that are held since a restore, and let them back or delete them",
		Long: "A restored origin holds a title whose film was withdrawn, recalled or purged after the backup. It is withdrawn, and\n" +
			"keeps its bytes through any routine purge, until you let it back, publish it again or delete it. It is held as:\n\n" +
			"  replaced     a later version took its place, and nobody took it down\n" +
			"  taken down   it was withdrawn\n" +
			"  recalled     it was replaced while it was closed, or by a version with a stricter rating\n" +
			"  forgotten    it was purged so long ago that no device knows why",
		Args: cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.AddCommand(letBackCommand(), purgeHeldCommand())
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, _ []string) error {
		held, err := heldTitles(cmd.Context(), client)
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), *asJSON, held, printTitles)
	})
}

func heldTitles(ctx context.Context, client *originapi.Client) ([]originapi.Title, error) {
	titles, err := client.Titles(ctx)
	return slices.DeleteFunc(titles, func(t originapi.Title) bool { return t.Held == "" }), err
}

func letBackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "let-back [TITLE...]",
		Short: "Make held titles live again, as the backup has them",
		Long: "Make held titles live again, each as a new version with the backup's film and details.\n\n" +
			"One that was recalled or forgotten may have had a stricter rating since, so it comes back unrated unless --age is given.\n" +
			"One that was forgotten needs --until too.",
	}
	all := cmd.Flags().Bool("all", false, "name no title, and take all that were only replaced")
	age := cmd.Flags().Int("age", 0, "the titles' rating (default: as in the backup, if that is sure)")
	until := cmd.Flags().String("until", "", "the last `day` (in UTC) or time at which the titles may be watched, or none (default: as before)")
	return new(operatorFlags).change(cmd, func(client *originapi.Client, names []string) error {
		licence, err := publish.ParseLicence("", *until)
		if err == nil {
			err = awaitOpen(cmd.Context(), client)
		}
		if err != nil {
			return err
		}
		return decideHeld(cmd.Context(), client, cmd.OutOrStdout(), names, *all, originapi.HeldReplaced, func(ctx context.Context, change originapi.Change) (string, error) {
			back, err := client.LetBack(ctx, originapi.LetBack{Change: change, Licence: licence, Age: ifGiven(cmd, "age", *age)})
			text := fmt.Sprintf("%s as version %d", stateText(back.Title), back.Version)
			if back.IsUnrated {
				text += ", and unrated, so no tablet with an age limit plays it until it is published with a rating"
			}
			return text, err
		})
	})
}

func purgeHeldCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "purge [TITLE...]", Short: "Delete held titles from the origin, for good"}
	all := cmd.Flags().Bool("all", false, "name no title, and take all that were taken down")
	return new(operatorFlags).change(cmd, func(client *originapi.Client, names []string) error {
		if *all { // Until then, the word that lifted a withdrawal may be still to come.
			if err := awaitOpen(cmd.Context(), client); err != nil {
				return err
			}
		}
		var lines strings.Builder
		err := decideHeld(cmd.Context(), client, &lines, names, *all, originapi.HeldTakenDown, func(ctx context.Context, change originapi.Change) (string, error) {
			return "purged", client.PurgeHeld(ctx, change)
		})
		return errors.Join(err, confirmPurges(cmd, client, lines.String()))
	})
}

// decideHeld calls decide for the held titles that are named, or for all of one kind, and prints what it says. A title that is
// refused holds up no other.
func decideHeld(ctx context.Context, client *originapi.Client, out io.Writer, names []string, all bool, kind originapi.Held,
	decide func(context.Context, originapi.Change) (string, error),
) error {
	if all == (len(names) > 0) {
		return errors.New("name the titles, or give --all")
	}
	held, err := heldTitles(ctx, client)
	if err != nil {
		return err
	}
	chosen, err := chooseHeld(out, held, names, kind)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var refusals []error
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(heldAtOnce)
	for _, t := range chosen {
		group.Go(func() error {
			text, err := decide(ctx, originapi.Change{Name: t.Name, Changes: t.Changes})
			mu.Lock()
			defer mu.Unlock()
			switch wire.Status(err) {
			case http.StatusBadRequest, http.StatusConflict, http.StatusPreconditionFailed:
				refusals = append(refusals, err)
				return nil
			}
			if err == nil {
				fmt.Fprintf(out, "%s: %s\n", t.Name, text)
			}
			return err
		})
	}
	err = group.Wait()
	return errors.Join(append(refusals, err)...)
}

// chooseHeld takes those of one kind if none is named, and prints the others.
func chooseHeld(out io.Writer, held []originapi.Title, names []string, kind originapi.Held) (chosen []originapi.Title, err error) {
	missing := map[string]bool{}
	for _, name := range names {
		missing[title.Spelling(name)] = true
	}
	for _, t := range held {
		switch {
		case missing[title.Spelling(t.Name)], len(names) == 0 && t.Held == kind:
			chosen = append(chosen, t)
			delete(missing, title.Spelling(t.Name))
		case len(names) == 0:
			fmt.Fprintf(out, "%s: stays held as %s, unless it is named\n", t.Name, t.Held)
		}
	}
	for name := range missing {
		err = errors.Join(err, fmt.Errorf("no title %q is held, so nothing was done", name))
	}
	return chosen, err
}
