package tablet

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

const (
	rememberedViews = 64
	viewSuffix      = ".view"
)

// names has the views that players know by their URLs. With a spool, they outlast a restart.
type names struct {
	tablet *Tablet
	mu     sync.Mutex
	views  []namedView // least recently used first
}

type namedView struct {
	id string
	// view is nil for one from before a restart, until its player asks for it.
	view *View
}

// savedView is all that a view needs to stay on its version. Its player's next request says where it is.
type savedView struct {
	Manifest []byte `cbor:"1,keyasint"`
	Label    int32  `cbor:"2,keyasint"`
}

// recall lists the views in the spool.
func (n *names) recall() error {
	files, err := spooled(n.tablet.cfg.Spool, viewSuffix)
	for _, file := range files {
		n.views = append(n.views, namedView{id: file.stem})
	}
	return err
}

// add gives a new view its ID, and ends the view that has gone unused for longest if there are too many.
func (n *names) add(view *View) string {
	id := rand.Text()
	err := n.tablet.save(id+viewSuffix, savedView{view.edition.encoded, view.label})
	if err != nil {
		slog.Warn("a restart would end this view", "title", view.edition.Name, "error", err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.views = append(n.views, namedView{id, view})
	for len(n.views) > rememberedViews {
		n.forget(0)
	}
	return id
}

// find gives nil for a view that has ended.
func (n *names) find(id string) *View {
	n.mu.Lock()
	defer n.mu.Unlock()
	at := slices.IndexFunc(n.views, func(v namedView) bool { return v.id == id })
	if at < 0 {
		return nil
	}
	found := n.views[at]
	if found.view == nil {
		var err error
		found.view, err = n.reopen(id)
		if err != nil {
			slog.Warn("a view from before the restart can't go on", "error", err)
			return nil
		}
	}
	n.views = append(slices.Delete(n.views, at, at+1), found)
	return found.view
}

func (n *names) reopen(id string) (*View, error) {
	var saved savedView
	err := n.tablet.load(id+viewSuffix, &saved)
	if err != nil {
		return nil, err
	}
	e, err := decodeEdition(saved.Manifest)
	if err != nil {
		return nil, err
	}
	view := n.tablet.newView(e, saved.Label)
	view.reopened = true
	return view, nil
}

func (n *names) forget(at int) {
	old, spool := n.views[at], n.tablet.cfg.Spool
	n.views = slices.Delete(n.views, at, at+1)
	if old.view != nil {
		old.view.Close()
	}
	if spool == "" {
		return
	}
	err := os.Remove(filepath.Join(spool, old.id+viewSuffix))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("can't delete a view from the spool", "error", err)
	}
}
