package seat

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// Use gives a view, which stays open until it is released. It reads one that is only saved, and fetches a manifest again
// that the spool has lost. Only ErrViewEnded is final.
func (n *Views) Use(ctx context.Context, id string) (*View, error) {
	named, view, err := n.beginRequest(id)
	if view != nil || err != nil {
		return view, err
	}
	view, err = n.reopen(named, nil)
	if lost, isLost := errors.AsType[lostManifestError](err); isLost {
		var e *edition.Edition
		e, err = n.fetchAgain(ctx, lost.saved)
		if err == nil {
			view, err = n.reopen(named, e)
		}
	}
	if err != nil {
		n.Release(id)
	}
	return view, err
}

// beginRequest gives no view for one that is only saved.
func (n *Views) beginRequest(id string) (*entry, *View, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	at := n.index(id)
	if at < 0 {
		return nil, nil, ErrViewEnded
	}
	requests := 0
	for _, named := range n.views {
		requests += named.requests
	}
	if requests >= n.most.requests {
		return nil, nil, ErrBusy
	}
	found := n.views[at]
	if n.endIfBarred(at) {
		return nil, nil, ErrViewEnded
	}
	found.requests++
	n.views = append(slices.Delete(n.views, at, at+1), found)
	return found, found.view, nil
}

// endIfBarred needs the lock. A central limit bars only new views.
func (n *Views) endIfBarred(at int) bool {
	details := n.views[at].details
	if details == nil || details.Suits(n.age.get()) {
		return false
	}
	n.bar(at)
	n.manifests.reserve()
	return true
}

// A lostManifestError says that a view's own file is sound, but that of its manifest is not.
type lostManifestError struct {
	error
	saved SavedView
}

// read is called without the lock. It reads the manifest too, unless it is given its edition.
func (n *Views) read(named *entry, e *edition.Edition) (saved SavedView, _ *edition.Edition, err error) {
	hasSpool := n.cfg.Spool.Folder() != ""
	if hasSpool {
		err = n.files.load(named.id+ViewSuffix, &saved)
	} else {
		n.mu.Lock()
		saved = named.saved
		n.mu.Unlock()
	}
	if err != nil || e != nil {
		return saved, e, err
	}
	if hasSpool && saved.Digest != nil {
		err = n.cfg.Spool.Load(edition.ManifestFile(*saved.Digest), &saved.Manifest)
	}
	if err != nil {
		return saved, nil, lostManifestError{err, saved}
	}
	e, err = n.cfg.Editions.Decode(saved.Manifest)
	if err != nil {
		return saved, nil, fmt.Errorf("a view's manifest %w: %w", spool.ErrDamaged, err)
	}
	return saved, e, nil
}

// reopen brings a view into memory, unless another request has done so meanwhile.
func (n *Views) reopen(named *entry, e *edition.Edition) (*View, error) {
	named.reading.Lock()
	defer named.reading.Unlock()
	n.mu.Lock()
	view := named.view
	n.mu.Unlock()
	if view != nil {
		return view, nil
	}
	saved, e, err := n.read(named, e)
	if err != nil {
		slog.Warn("a saved view can't be read", "error", err)
		if spool.IsLost(err) {
			return nil, ErrViewEnded
		}
		return nil, err
	}
	n.cfg.Manifests.RestorePass(e, saved.Lookup)
	n.mu.Lock()
	defer n.mu.Unlock()
	named.details = new(e.Details)
	if at := n.index(named.id); at < 0 || n.endIfBarred(at) {
		return nil, ErrViewEnded
	}
	n.install(named, saved, e)
	return named.view, nil
}

// install needs the lock.
func (n *Views) install(named *entry, saved SavedView, e *edition.Edition) {
	if named.isUnread && saved.Digest != nil {
		placeholder := named.manifest
		named.manifest, named.pass, named.isUnread = edition.ManifestFile(*saved.Digest), saved.Lookup, false
		n.manifests.hold(named.manifest, int64(len(saved.Manifest)))
		n.manifests.disown(placeholder)
	}
	if named.permit.First == 0 {
		named.permit = n.cfg.PermitOf(e, saved.Lookup)
	}
	chosen := playback.Choice{Seat: n.number, Title: e.Name, Label: saved.Label, AgeLimit: n.age.get(), Reports: saved.Reports, Player: saved.Player}
	view := &View{View: n.cfg.Engine.Reopen(e, playback.Ticket{Choice: chosen, Permit: named.permit, Number: named.number, Opening: named.opening}), Verbatim: saved.Verbatim}
	view.Watch().Bind(named.id, n.credit)
	named.reported, named.opening = reportedBy(view), view.Ticket().Opening
	named.view, named.number, n.hasLoaded = view, view.Ticket().Number, true
	n.bindBodies(named, saved)
	n.noteAddress(named)
}

func (n *Views) fetchAgain(ctx context.Context, saved SavedView) (*edition.Edition, error) {
	e, err := n.cfg.Manifests.Refetch(ctx, *saved.Digest, saved.Lookup)
	switch {
	case errors.Is(err, link.ErrRefused):
		return nil, ErrViewEnded
	case err != nil:
		return nil, fmt.Errorf("the view's manifest must be fetched again: %w", err)
	}
	name := edition.ManifestFile(e.Digest)
	n.manifests.hold(name, 0)
	defer n.manifests.release(name)
	if n.takeWhole(name, e) {
		err = n.manifests.save(name, e.Encoded)
	}
	if err != nil {
		slog.Warn("a manifest can't be saved again", "error", err)
	}
	return e, nil
}
