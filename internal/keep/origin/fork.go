package origin

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// committedName is the file with the versions that the node has seen committed.
	committedName = "committed"
	// asidePrefix begins the name of a title that has been set aside.
	asidePrefix = "set-aside-"
)

// asideName matches all of such a name. It leaves out the title's own, which may be under embargo.
var asideName = regexp.MustCompile(`^` + asidePrefix + `[0-9a-f]{16}$`)

// A forkWatch keeps the titles that this node saw acknowledged, and that a stale majority has since gone on without.
// The two histories have no order, so such a title comes back withdrawn, and under a name of its own.
type forkWatch struct {
	*service
	seen catalogue.Committed
	// saved is set while the file has what it has seen.
	saved bool
}

func (s *service) newForkWatch() *forkWatch {
	w := &forkWatch{service: s}
	data, _ := os.ReadFile(w.path()) // With none, or a damaged one, it knows of nothing.
	sum, encoded := data[:min(sha256.Size, len(data))], data[min(sha256.Size, len(data)):]
	if want := title.Sum(encoded); bytes.Equal(sum, want[:]) {
		w.saved = wire.CBOR.Unmarshal(encoded, &w.seen) == nil
	}
	return w
}

func (w *forkWatch) path() string { return filepath.Join(w.config.Dir, committedName) }

// check returns nil once every version that it has seen is in the catalogue, or purged, or set aside. Until then,
// nothing may be swept.
func (w *forkWatch) check(ctx context.Context) error {
	now := w.catalogue.Committed()
	if len(w.catalogue.Vanished(w.seen)) > 0 {
		err := w.setAllAside(ctx)
		if err != nil {
			return err
		}
	}
	if w.saved && now.Era == w.seen.Era && maps.Equal(now.Rows, w.seen.Rows) {
		return nil
	}
	w.seen = now
	w.saved = w.save() == nil // A full disk must still be swept.
	return nil
}

func (w *forkWatch) save() error {
	encoded, err := wire.CBOR.Marshal(w.seen)
	if err != nil {
		return err
	}
	err = blob.CheckRoom(w.config.Dir, uint64(len(encoded)), keepFree/2)
	if err != nil {
		return err
	}
	sum := title.Sum(encoded)
	return durable.WriteFile(w.path(), append(sum[:], encoded...), 0o600)
}

func (w *forkWatch) setAllAside(ctx context.Context) error {
	err := w.catalogue.Sync(ctx)
	if err != nil {
		return err
	}
	for _, manifest := range w.catalogue.Vanished(w.seen) {
		err := w.setAside(w.asItself(ctx), manifest)
		if blob.Lost(err) && !blob.MayPass(err) {
			w.config.Log.Error("an acknowledged version has left the catalogue with no purge, and is lost", "version", w.seen.Rows[manifest], "error", err)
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
		if w.catalogue.Named(name).Changes > 0 { // Another node has, or an earlier attempt.
			return nil
		}
		edit, err := w.catalogue.Edit(originapi.Change{Name: name})
		if err != nil {
			return err
		}
		renamed, err := w.nextVersion(ctx, edit, manifest)
		if err != nil {
			return err
		}
		fence := w.catalogue.Fence(catalogue.Titles)
		err = secure(ctx, w.titles, fence, renamed)
		if err != nil {
			return err
		}
		return edit.SetAside(ctx, fence, trackIDsOf(manifest))
	})
}

// forkFault is nil unless a title that was set aside has yet to be purged.
func (s *service) forkFault() error {
	name, found := s.catalogue.FirstWithdrawn(asideName)
	if !found {
		return nil
	}
	return fmt.Errorf("an acknowledged title left the catalogue with no purge, as when a machine is put back with its memory, and other changes "+
		"of that time may be lost too. Its chunks are kept as %q, and a node's log has its own name: publish it again, and then purge that", name)
}
