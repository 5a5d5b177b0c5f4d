package tablet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"velmora.example/roadside.git/internal/media/title"
)

// The views of one version share a file in the spool, with its manifest.
const (
	manifestSuffix = ".manifest"
	// smallFiles is the bytes of manifests that don't count against the capacity, as the spool's other files don't.
	smallFiles = 1 << 20
)

// saveManifest leaves a sound file as it is, unless that has only the outline of this manifest.
func (n *names) saveManifest(name string, encoded []byte) error {
	t := n.tablet
	if t.cfg.Spool == "" {
		return nil
	}
	n.savingManifest.Lock()
	defer n.savingManifest.Unlock()
	var saved []byte
	isSound := t.spool.load(name, &saved) == nil
	completes := title.IsOutline(saved) && !title.IsOutline(encoded)
	if isSound && !completes {
		return nil
	}
	return t.spool.keep(name, encoded)
}

// replaceOutline saves a whole manifest for the views that began on its outline, or have lost it.
func (n *names) replaceOutline(whole *edition) error {
	name := manifestFile(whole.digest)
	defer n.holdManifest(name)()
	if !n.takeWhole(name, whole) {
		return nil
	}
	return n.saveManifest(name, whole.encoded)
}

func (n *names) takeWhole(name string, whole *edition) (isUsed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, named := range n.views {
		if named.manifest != name {
			continue
		}
		isUsed = true
		named.bytes = int64(len(whole.encoded))
		if named.saved.Manifest != nil {
			named.saved.Manifest = whole.encoded
		}
	}
	if isUsed {
		n.trim()
	}
	return isUsed
}

// holdManifest keeps a manifest's file from being deleted until release, which deletes it unless a view has it.
func (n *names) holdManifest(name string) (release func()) {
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
	saved savedView
}

func (n *names) loadEdition(saved savedView) (*edition, error) {
	t := n.tablet
	if t.cfg.Spool != "" && saved.Digest != nil {
		err := t.spool.load(manifestFile(*saved.Digest), &saved.Manifest)
		if err != nil {
			return nil, lostManifestError{err, saved}
		}
	}
	return t.editions.decode(saved.Manifest)
}

// findOrMend is find, but fetches a manifest again that the spool has lost. Only errViewEnded is final.
func (n *names) findOrMend(ctx context.Context, id string) (*View, error) {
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
	case isHung(err):
		return nil, fmt.Errorf("the view can't be read: %w: %w", errSpool, err)
	case err != nil:
		return nil, errViewEnded
	}
	return view, nil
}

func (n *names) fetchAgain(ctx context.Context, saved savedView) (*edition, error) {
	t := n.tablet
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	pass := t.renewer.of(*saved.Digest)
	if pass == nil {
		pass = saved.Lookup
	}
	e, err := t.fetchEdition(ctx, wantedBlob{digest: *saved.Digest}, pass)
	switch {
	case t.isLasting(err):
		return nil, errViewEnded
	case err != nil:
		return nil, fmt.Errorf("the view's manifest must be fetched again: %w", err)
	}
	err = n.replaceOutline(e)
	if err != nil {
		slog.Warn("a manifest can't be saved again", "error", err)
	}
	return e, nil
}

func manifestFile(digest title.Hash) string { return digest.String() + manifestSuffix }

// manifestBytes gives what the views' manifests take beyond smallFiles.
func (n *names) manifestBytes() (sum int64) {
	counted := map[string]bool{}
	for _, named := range n.views {
		if !counted[named.manifest] {
			counted[named.manifest] = true
			sum += named.bytes
		}
	}
	return max(sum-smallFiles, 0)
}

// trim ends the oldest views until the rest are few enough, and leave the chunks half of the capacity.
func (n *names) trim() {
	t := n.tablet
	for len(n.views) > rememberedViews || len(n.views) > idleViews && n.manifestBytes() > t.allowed()/2 {
		n.forgetOldest()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held.manifests = n.manifestBytes()
	t.fitCapacity()
}

// dropManifest deletes a manifest's file, unless a view has it.
func (n *names) dropManifest(name string) {
	isUsed := slices.ContainsFunc(n.views, func(v *namedView) bool { return v.manifest == name })
	if !isUsed && !slices.Contains(n.arriving, name) {
		n.tablet.spool.discard(name)
	}
}
