package seat

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
	"velmora.example/roadside.git/tablet/internal/withholding"
)

const (
	// RememberedViews is how many a seat keeps. The one that has gone unused for longest ends first.
	RememberedViews = 64
	// ViewSuffix ends the name of each view's file.
	ViewSuffix = ".view"
	// IdleViews bounds memory.
	// A decoded manifest takes 5 to 30 MB, and about a tenth of a second to decode again. So a view that no
	// request is using stays in memory only if it is among the latest few: more of them while it reads ahead.
	IdleViews = 2
	// ReadingViews is that number for views that read ahead.
	ReadingViews = 8
)

// viewID matches the IDs that add draws.
var viewID = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)

// Views has the views that players know by their URLs. With a spool, they outlast a restart.
// Its lock comes before that of any view's bodies.
type Views struct {
	cfg Config
	// savingManifest is held while a manifest is saved. It comes before mu, which is not held for that.
	savingManifest sync.Mutex

	mu    sync.Mutex
	views []*entry // least recently used first
	// arriving names the manifest of each view that is being saved, or that is being completed.
	arriving []string
	// orphans are the manifests that were in the spool at the start. A crash may have left one without a view.
	orphans []spool.File
}

type entry struct {
	id string
	// view is nil while it is only saved: in the spool, or else in saved.
	view  *View
	saved SavedView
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
	permit withholding.Permit
	// first is the saved First of a view from before a restart.
	first chunk.TrackID
	// written is when the file of such a view last was, before the restart.
	written time.Time
}

// SavedView is all that a view needs to stay on its version. Its player's next request says where it is.
type SavedView struct {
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
	// Player settles the rungs that each of its URLs stands for.
	Player display.Player `cbor:"20,keyasint,omitzero"`
}

// recall lists the views in the spool.
func (n *Views) recall() error {
	views, err := n.cfg.Spool.List(ViewSuffix)
	manifests, _ := n.cfg.Spool.List(edition.ManifestSuffix) // It fails as the first does.
	sizes := map[string]int64{}
	for _, file := range manifests {
		sizes[file.Name()] = file.Size()
	}
	for _, file := range views {
		named := &entry{id: file.Stem, manifest: file.Name(), bytes: file.Size(), written: file.ModTime()}
		var saved SavedView
		if n.cfg.Spool.Load(file.Name(), &saved) == nil && saved.Digest != nil {
			named.manifest = edition.ManifestFile(*saved.Digest)
			named.bytes = sizes[named.manifest]
		}
		named.pass, named.first = saved.Lookup, saved.First
		n.views = append(n.views, named)
	}
	n.orphans = manifests
	n.trim()
	return err
}

// LastWritten says when the file of each view from before the start was, by the view's ID.
func (n *Views) LastWritten() map[string]time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	written := map[string]time.Time{}
	for _, named := range n.views {
		written[named.id] = named.written
	}
	return written
}

// ErrViewEnded is the answer for a view that the seat doesn't have.
var ErrViewEnded = wire.Errorf(http.StatusGone, "this view has ended: open the title again")

// ErrUnsaved marks a view that could have begun, but for the disk.
var ErrUnsaved = errors.New("the tablet can't save a new view")

// Begin opens a title under the seat's age limit, and saves the view. It gives its ID too.
func (n *Views) Begin(ctx context.Context, chosen playback.Choice, verbatim bool) (id string, _ playback.View, err error) {
	chosen.Seat, chosen.AgeLimit = n.cfg.Number, n.cfg.AgeLimit
	view, err := n.cfg.Engine.Open(ctx, chosen)
	if err != nil {
		return "", nil, err
	}
	id, err = n.Add(&View{View: view, Verbatim: verbatim})
	n.cfg.Spool.NoteSaved(err)
	if err != nil {
		return "", nil, fmt.Errorf("%w: %w", ErrUnsaved, err)
	}
	return id, view, nil
}

// ErrNoReports is the answer to a report on a view that was begun without them.
var ErrNoReports = errors.New("this view was not begun with reports")

// TakeProgress takes a player's report, and returns once the time is in the spool.
func (n *Views) TakeProgress(id string, p meter.Progress) error {
	view := n.Find(id)
	switch {
	case view == nil && (p.Title == "" || !viewID.MatchString(id)):
		return ErrViewEnded
	case view == nil:
		return n.cfg.Viewing.CountEnded(id, p)
	}
	defer n.Release(id)
	if !view.Ticket().Reports {
		return ErrNoReports
	}
	view.TakeProgress(p)
	return view.Watch().CountProgress(p)
}

// Add saves a new view and gives its ID. It ends the view that has gone unused for longest if there are too many.
func (n *Views) Add(view *View) (string, error) {
	encoded := view.Edition().Fullest().Encoded
	digest, begun := view.Edition().Digest, view.Ticket()
	named := &entry{id: rand.Text(), view: view, number: begun.Number, manifest: edition.ManifestFile(digest), bytes: int64(len(encoded)), pass: view.Edition().Pass(), permit: begun.Permit}
	saved := SavedView{Label: begun.Label, Lookup: named.pass, Reports: begun.Reports, Verbatim: view.Verbatim, Digest: &digest, First: begun.Permit.First, Player: begun.Player}
	if n.cfg.Spool.Folder() == "" {
		named.saved = saved
		named.saved.Manifest = encoded
	}
	defer n.holdManifest(named.manifest)()
	manifestSaved := task.InBackground(func() error { return n.saveManifest(named.manifest, encoded) })
	err := cmp.Or(n.cfg.Spool.Keep(named.id+ViewSuffix, saved), manifestSaved())
	if err != nil {
		n.cfg.Spool.Discard(named.id + ViewSuffix)
		return "", err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	view.Watch().Bind(named.id)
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

// Find gives nil for a view that has ended, or can't be read. Any other stays open until it is released.
func (n *Views) Find(id string) *View {
	view, _ := n.use(id, nil) // It has logged the cause.
	return view
}

// use is find with the cause. The edition may be nil.
func (n *Views) use(id string, e *edition.Edition) (*View, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	at := n.index(id)
	if at < 0 {
		return nil, ErrViewEnded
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

// Release ends the use of a view that find gave.
func (n *Views) Release(id string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	at := n.index(id)
	if at >= 0 {
		n.views[at].requests--
	}
	n.putAway()
}

// Passes gives those that the views began with.
func (n *Views) Passes() (all []originapi.Pass) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, named := range n.views {
		all = append(all, named.pass)
	}
	return all
}

// Grants gives what the views have begun by. One that an earlier release saved has no First until it has been in memory.
func (n *Views) Grants() (all []withheld.Grant) {
	var saved []entry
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
		begun, _ := named.pass.Verify(n.cfg.Bundle.WithRetired()) // The earliest releases saved no pass.
		all = append(all, begun.Grant(named.first))
	}
	return all
}

func (n *Views) index(id string) int {
	return slices.IndexFunc(n.views, func(v *entry) bool { return v.id == id })
}

// putAway leaves only the saved form of the views that need not be in memory.
func (n *Views) putAway() {
	for at, named := range n.views {
		newer := len(n.views) - 1 - at
		if named.view == nil || named.requests > 0 || newer < IdleViews {
			continue
		}
		if newer >= ReadingViews || !named.view.IsReading() {
			named.view.Close()
			named.view = nil
		}
	}
}

// reopen reads the manifest too, unless it is given its edition.
func (n *Views) reopen(named *entry, e *edition.Edition) error {
	saved := named.saved
	if n.cfg.Spool.Folder() != "" {
		err := n.cfg.Spool.Load(named.id+ViewSuffix, &saved)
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
	n.cfg.Manifests.RestorePass(e, saved.Lookup)
	if !e.Details.Suits(n.cfg.AgeLimit) { // A central limit bars only new views.
		return edition.ErrAgeLimit
	}
	if named.permit.First == 0 {
		named.permit = n.cfg.PermitOf(e, saved.Lookup)
	}
	chosen := playback.Choice{Seat: n.cfg.Number, Title: e.Name, Label: saved.Label, AgeLimit: n.cfg.AgeLimit, Reports: saved.Reports, Player: saved.Player}
	view := &View{View: n.cfg.Engine.Reopen(e, playback.Ticket{Choice: chosen, Permit: named.permit, Number: named.number}), Verbatim: saved.Verbatim}
	view.Watch().Bind(named.id)
	named.view, named.number = view, view.Ticket().Number
	n.bindBodies(named, saved)
	n.noteAddress(named)
	return nil
}

// bindBodies keeps a view's bodies in its file, so that it has all of them or has ended.
func (n *Views) bindBodies(named *entry, saved SavedView) {
	if saved.Digest != nil {
		saved.Manifest = nil
	}
	if named.bodies == nil {
		named.bodies = &bodies{feeds: saved.Bodies, save: func(feeds []savedBodies) error {
			saved.Bodies = feeds
			err := n.cfg.Spool.Keep(named.id+ViewSuffix, saved)
			if err != nil {
				n.cfg.Spool.NoteSaved(err)
			}
			return err
		}}
	}
	named.view.bodies = named.bodies
	named.view.recallGap()
}

// noteAddress lets a history follow a view through a restart, after which only its ID is the same.
func (n *Views) noteAddress(named *entry) {
	e, address := named.view.Edition(), history.Short(title.Sum([]byte(named.id)))
	n.cfg.Note(history.Event{Kind: history.Addressed, View: named.number, Title: e.Name, Version: e.Version, Digest: address})
}

// forgetOldest passes over a view whose player is waiting for a chunk, if it can.
func (n *Views) forgetOldest() {
	at := max(slices.IndexFunc(n.views[:len(n.views)-1], func(v *entry) bool { return v.requests == 0 }), 0)
	old := n.views[at]
	n.views = slices.Delete(n.views, at, at+1)
	n.cfg.Viewing.End(old.id)
	if old.view != nil {
		old.view.Close()
	}
	n.cfg.Spool.Discard(old.id + ViewSuffix)
	n.dropManifest(old.manifest)
}
