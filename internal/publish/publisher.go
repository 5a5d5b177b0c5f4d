package publish

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/cut"
)

// Catalogue is the part of *originapi.Client that a Publisher uses.
type Catalogue interface {
	Store
	Title(ctx context.Context, name string) (originapi.Title, error)
	Titles(ctx context.Context) ([]originapi.Title, error)
	ManifestToChange(ctx context.Context, digest title.Hash) (*title.Manifest, error)
	CardToChange(ctx context.Context, manifest title.Hash, card title.Chunk) ([]byte, error)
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
	// If it is nil, a title has added rungs if it had them before.
	AddRungs *bool
	// LastResort says whether titles are to have one. If it is nil, a new film gets one unless the title's was declined before,
	// and a film that is published already stays as it is.
	LastResort *bool
	// Cut settles what video files leave open.
	Cut cut.Options
	// BrowsersOnly takes a package whose encryption ExoPlayer can't play.
	BrowsersOnly bool
	// NewVersion encodes a source again that the origin has already, and takes the result even if its bytes differ.
	NewVersion bool
	// BringBack names the listed titles that are to be published though they have been taken down.
	BringBack []string
	Progress  Progress

	// link is shared by the titles of a release, and nil outside one.
	link *uplink
}

// sourceError is the fault of one title's files.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

var errOvertaken = errors.New("somebody else has changed the title since this command began, and that stands: publish again to replace it")

// Publish publishes one title. Nothing of it can be seen unless all of it is acknowledged.
func (p Publisher) Publish(ctx context.Context, item Item) (Result, error) {
	item, entry, err := p.named(ctx, item)
	if err == nil {
		err = p.checkTakedown(item, entry)
	}
	if err != nil {
		return Result{}, err
	}
	return p.publish(ctx, item, entry.Changes)
}

// named gives an item the name under which the catalogue has it, or else the usual spelling. It also gives the entry.
func (p Publisher) named(ctx context.Context, item Item) (Item, originapi.Title, error) {
	if err := checkName(item.Name); err != nil {
		return item, originapi.Title{}, sourceError{err}
	}
	entry, err := p.Origin.Title(ctx, item.Name)
	if err == nil && entry.State == originapi.Unknown && entry.Name != title.Spelling(item.Name) {
		entry, err = p.Origin.Title(ctx, title.Spelling(item.Name))
	}
	item.Name = entry.Name
	return item, entry, err
}

// checkName is stricter than the catalogue, which must go on reading the titles that it has.
func checkName(name string) error {
	if name == "/" {
		return errors.New(`a title can't be named "/", since no player's address could name it`)
	}
	return title.CheckName(name)
}

func isVideo(source string) bool {
	info, err := os.Stat(source)
	return err == nil && !info.IsDir() && !isPlaylist(source)
}

// publish changes a title only while its count of changes is the one that was seen when the command began.
func (p Publisher) publish(ctx context.Context, item Item, seen uint64) (Result, error) {
	send, files, err := p.prepare(ctx, item)
	if err != nil {
		return Result{}, sourceError{err}
	}
	return p.sendUntilIn(ctx, item, seen, p.stamp(item, files), send)
}

// A sender makes one attempt.
type sender func(context.Context, attempt) (Result, error)

// prepare does what no attempt has to do again. The witness has seen the item's files.
func (p Publisher) prepare(ctx context.Context, item Item) (sender, *witness, error) {
	if isDASH(item.Source) {
		return p.prepareDASH(ctx, item)
	}
	if isVideo(item.Source) {
		files := newWitness()
		cuts, err := p.cutsOf(ctx, item, files)
		return cuts.send, files, err
	}
	pkg, err := ReadHLS(ctx, item.Name, item.Source, p.Progress)
	if err == nil && !p.BrowsersOnly {
		err = pkg.seen.checkMethods()
	}
	if err != nil {
		return nil, nil, err
	}
	return p.senderOf(item, pkg), pkg.files, nil
}

func (p Publisher) senderOf(item Item, pkg *Package) sender {
	if len(slices.Concat(pkg.Manifest.Ladders()...)) == 1 {
		return p.withRungs(item, pkg)
	}
	return pkg.sendAsItIs
}

func (p *Package) sendAsItIs(ctx context.Context, a attempt) (Result, error) {
	return a.send(ctx, p, title.Hash{})
}

// sendUntilIn commits over the entry that was seen. If another change comes first, the title is in only if that
// has left it as this one would have.
func (p Publisher) sendUntilIn(ctx context.Context, item Item, seen uint64, stamp title.Hash, send sender) (Result, error) {
	var sent int64
	for {
		entry, err := p.Origin.Title(ctx, item.Name)
		if err != nil {
			return Result{}, err
		}
		result, err := attempt{Publisher: p, item: item, entry: entry, overtaken: entry.Changes != seen, stamp: stamp}.make(ctx, send)
		sent += result.Sent
		result.Sent = sent
		if wire.Status(err) != http.StatusPreconditionFailed && !errors.Is(err, errWorkInUse) {
			return result, err
		}
	}
}

func (a attempt) make(ctx context.Context, send sender) (_ Result, err error) {
	if a.overtaken && a.entry.State != originapi.Live {
		return Result{}, errOvertaken
	}
	if err := a.checkTakedown(a.item, a.entry); err != nil { // A hand-back may have brought one, and no change with it.
		return Result{}, err
	}
	if err := a.item.Licence.ApplyTo(new(a.entry)); err != nil {
		return Result{}, sourceError{err}
	}
	if a.entry.Held != "" { // Its details may be out of date, so it counts as purged, and only its dates last.
		a.entry = originapi.Title{Name: a.entry.Name, State: originapi.Unknown, Version: a.entry.Version, Changes: a.entry.Changes, From: a.entry.From, Until: a.entry.Until}
	}
	a.current, err = a.manifestOf(ctx, a.entry)
	if err == nil {
		a.card, err = a.currentCard(ctx)
	}
	if err != nil && !isUnread(err) {
		return Result{}, err
	}
	a.unread = err
	return send(ctx, a)
}

// attempt publishes an item over one state of its entry. Its error is a 412 if that state has passed.
type attempt struct {
	Publisher
	item  Item
	entry originapi.Title
	// current is the entry's manifest, or nil.
	current *title.Manifest
	card    title.Card
	// unread is why the manifest or its card is not known, though it is not lost.
	unread error
	// overtaken is set if the entry has changed since the command began. The attempt then commits nothing.
	overtaken bool
	stamp     title.Hash
	// missingLabel names what the title's cut lacks, and a new one would have.
	missingLabel string
}

func (a attempt) send(ctx context.Context, pkg *Package, source title.Hash) (Result, error) {
	if err := a.item.Length.check(pkg.Manifest); err != nil {
		return Result{}, err
	}
	pkg = pkg.withoutLastResorts()
	if err := pkg.SetShares(a.shares(pkg)); err != nil {
		return Result{}, sourceError{err}
	}
	pkg, tidy, err := a.withLastResorts(ctx, pkg)
	defer tidy()
	if err == nil {
		pkg, err = a.withDetails(pkg)
	}
	if err == nil {
		err = a.checkNothingDropped(pkg.Manifest)
	}
	if err == nil {
		err = a.checkLabels(ctx, pkg.Manifest)
	}
	if err != nil {
		return Result{}, err
	}
	for _, warning := range pkg.Warnings {
		slog.Warn(warning, "title", a.item.Name)
	}
	if a.overtaken {
		return a.foundDone(pkg.Manifest)
	}
	link := cmp.Or(a.link, newUplink(uploadsAtOnce))
	result, err := pkg.send(ctx, a.Origin, link, a.Progress, func() (originapi.Title, error) {
		change := originapi.Change{Name: a.entry.Name, Changes: a.entry.Changes}
		request := originapi.Commit{Change: change, Licence: a.item.Licence, Forecast: a.forecast(), Source: source, Stamp: a.stamp}
		return a.Origin.CommitOnce(ctx, pkg.Manifest, request)
	})
	result = result.of(pkg.Manifest)
	state := result.StateAt(time.Now())
	wasPurged := a.entry.State == originapi.Unknown && a.entry.Version > 0
	if err == nil && wasPurged && state != originapi.Live {
		slog.Warn("the title is "+string(state)+": its dates outlast a purge, and --from none or --until none lifts them", "title", a.item.Name)
	}
	return result, err
}

// foundDone gives the entry if another publisher has made it just what the draft would have.
func (a attempt) foundDone(draft *title.Manifest) (Result, error) {
	wanted := a.entry
	err := a.item.Licence.ApplyTo(&wanted)
	sameTerms := err == nil && wanted.From.Equal(a.entry.From) && wanted.Until.Equal(a.entry.Until) && a.forecast() == a.entry.Forecast
	if !sameTerms || a.current == nil || a.current.Content() != draft.Content() {
		return Result{}, errOvertaken
	}
	return Result{Title: a.entry}.of(a.current), nil
}

// of adds what a manifest says.
func (r Result) of(m *title.Manifest) Result {
	ladders := m.Ladders()
	r.NoLastResort = mix.Lack(m, ladders)
	if len(m.Findings) > 0 || len(slices.Concat(ladders...)) > len(ladders) {
		r.Ladders = ladders
	}
	return r
}
