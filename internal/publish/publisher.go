package publish

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"slices"

	"golang.org/x/text/unicode/norm"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

// Catalogue is the part of *originapi.Client that a Publisher uses.
type Catalogue interface {
	Store
	Title(ctx context.Context, name string) (originapi.Title, error)
	Manifest(ctx context.Context, digest title.Hash) (*title.Manifest, error)
	CommitOnce(ctx context.Context, draft *title.Manifest, request originapi.Commit) (originapi.Title, error)
	Claim(ctx context.Context, claim originapi.Claim) (originapi.Claimed, error)
	Unclaim(ctx context.Context, claim originapi.Claim) error
}

// Publisher publishes titles from files.
type Publisher struct {
	Origin Catalogue
	// Work is the folder in which videos are encoded. What is made stays there until its title is acknowledged.
	Work string
	// AddRungs gives a package that has one size of picture three smaller ones, so that a tablet can step down
	// where it would stall. It is off because it needs ffmpeg, nearly doubles the title's bytes, and changes the
	// top playlist. Turn it on unless the packager can make a ladder. See journal/publishing-a-night.md.
	AddRungs bool
	Progress Progress

	// link is shared by the titles of a release, and nil outside one.
	link *uplink
}

// sourceError is the fault of one title's files.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// Publish publishes one title. Nothing of it can be seen unless all of it is acknowledged.
func (p Publisher) Publish(ctx context.Context, item Item) (Result, error) {
	item, err := p.named(ctx, item)
	if err != nil {
		return Result{}, err
	}
	return p.publish(ctx, item, title.Hash{})
}

// named spells a name's accents as keyboards do, where macOS writes two characters. Otherwise nobody
// could type the title. One that is already in the catalogue keeps its name.
func (p Publisher) named(ctx context.Context, item Item) (Item, error) {
	if err := title.CheckName(item.Name); err != nil {
		return item, sourceError{err}
	}
	if norm.NFC.IsNormalString(item.Name) {
		return item, nil
	}
	entry, err := p.Origin.Title(ctx, item.Name)
	if err == nil && entry.State == originapi.Unknown {
		item.Name = norm.NFC.String(item.Name)
	}
	return item, err
}

func isVideo(source string) bool {
	info, err := os.Stat(source)
	return err == nil && !info.IsDir() && !isPlaylist(source)
}

func (p Publisher) publish(ctx context.Context, item Item, stamp title.Hash) (Result, error) {
	send, err := p.prepare(ctx, item)
	if err != nil {
		return Result{}, sourceError{err}
	}
	return p.sendUntilIn(ctx, item, stamp, send)
}

// A sender makes one attempt.
type sender func(context.Context, attempt) (Result, error)

// prepare does what no attempt has to do again.
func (p Publisher) prepare(ctx context.Context, item Item) (sender, error) {
	if isVideo(item.Source) {
		e, err := p.cutting(item)
		return e.send, err
	}
	pkg, err := ReadHLS(ctx, item.Name, item.Source, p.Progress)
	if err != nil {
		return nil, err
	}
	if p.AddRungs && len(slices.Concat(pkg.Manifest.Ladders()...)) == 1 {
		return p.withRungs(item, pkg), nil
	}
	return pkg.sendAsItIs, nil
}

func (p *Package) sendAsItIs(ctx context.Context, a attempt) (Result, error) {
	return a.send(ctx, p, title.Hash{})
}

// sendUntilIn tries until no other change to the title comes first.
func (p Publisher) sendUntilIn(ctx context.Context, item Item, stamp title.Hash, send sender) (Result, error) {
	var sent int64
	for {
		entry, err := p.Origin.Title(ctx, item.Name)
		if err != nil {
			return Result{}, err
		}
		result, err := send(ctx, attempt{Publisher: p, item: item, entry: entry, stamp: stamp})
		sent += result.Sent
		result.Sent = sent
		if wire.Status(err) != http.StatusPreconditionFailed && !errors.Is(err, errWorkInUse) {
			return result, err
		}
	}
}

// attempt publishes an item over one state of its entry. Its error is a 412 if that state has passed.
type attempt struct {
	Publisher
	item  Item
	entry originapi.Title
	stamp title.Hash
}

func (a attempt) send(ctx context.Context, pkg *Package, source title.Hash) (Result, error) {
	if err := pkg.SetShares(a.item.Shares); err != nil {
		return Result{}, sourceError{err}
	}
	for _, warning := range pkg.Warnings {
		slog.Warn(warning, "title", a.item.Name)
	}
	link := cmp.Or(a.link, newUplink(uploadsAtOnce))
	result, err := pkg.send(ctx, a.Origin, link, a.Progress, func() (originapi.Title, error) {
		change := originapi.Change{Name: a.entry.Name, Changes: a.entry.Changes}
		request := originapi.Commit{Change: change, Licence: a.item.Licence, Forecast: a.item.Forecast, Source: source, Stamp: a.stamp}
		return a.Origin.CommitOnce(ctx, pkg.Manifest, request)
	})
	result.Ladders = laddersOf(pkg.Manifest)
	return result, err
}

func laddersOf(m *title.Manifest) []title.Ladder {
	if len(m.Findings) == 0 {
		return nil
	}
	return m.Ladders()
}
