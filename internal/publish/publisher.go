package publish

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/publish/cut"
	"velmora.example/roadside.git/internal/title"
)

// titlesAtOnce lets one title be read while another is sent or committed.
const titlesAtOnce = 3

// Publisher publishes titles from files.
type Publisher struct {
	Origin Origin
	// Work is the folder in which video files are cut. A cut stays there until its title is
	// acknowledged, and its manifest for good, so that no run has to cut a video again.
	Work     string
	Progress Progress
}

// Release publishes each item, and tells done of each in turn. A title whose files are at fault
// doesn't hold up the others. Trouble at the origin ends the release, since it would fail them all.
func (p Publisher) Release(ctx context.Context, items []Item, done func(Item, Result, error)) error {
	type outcome struct {
		item   Item
		result Result
		err    error
	}
	outcomes := make(chan outcome)
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(titlesAtOnce)
	var stopped error
	go func() {
		defer close(outcomes)
		for _, item := range items {
			group.Go(func() error {
				if groupCtx.Err() != nil {
					return groupCtx.Err()
				}
				result, err := p.Publish(groupCtx, item)
				if _, bad := errors.AsType[sourceError](err); err != nil && (!bad || groupCtx.Err() != nil) {
					return fmt.Errorf("%s: %w", item.Name, err)
				}
				outcomes <- outcome{item, result, err}
				return nil
			})
		}
		stopped = group.Wait()
	}()
	for o := range outcomes {
		done(o.item, o.result, o.err)
	}
	return stopped
}

// sourceError is the fault of one title's files.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// Publish publishes one title. Nothing of it can be seen unless all of it is acknowledged.
func (p Publisher) Publish(ctx context.Context, item Item) (Result, error) {
	if err := title.CheckName(item.Name); err != nil {
		return Result{}, sourceError{err}
	}
	info, err := os.Stat(item.Source)
	if err != nil {
		return Result{}, sourceError{err}
	}
	item.Name, err = p.composed(ctx, item.Name)
	if err != nil {
		return Result{}, err
	}
	if !info.IsDir() && !isPlaylist(item.Source) {
		return p.publishVideo(ctx, item)
	}
	pkg, err := ReadHLS(ctx, item.Name, item.Source, p.Progress)
	if err != nil {
		return Result{}, sourceError{err}
	}
	return p.send(ctx, item, pkg)
}

// composed spells a name's accents as keyboards do, where macOS writes two characters. Otherwise nobody
// could type the title. One that is already in the catalogue keeps its name.
func (p Publisher) composed(ctx context.Context, name string) (string, error) {
	if norm.NFC.IsNormalString(name) {
		return name, nil
	}
	entry, err := p.Origin.Title(ctx, name)
	if err != nil || entry.State != originapi.Unknown {
		return name, err
	}
	return norm.NFC.String(name), nil
}

func (p Publisher) send(ctx context.Context, item Item, pkg *Package) (Result, error) {
	if err := pkg.SetShares(item.Shares); err != nil {
		return Result{}, sourceError{err}
	}
	for _, warning := range pkg.Warnings {
		slog.Warn(warning, "title", item.Name)
	}
	result, err := Send(ctx, p.Origin, pkg, item.Forecast, p.Progress)
	if len(pkg.Manifest.Findings) > 0 { // An earlier release's cut has none: the origin examines that.
		result.Ladders = pkg.Manifest.Ladders()
	}
	return result, err
}

var errCutIsGone = errors.New("the origin lacks chunks of a cut that was deleted")

// publishVideo cuts a video at most once. The encoder's output differs from run to run, so cutting
// again would turn a resumed release into a republish of every title in it.
func (p Publisher) publishVideo(ctx context.Context, item Item) (Result, error) {
	key, err := cutKey(item)
	if err != nil {
		return Result{}, sourceError{err}
	}
	dir := filepath.Join(p.Work, key)
	draft := dir + ".manifest"
	if encoded, err := os.ReadFile(draft); err == nil {
		if m, err := title.Decode(encoded); err == nil {
			result, err := p.send(ctx, item, &Package{Manifest: m, read: func(int, int, []byte) error { return errCutIsGone }})
			if !errors.Is(err, errCutIsGone) {
				return result, err
			}
		}
	}

	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		if err := cut.Video(ctx, item.Source, dir, p.Progress.begin(item.Name, Cutting, -1)); err != nil {
			return Result{}, sourceError{err}
		}
	}
	pkg, err := ReadHLS(ctx, item.Name, dir, p.Progress)
	if err != nil {
		if ctx.Err() == nil {
			err = errors.Join(err, os.RemoveAll(dir)) // so that the next run cuts afresh
		}
		return Result{}, sourceError{err}
	}
	encoded, err := pkg.Manifest.Encode() // with the default shares, which the next run may want
	if err != nil {
		return Result{}, sourceError{err}
	}
	result, err := p.send(ctx, item, pkg)
	if err != nil {
		return result, err
	}
	if err := errors.Join(os.WriteFile(draft, encoded, 0o600), os.RemoveAll(dir)); err != nil {
		slog.Warn("the title is published, but its cut could not be tidied away", "title", item.Name, "error", err)
	}
	return result, nil
}

// cutKey names a cut by all that it depends on: the video's bytes, the title and the recipe.
func cutKey(item Item) (string, error) {
	f, err := os.Open(item.Source)
	if err != nil {
		return "", err
	}
	defer f.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, io.MultiReader(f, strings.NewReader(fmt.Sprintf("%q %q", item.Name, cut.Recipe)))); err != nil {
		return "", err
	}
	return title.Hash(sum.Sum(nil)).String(), nil
}
