package seat

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/spool"
)

const (
	// SmallFiles is the bytes of manifests that don't count against the capacity, as the spool's other files don't.
	SmallFiles = 1 << 20
)

// saveManifest leaves a sound file as it is, unless that has only the outline of this manifest.
func (n *Views) saveManifest(name string, encoded []byte) error {
	if n.cfg.Spool.Folder() == "" {
		return nil
	}
	n.savingManifest.Lock()
	defer n.savingManifest.Unlock()
	var saved []byte
	isSound := n.cfg.Spool.Load(name, &saved) == nil
	completes := title.IsOutline(saved) && !title.IsOutline(encoded)
	if isSound && !completes {
		return nil
	}
	return n.cfg.Spool.Keep(name, encoded)
}

// ReplaceOutline saves a whole manifest for the views that began on its outline, or have lost it.
func (n *Views) ReplaceOutline(whole *edition.Edition) error {
	name := edition.ManifestFile(whole.Digest)
	defer n.holdManifest(name)()
	if !n.takeWhole(name, whole) {
		return nil
	}
	return n.saveManifest(name, whole.Encoded)
}

func (n *Views) takeWhole(name string, whole *edition.Edition) (isUsed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, named := range n.views {
		if named.manifest != name {
			continue
		}
		isUsed = true
		named.bytes = int64(len(whole.Encoded))
		if named.saved.Manifest != nil {
			named.saved.Manifest = whole.Encoded
		}
	}
	if isUsed {
		n.trim()
	}
	return isUsed
}

// holdManifest keeps a manifest's file from being deleted until release, which deletes it unless a view has it.
func (n *Views) holdManifest(name string) (release func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.arriving = append(n.arriving, name)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		at := slices.Index(n.arriving, name)
		n.arriving = slices.Delete(n.arriving, at, at+1)
		n.dropManifest(name)
	}
}

// A lostManifestError says that a view's own file is sound, but that of its manifest is not.
type lostManifestError struct {
	error
	saved SavedView
}

func (n *Views) loadEdition(saved SavedView) (*edition.Edition, error) {
	if n.cfg.Spool.Folder() != "" && saved.Digest != nil {
		err := n.cfg.Spool.Load(edition.ManifestFile(*saved.Digest), &saved.Manifest)
		if err != nil {
			return nil, lostManifestError{err, saved}
		}
	}
	return n.cfg.Editions.Decode(saved.Manifest)
}

// FindOrMend is find, but fetches a manifest again that the spool has lost. Only ErrViewEnded is final.
func (n *Views) FindOrMend(ctx context.Context, id string) (*View, error) {
	view, err := n.use(id, nil)
	lost, isLost := errors.AsType[lostManifestError](err)
	if isLost {
		e, unfetched := n.fetchAgain(ctx, lost.saved)
		if unfetched != nil {
			return nil, unfetched
		}
		view, err = n.use(id, e)
	}
	switch {
	case spool.IsHung(err):
		return nil, fmt.Errorf("the view can't be read: %w: %w", spool.ErrUnavailable, err)
	case err != nil:
		return nil, ErrViewEnded
	}
	return view, nil
}

func (n *Views) fetchAgain(ctx context.Context, saved SavedView) (*edition.Edition, error) {
	e, err := n.cfg.Manifests.Refetch(ctx, *saved.Digest, saved.Lookup)
	switch {
	case errors.Is(err, link.ErrRefused):
		return nil, ErrViewEnded
	case err != nil:
		return nil, fmt.Errorf("the view's manifest must be fetched again: %w", err)
	}
	err = n.ReplaceOutline(e)
	if err != nil {
		slog.Warn("a manifest can't be saved again", "error", err)
	}
	return e, nil
}

// manifestBytes gives what the views' manifests take beyond SmallFiles.
func (n *Views) manifestBytes() (sum int64) {
	counted := map[string]bool{}
	for _, named := range n.views {
		if !counted[named.manifest] {
			counted[named.manifest] = true
			sum += named.bytes
		}
	}
	return max(sum-SmallFiles, 0)
}

// trim ends the oldest views until the rest are few enough, and leave the chunks half of the capacity.
func (n *Views) trim() {
	for len(n.views) > RememberedViews || len(n.views) > IdleViews && n.manifestBytes() > n.cfg.Engine.Allowed()/2 {
		n.forgetOldest()
	}
	n.cfg.Engine.Reserve(n.manifestBytes())
}

// dropManifest deletes a manifest's file, unless a view has it.
func (n *Views) dropManifest(name string) {
	isUsed := slices.ContainsFunc(n.views, func(v *entry) bool { return v.manifest == name })
	if !isUsed && !slices.Contains(n.arriving, name) {
		n.cfg.Spool.Discard(name)
	}
}
