package publish

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/cut"
)

const (
	// titlesAtOnce are read, or wait for the link, or have it. One whose last batch is under way makes room for the next: on full links
	// that batch and the commit can take longer than to send a whole title. titlesInHand counts those too.
	titlesAtOnce, titlesInHand = 3, 12
	// asksAtOnce has a night's new titles looked up within seconds, from far away too.
	asksAtOnce = 16
	// renewEvery lets a claim outlive a few renewals that fail.
	renewEvery = originapi.ClaimLife / 5
	// askEvery is how often a publisher with nothing left to do asks after the titles that others have in hand.
	askEvery = time.Second
)

// Release publishes each item, and tells done of each in turn. A title whose files are at fault
// doesn't hold up the others. Trouble at the origin ends the release, since it would fail them all.
//
// Any number of publishers may be given the same items. Each takes those that no other has in hand, and returns
// when all are in. A title's files are not read if they are untouched since it was published, unless it is the only one.
func (p Publisher) Release(ctx context.Context, items []Item, done func(Item, Result, error)) error {
	host, _ := os.Hostname() // It only helps to read a log.
	const randomLetters = 8
	p.link = newUplink(uploadsAtOnce * min(len(items), titlesAtOnce))
	r := &sharing{Publisher: p, holder: host + "/" + rand.Text()[:randomLetters], alone: len(items) == 1, done: done}
	if err := r.noteChanges(ctx, items); err != nil {
		return err
	}
	var turns []*turn
	for _, item := range items {
		turns = append(turns, &turn{Item: item})
	}
	if !p.NewVersion || r.alone {
		return r.takeAll(ctx, turns)
	}
	r.finished = &bookmarks{dir: p.Work, ffmpeg: cut.Build(ctx)}
	err := r.takeAll(ctx, slices.Clone(turns))
	if err != nil || slices.ContainsFunc(turns, func(t *turn) bool { return t.failed }) { // The next run goes on from here.
		return err
	}
	for _, t := range turns {
		r.finished.remove(t.stamp, t.manifest)
	}
	return nil
}

func (r *sharing) takeAll(ctx context.Context, pending []*turn) error {
	for {
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(titlesInHand)
		unsent := make(chan struct{}, titlesAtOnce)
		for _, t := range pending {
			unsent <- struct{}{}
			t.makeRoom = sync.OnceFunc(func() { <-unsent })
			group.Go(func() error {
				defer t.makeRoom()
				return r.take(groupCtx, t)
			})
		}
		err := group.Wait()
		pending = slices.DeleteFunc(pending, func(t *turn) bool { return t.settled })
		if err != nil || len(pending) == 0 {
			return err
		}
		slog.Debug("waiting for other publishers", "titles", len(pending))
		if !pause.For(ctx, askEvery) {
			return ctx.Err()
		}
	}
}

// sharing is one publisher's part in a release.
type sharing struct {
	Publisher
	holder string
	alone  bool
	// changesBefore has each title's count of changes from when the release began.
	changesBefore map[string]uint64
	// finished is nil unless new versions of several titles are asked for.
	finished *bookmarks

	telling sync.Mutex
	done    func(Item, Result, error)
}

func (r *sharing) noteChanges(ctx context.Context, items []Item) error {
	if r.alone {
		return nil
	}
	titles, err := r.Origin.Titles(ctx)
	if err != nil {
		return err
	}
	r.changesBefore = make(map[string]uint64, len(titles))
	for _, entry := range titles {
		r.changesBefore[entry.Name] = entry.Changes
	}
	// A purged title is not listed, and has a count all the same.
	unlisted := make([]originapi.Title, len(items))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(asksAtOnce)
	for i, item := range items {
		name := title.Spelling(item.Name)
		if _, listed := r.changesBefore[name]; listed || title.CheckName(name) != nil {
			continue
		}
		group.Go(func() (err error) {
			unlisted[i], err = r.Origin.Title(ctx, name)
			return err
		})
	}
	err = group.Wait()
	for _, entry := range unlisted {
		if entry.State == originapi.Unknown {
			r.changesBefore[entry.Name] = entry.Changes
		}
	}
	return err
}

// turn is an item on its way through a release.
type turn struct {
	Item
	// stamp is that of its files when they were first looked at.
	stamp title.Hash
	// manifest is what it was published with.
	manifest title.Hash
	// holder is the other publisher that had it in hand when it was last asked for.
	holder string
	// makeRoom lets the next title begin.
	makeRoom func()
	settled  bool
	failed   bool
}

var errInHand = errors.New("another publisher has it in hand")

// isOfOneTitle reports whether a failure is the fault of a title's files, or the origin's refusal of that title alone.
func isOfOneTitle(err error) bool {
	_, ofItsFiles := errors.AsType[sourceError](err)
	refusals := []int{http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusFailedDependency}
	return ofItsFiles || errors.Is(err, errOvertaken) || errors.Is(err, ErrTakenDown) || slices.Contains(refusals, wire.Status(err))
}

func (r *sharing) take(ctx context.Context, t *turn) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	result, err := r.try(ctx, t)
	switch {
	case errors.Is(err, errInHand):
		return nil
	case err != nil && (!isOfOneTitle(err) || ctx.Err() != nil):
		return fmt.Errorf("%s: %w", t.Name, err)
	}
	t.settled, t.failed, t.manifest = true, err != nil, result.Manifest
	if err == nil && r.finished != nil {
		r.finished.add(t.stamp, t.manifest)
	}
	r.telling.Lock()
	defer r.telling.Unlock()
	r.done(t.Item, result, err)
	return nil
}

func (r *sharing) try(ctx context.Context, t *turn) (Result, error) {
	if r.alone {
		return r.Publish(ctx, t.Item)
	}
	item, entry, err := r.named(ctx, t.Item)
	if err == nil && entry.Changes == r.changesBefore[item.Name] { // Otherwise it has been overtaken.
		err = r.checkTakedown(item, entry)
	}
	if err != nil {
		return Result{}, err
	}
	if t.stamp == (title.Hash{}) {
		t.stamp, err = r.stampOf(ctx, item)
	}
	if err != nil {
		return Result{}, sourceError{err}
	}
	claim := originapi.Claim{Name: item.Name, Holder: r.holder, Stamp: t.stamp}
	answer, err := r.Origin.Claim(ctx, claim)
	if err == nil && answer.Holder == "" {
		var result Result
		result, err = r.unchanged(ctx, answer.Title)
		if !errors.Is(err, errNotAtOrigin) {
			return result, err
		}
		claim.Stamp = title.Hash{}
		answer, err = r.Origin.Claim(ctx, claim)
	}
	switch {
	case err != nil:
		return Result{}, err
	case answer.Holder != r.holder:
		if answer.Holder != t.holder {
			slog.Info(errInHand.Error(), "title", item.Name, "publisher", answer.Holder)
		}
		t.holder = answer.Holder
		return Result{}, errInHand
	}
	defer r.hold(ctx, originapi.Claim{Name: item.Name, Holder: r.holder})()
	p := r.Publisher
	p.link = p.link.telling(t.makeRoom)
	return p.publish(ctx, item, r.changesBefore[item.Name])
}

// unchanged acknowledges a title that is published as it would be now, once the origin has read its copies: for
// whoever has published it since the release began, or else now. Its error is errNotAtOrigin if some are not whole,
// or if a new version is asked for and neither anybody since nor an interrupted run before has made it.
func (r *sharing) unchanged(ctx context.Context, entry originapi.Title) (Result, error) {
	if r.finished != nil && entry.Changes == r.changesBefore[entry.Name] && !r.finished.has(entry.Stamp, entry.Manifest) {
		return Result{}, errNotAtOrigin
	}
	m, err := r.manifestOf(ctx, entry)
	if isUnread(err) {
		return Result{}, errNotAtOrigin
	}
	if m == nil {
		return Result{}, cmp.Or(err, errNotAtOrigin)
	}
	result := Result{Title: entry}.of(m)
	if entry.Changes != r.changesBefore[entry.Name] {
		return result, nil
	}
	missing, err := r.Origin.Missing(ctx, objectsOf(entry, m))
	if len(missing) > 0 {
		return Result{}, errNotAtOrigin
	}
	return result, err
}

// objectsOf gives all that the origin must have of a title.
func objectsOf(entry originapi.Title, m *title.Manifest) []title.Hash {
	hashes := []title.Hash{entry.Manifest}
	for _, t := range m.Tracks {
		hashes = append(hashes, title.Hashes(t.Chunks)...)
	}
	return hashes
}

// hold renews a claim until the function that it returns is called, which ends it. If either fails, two
// publishers do the same work, or one waits for ClaimLife.
func (r *sharing) hold(ctx context.Context, claim originapi.Claim) (end func()) {
	holding, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for pause.For(holding, renewEvery) {
			_, _ = r.Origin.Claim(holding, claim)
		}
	})
	return func() {
		stop()
		renewing.Wait()
		ending, cancel := context.WithTimeout(context.WithoutCancel(ctx), renewEvery)
		defer cancel()
		_ = r.Origin.Unclaim(ending, claim)
	}
}
