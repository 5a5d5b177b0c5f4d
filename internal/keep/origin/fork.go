package origin

import (
	"context"
	"fmt"
	"maps"
	"regexp"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

// asidePrefix begins the name of a title that has been set aside.
const asidePrefix = "set-aside-"

// asideName matches all of such a name. It leaves out the title's own, which may be under embargo.
var asideName = regexp.MustCompile(`^` + asidePrefix + `[0-9a-f]{16}$`)

// A forkWatch keeps the titles that this node saw acknowledged, and that a stale majority has since gone on without.
// The two histories have no order, so such a title comes back withdrawn, and under a name of its own.
type forkWatch struct {
	catalogue *catalogue.Catalogue
	config    *Config
	titles    *replica.Shelf
	issuer    *credentialIssuer
	publisher *publisher

	files *committedFiles
	seen  catalogue.Committed
	// saved is set while the file has what it has seen.
	saved bool
}

func newForkWatch(config *Config, files sideFiles, records *catalogue.Catalogue, titles *replica.Shelf, issuer *credentialIssuer, publisher *publisher) *forkWatch {
	w := &forkWatch{catalogue: records, config: config, titles: titles, issuer: issuer, publisher: publisher, files: newCommittedFiles(config.Dir, files)}
	w.seen, w.saved = readCommitted(w.files.path)
	records.OnCommit = w.files.note
	return w
}

// check returns nil once every version that it has seen is in the catalogue, or purged, or set aside. Until then,
// nothing may be swept.
func (w *forkWatch) check(ctx context.Context) error {
	notes, err := w.files.notes()
	if err != nil {
		return fmt.Errorf("%s: %w", w.files.notesDir, err)
	}
	now := w.catalogue.Library.Committed()
	var superseded []string
	for path, noted := range notes {
		err := w.setAllAside(ctx, noted)
		if err != nil {
			return err
		}
		if !w.hasLater(noted, now) {
			superseded = append(superseded, path)
		}
	}
	err = w.setAllAside(ctx, w.seen)
	if err != nil {
		return err
	}
	if !w.saved || now.Era != w.seen.Era || !maps.Equal(now.Rows, w.seen.Rows) {
		w.seen = now
		w.saved = w.files.save(now) == nil // A full disk must still be swept.
	}
	if w.saved {
		w.files.removeNotes(superseded)
	}
	return nil
}

// hasLater reports whether a note has a version that the mirror took in only after some time.
func (w *forkWatch) hasLater(noted, then catalogue.Committed) bool {
	for manifest := range noted.Rows {
		if then.Rows[manifest] == "" && w.catalogue.Library.HasManifest(manifest) {
			return true
		}
	}
	return false
}

func (w *forkWatch) setAllAside(ctx context.Context, seen catalogue.Committed) error {
	if len(w.catalogue.Library.Vanished(seen)) == 0 {
		return nil
	}
	err := w.catalogue.Sync(ctx)
	if err != nil {
		return err
	}
	for _, manifest := range w.catalogue.Library.Vanished(seen) {
		err := w.setAside(w.issuer.asItself(ctx), manifest)
		if blob.Lost(err) && !blob.MayPass(err) {
			w.config.Log.Error("an acknowledged version has left the catalogue with no purge, and is lost", "version", seen.Rows[manifest], "error", err)
		} else if err != nil {
			return fmt.Errorf("set aside the manifest %s, which has left the catalogue with no purge: %w", manifest, err)
		}
	}
	return nil
}

// setAside needs only the manifest on a majority. The other nodes then heal from this one.
func (w *forkWatch) setAside(ctx context.Context, digest title.Hash) error {
	encoded, err := w.titles.Read(ctx, digest)
	if err != nil {
		return err
	}
	manifest, err := title.Decode(encoded)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%s%.16s", asidePrefix, digest.String())
	w.config.Log.Error("an acknowledged version has left the catalogue with no purge", "title", manifest.Name, "version", manifest.Version, "kept as", name)
	manifest.Name = name
	return w.catalogue.Update(ctx, func() error {
		if w.catalogue.Library.Named(name).Changes > 0 { // Another node has, or an earlier attempt.
			return nil
		}
		edit, err := w.catalogue.Library.Edit(originapi.Change{Name: name})
		if err != nil {
			return err
		}
		renamed, err := w.publisher.nextVersion(ctx, edit, manifest)
		if err != nil {
			return err
		}
		fence := w.catalogue.Shelves.Fence(catalogue.Titles)
		err = secure(ctx, w.titles, fence, renamed)
		if err != nil {
			return err
		}
		return edit.SetAside(ctx, fence, trackIDsOf(manifest))
	})
}
