package tablet

import (
	"cmp"
	"crypto/rand"
	"log/slog"
	"regexp"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/withheld"
)

const (
	rememberedViews = 64
	viewSuffix      = ".view"
	// A decoded manifest takes 5 to 30 MB, and about a tenth of a second to decode again. So a view that no
	// request is using stays in memory only if it is among the latest few: more of them while it reads ahead.
	idleViews, readingViews = 2, 8
)

// viewID matches the IDs that add draws.
var viewID = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)

// names has the views that players know by their URLs. With a spool, they outlast a restart.
// Its lock comes before the tablet's.
type names struct {
	tablet *Tablet
	// savingManifest is held while a manifest is saved. It comes before mu, which is not held for that.
	savingManifest sync.Mutex

	mu    sync.Mutex
	views []*namedView // least recently used first
	// arriving names the manifest of each view that is being saved, or that is being completed.
	arriving []string
	// orphans are the manifests that were in the spool at the start. A crash may have left one without a view.
	orphans []spooledFile
}

type namedView struct {
	id string
	// view is nil while it is only saved: in the spool, or else in saved.
	view  *View
	saved savedView
	// bodies is nil until the view has been in memory.
	bodies *bodies
	// number is the view's in the history, or 0 for one from before a restart.
	number   uint64
	requests int
	// manifest names the file that has its manifest, which takes so many bytes.
	manifest string
	bytes    int64
	// pass is the one that it began with.
	pass originapi.Pass
	// permit is zero until the view has been in memory.
	permit permit
	// first is the saved First of a view from before a restart.
	first chunk.TrackID
}

// savedView is all that a view needs to stay on its version. Its player's next request says where it is.
type savedView struct {
	// Manifest is left out of the spool if Digest names it.
	Manifest []byte `cbor:"1,keyasint,omitempty"`
	Label    int32  `cbor:"2,keyasint"`
	// Lookup is the origin's signed word on the manifest, if there is one.
	Lookup   originapi.Pass `cbor:"3,keyasint,omitempty"`
	Reports  bool           `cbor:"4,keyasint,omitempty"`
	Digest   *title.Hash    `cbor:"5,keyasint,omitempty"`
	Bodies   []savedBodies  `cbor:"6,keyasint,omitempty"`
	Verbatim bool           `cbor:"7,keyasint,omitempty"`
	// First is its first track, by which a purge names it. Earlier releases saved none.
	First chunk.TrackID `cbor:"8,keyasint,omitempty"`
}

// recall lists the views in the spool.
func (n *names) recall() error {
	t := n.tablet
	views, err := spooled(t.cfg.Spool, viewSuffix)
	manifests, _ := spooled(t.cfg.Spool, manifestSuffix) // It fails as the first does.
	sizes := map[string]int64{}
	for _, file := range manifests {
		sizes[file.Name()] = file.Size()
	}
	for _, file := range views {
		named := &namedView{id: file.stem, manifest: file.Name(), bytes: file.Size()}
		var saved savedView
		if t.spool.load(file.Name(), &saved) == nil && saved.Digest != nil {
			named.manifest = manifestFile(*saved.Digest)
			named.bytes = sizes[named.manifest]
		}
		named.pass, named.first = saved.Lookup, saved.First
		n.views = append(n.views, named)
	}
	n.orphans = manifests
	n.trim()
	return err
}

// add saves a new view and gives its ID. It ends the view that has gone unused for longest if there are too many.
func (n *names) add(view *View) (string, error) {
	t, encoded := n.tablet, view.edition.fullest().encoded
	digest := view.edition.digest
	named := &namedView{id: rand.Text(), view: view, number: view.id, manifest: manifestFile(digest), bytes: int64(len(encoded)), pass: view.edition.pass(), permit: view.permit}
	saved := savedView{Label: view.label, Lookup: named.pass, Reports: view.reports, Verbatim: view.verbatim, Digest: &digest, First: view.permit.First}
	if t.cfg.Spool == "" {
		named.saved = saved
		named.saved.Manifest = encoded
	}
	defer n.holdManifest(named.manifest)()
	manifestSaved := inBackground(func() error { return n.saveManifest(named.manifest, encoded) })
	err := cmp.Or(t.spool.keep(named.id+viewSuffix, saved), manifestSaved())
	if err != nil {
		t.spool.discard(named.id + viewSuffix)
		return "", err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	t.claimant.bindPassage(named.id, view)
	n.bindBodies(named, saved)
	n.noteAddress(named)
	n.views = append(n.views, named)
	for _, file := range n.orphans {
		n.dropManifest(file.Name())
	}
	n.orphans = nil
	n.trim()
	n.putAway()
	return named.id, nil
}

// find gives nil for a view that has ended, or can't be read. Any other stays open until it is released.
func (n *names) find(id string) *View {
	view, _ := n.use(id, nil) // It has logged the cause.
	return view
}

// use is find with the cause. The edition may be nil.
func (n *names) use(id string, e *edition) (*View, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	at := n.index(id)
	if at < 0 {
		return nil, errViewEnded
	}
	found := n.views[at]
	if found.view == nil {
		err := n.reopen(found, e)
		if err != nil {
			slog.Warn("a saved view can't be read", "error", err)
			return nil, err
		}
	}
	found.requests++
	n.views = append(slices.Delete(n.views, at, at+1), found)
	return found.view, nil
}

// release ends the use of a view that find gave.
func (n *names) release(id string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	at := n.index(id)
	if at >= 0 {
		n.views[at].requests--
	}
	n.putAway()
}

func (n *names) passes() (all []originapi.Pass) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, named := range n.views {
		all = append(all, named.pass)
	}
	return all
}

// grants gives what the views have begun by. One that an earlier release saved has no First until it has been in memory.
func (n *names) grants() (all []withheld.Grant) {
	var saved []namedView
	n.mu.Lock()
	for _, named := range n.views {
		if named.permit.First != 0 {
			all = append(all, named.permit.Grant)
		} else {
			saved = append(saved, *named)
		}
	}
	n.mu.Unlock()
	for _, named := range saved {
		begun, _ := named.pass.Verify(n.tablet.cfg.Bundle.WithRetired()) // The earliest releases saved no pass.
		all = append(all, begun.Grant(named.first))
	}
	return all
}

func (n *names) index(id string) int {
	return slices.IndexFunc(n.views, func(v *namedView) bool { return v.id == id })
}

// putAway leaves only the saved form of the views that need not be in memory.
func (n *names) putAway() {
	for at, named := range n.views {
		newer := len(n.views) - 1 - at
		if named.view == nil || named.requests > 0 || newer < idleViews {
			continue
		}
		if newer >= readingViews || !named.view.isReading() {
			named.view.Close()
			named.view = nil
		}
	}
}

// reopen reads the manifest too, unless it is given its edition.
func (n *names) reopen(named *namedView, e *edition) error {
	t, saved := n.tablet, named.saved
	if t.cfg.Spool != "" {
		err := t.spool.load(named.id+viewSuffix, &saved)
		if err != nil {
			return err
		}
	}
	var err error
	if e == nil {
		e, err = n.loadEdition(saved)
	}
	if err != nil {
		return err
	}
	e.takePass(t.cfg.Bundle, saved.Lookup)
	e.takePass(t.cfg.Bundle, t.renewer.of(e.digest))
	if !e.Details.Suits(t.cfg.AgeLimit) { // A central limit bars only new views.
		return ErrAgeLimit
	}
	if named.permit.First == 0 {
		named.permit = t.withheld.recall(e, saved.Lookup, t.cfg.Bundle)
	}
	view := t.newView(e, named.permit, saved.Label)
	view.reopened, view.reports, view.verbatim = true, saved.Reports, saved.Verbatim
	t.claimant.bindPassage(named.id, view)
	if named.number != 0 {
		view.id = named.number
	}
	named.view, named.number = view, view.id
	n.bindBodies(named, saved)
	n.noteAddress(named)
	return nil
}

// bindBodies keeps a view's bodies in its file, so that it has all of them or has ended.
func (n *names) bindBodies(named *namedView, saved savedView) {
	t := n.tablet
	if saved.Digest != nil {
		saved.Manifest = nil
	}
	if named.bodies == nil {
		named.bodies = &bodies{feeds: saved.Bodies, save: func(feeds []savedBodies) error {
			saved.Bodies = feeds
			err := t.spool.keep(named.id+viewSuffix, saved)
			if err != nil {
				t.noteViewSaved(err)
			}
			return err
		}}
	}
	named.view.bodies = named.bodies
	named.view.recallGap()
}

// noteAddress lets a history follow a view through a restart, after which only its ID is the same.
func (n *names) noteAddress(named *namedView) {
	e, address := named.view.edition, history.Short(title.Sum([]byte(named.id)))
	n.tablet.note(history.Event{Kind: history.Addressed, View: named.number, Title: e.Name, Version: e.Version, Digest: address})
}

// forgetOldest passes over a view whose player is waiting for a chunk, if it can.
func (n *names) forgetOldest() {
	at := max(slices.IndexFunc(n.views[:len(n.views)-1], func(v *namedView) bool { return v.requests == 0 }), 0)
	old := n.views[at]
	n.views = slices.Delete(n.views, at, at+1)
	n.tablet.claimant.endPassage(old.id)
	if old.view != nil {
		old.view.Close()
	}
	n.tablet.spool.discard(old.id + viewSuffix)
	n.dropManifest(old.manifest)
}
