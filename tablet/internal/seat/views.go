package seat

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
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
	// RememberedViews is how many the tablet's own seat keeps. The one that has gone unused for longest ends first.
	RememberedViews = 64
	// ViewSuffix ends the name of each view's file.
	ViewSuffix = ".view"
	// IdleViews bounds memory.
	// A decoded manifest takes 5 to 30 MB, and about a tenth of a second to decode again. So a view that no
	// request is using stays in memory only if it is among the latest few: more of them while it reads ahead.
	IdleViews = 2
	// ReadingViews is that number for views that read ahead. Several screens may share the tablet's own seat, so more
	// stay while their manifests together have under readingBytes as they are encoded.
	ReadingViews = 8
	readingBytes = 8 << 20
	// PassengersViews is how many a passenger's seat keeps.
	PassengersViews = 8
)

// bounds are a seat's numbers of views: in all, and in memory while they are idle or read ahead. requests are those under way.
type bounds struct{ remembered, idle, reading, readingBytes, requests int }

var (
	ownBounds        = bounds{RememberedViews, IdleViews, ReadingViews, readingBytes, math.MaxInt}
	passengersBounds = bounds{PassengersViews, 1, 2, 0, 32}
)

// viewID matches the IDs that add draws.
var viewID = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)

// Views has the views that players know by their URLs. With a spool, they outlast a restart.
// Its lock comes before that of any view's bodies.
type Views struct {
	cfg       Config
	number    playback.Seat
	most      bounds
	files     *files
	age       *ageLimit
	manifests *manifestFiles
	loaded    chan<- struct{}
	// credit bounds a passenger's viewing time. The tablet's own seat has none.
	credit *meter.Credit

	mu    sync.Mutex
	views []*entry // least recently used first
	// remainders are oldest first.
	remainders []remainder
	// used is when a view last began, or a request ended.
	used time.Time
	// hasLoaded is set from when a view comes into memory until loaded has been told.
	hasLoaded bool
	// ended is set once the seat has been forgotten.
	ended bool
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
	// opening is nil until the view has been in memory.
	opening *playback.Opening
	// manifest names the file that has its manifest, which the view holds.
	manifest string
	// pass is the one that it began with.
	pass originapi.Pass
	// permit is zero until the view has been in memory.
	permit withholding.Permit
	// first is the saved First of a view from before a restart.
	first chunk.TrackID
	// written is when the file of such a view last was, before the restart.
	written time.Time
	// isUnread says that the start could not read that file.
	isUnread bool
	// details are nil until its manifest has been read.
	details *title.Details
	// reported is the title, if its player reports and it has been in memory.
	reported string
	// reading is held while the view is read from the spool, and comes before the lock of the Views.
	reading pause.Lock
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

// recall lists the views in the spool, which has those manifests.
func (n *Views) recall(manifests []spool.File) error {
	views, err := n.files.list(ViewSuffix)
	sizes := map[string]int64{}
	for _, file := range manifests {
		sizes[file.Name()] = file.Size()
	}
	for _, file := range views {
		named := &entry{id: file.Stem, manifest: n.files.prefix + file.Stem + ViewSuffix, written: file.ModTime()}
		bytes := file.Size()
		var saved SavedView
		named.isUnread = n.files.load(named.id+ViewSuffix, &saved) != nil
		if !named.isUnread && saved.Digest != nil {
			named.manifest = edition.ManifestFile(*saved.Digest)
			bytes = sizes[named.manifest]
		}
		named.pass, named.first = saved.Lookup, saved.First
		n.manifests.hold(named.manifest, bytes)
		n.views = append(n.views, named)
	}
	return err
}

func (n *Views) lastWritten() map[string]time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	written := map[string]time.Time{}
	for _, named := range n.views {
		written[named.id] = named.written
	}
	return written
}

// ErrViewEnded is the answer for a view that the seat doesn't have.
var ErrViewEnded = errors.New("this view has ended: open the title again")

// ErrBusy is the answer to a passenger who has too many requests under way.
var ErrBusy = errors.New("this seat has too many requests under way")

// ErrUnsaved marks a view that could have begun, but for the disk.
var ErrUnsaved = errors.New("the tablet can't save a new view")

// Begin opens a title under the seat's age limit, and saves the view. It gives its ID too.
func (n *Views) Begin(ctx context.Context, chosen playback.Choice, verbatim bool) (id string, _ playback.View, err error) {
	chosen.Seat, chosen.AgeLimit = n.number, n.age.get()
	view, err := n.cfg.Engine.Open(ctx, chosen)
	if err != nil {
		return "", nil, err
	}
	id, err = n.Add(&View{View: view, Verbatim: verbatim})
	if errors.Is(err, ErrLeft) || errors.Is(err, edition.ErrAgeLimit) {
		return "", nil, err
	}
	n.cfg.Spool.NoteSaved(err)
	if err != nil {
		return "", nil, fmt.Errorf("%w: %w", ErrUnsaved, err)
	}
	return id, view, nil
}

// ErrNoReports is the answer to a report on a view that was begun without them.
var ErrNoReports = errors.New("this view was not begun with ?reports=1")

// TakeProgress takes a player's report, and returns once the time is in the spool.
func (n *Views) TakeProgress(ctx context.Context, id string, p meter.Progress) error {
	view, err := n.Use(ctx, id)
	if errors.Is(err, ErrViewEnded) && n.credit != nil {
		return n.countRemainder(id, p)
	}
	if errors.Is(err, ErrViewEnded) && p.Title != "" && viewID.MatchString(id) {
		err = n.cfg.Viewing.CountEnded(id, p)
		if errors.Is(err, meter.ErrForgotten) {
			return fmt.Errorf("%w: %w", ErrViewEnded, err)
		}
		return blameDisk(err)
	}
	if err != nil {
		return err
	}
	defer n.Release(id)
	if !view.Ticket().Reports {
		return ErrNoReports
	}
	view.TakeProgress(p)
	return blameDisk(view.Watch().CountProgress(p))
}

// Add saves a new view and gives its ID. It ends the view that has gone unused for longest if there are too many.
func (n *Views) Add(view *View) (string, error) {
	encoded := view.Edition().Fullest().Encoded
	digest, begun := view.Edition().Digest, view.Ticket()
	named := &entry{id: rand.Text(), view: view, number: begun.Number, opening: begun.Opening, manifest: edition.ManifestFile(digest), pass: view.Edition().Pass(), permit: begun.Permit}
	saved := SavedView{Label: begun.Label, Lookup: named.pass, Reports: begun.Reports, Verbatim: view.Verbatim, Digest: &digest, First: begun.Permit.First, Player: begun.Player}
	if n.cfg.Spool.Folder() == "" {
		named.saved = saved
		named.saved.Manifest = encoded
	}
	n.manifests.hold(named.manifest, 0)
	defer n.manifests.release(named.manifest)
	manifestSaved := task.InBackground(func() error { return n.manifests.save(named.manifest, encoded) })
	err := cmp.Or(n.files.keep(named.id+ViewSuffix, saved), manifestSaved())
	n.mu.Lock()
	defer n.mu.Unlock()
	named.details = new(view.Edition().Details)
	if err == nil && !named.details.Suits(n.age.get()) { // The limit was lowered as the view began.
		err = edition.ErrAgeLimit
	}
	if err != nil || n.ended {
		n.files.discard(named.id + ViewSuffix)
		return "", cmp.Or(err, ErrLeft)
	}
	view.Watch().Bind(named.id, n.credit)
	named.reported = reportedBy(view)
	n.bindBodies(named, saved)
	n.noteAddress(named)
	n.manifests.hold(named.manifest, int64(len(encoded)))
	n.views, n.hasLoaded = append(n.views, named), true
	n.manifests.dropOrphans()
	n.trim()
	n.putAway()
	return named.id, nil
}

// Release ends the use of a view that Use gave.
func (n *Views) Release(id string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	at := n.index(id)
	if at >= 0 {
		n.views[at].requests--
	}
	n.putAway()
}

func (n *Views) passes() (all []originapi.Pass) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, named := range n.views {
		all = append(all, named.pass)
	}
	return all
}

// grants gives what the views have begun by. One that an earlier release saved has no First until it has been in memory.
func (n *Views) grants() (all []withheld.Grant) {
	type begun struct {
		pass  originapi.Pass
		first chunk.TrackID
	}
	var saved []begun
	n.mu.Lock()
	for _, named := range n.views {
		if named.permit.First != 0 {
			all = append(all, named.permit.Grant)
		} else {
			saved = append(saved, begun{named.pass, named.first})
		}
	}
	n.mu.Unlock()
	for _, view := range saved {
		lookup, _ := view.pass.Verify(n.cfg.Bundle.WithRetired()) // The earliest releases saved no pass.
		all = append(all, lookup.Grant(view.first))
	}
	return all
}

func (n *Views) has(id string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.index(id) >= 0
}

func (n *Views) index(id string) int {
	return slices.IndexFunc(n.views, func(v *entry) bool { return v.id == id })
}

// putAway leaves only the saved form of the views that need not be in memory.
func (n *Views) putAway() {
	n.used = time.Now()
	if n.hasLoaded {
		n.hasLoaded = false
		select {
		case n.loaded <- struct{}{}:
		default:
		}
	}
	bytes := 0
	for at, named := range slices.Backward(n.views) {
		if named.view == nil {
			continue
		}
		newer := len(n.views) - 1 - at
		bytes += len(named.view.Edition().Fullest().Encoded)
		if named.requests > 0 || newer < n.most.idle {
			continue
		}
		if newer >= n.most.reading && bytes > n.most.readingBytes || !named.view.IsReading() {
			named.view.Close()
			named.view = nil
		}
	}
}

// restAfter is how long a passenger's view stays in memory with nothing to do.
const restAfter = time.Minute

// rest is for a seat that doesn't play. Its idle views leave memory, and end if their manifests take the chunks' room.
func (n *Views) rest(now time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now.Sub(n.used) < restAfter {
		return
	}
	n.unload()
	for len(n.views) > 0 && n.manifests.crowdChunks() {
		n.forgetOldest()
		n.manifests.reserve()
	}
}

func (n *Views) unload() {
	for _, named := range n.views {
		if named.view != nil && named.requests == 0 {
			named.view.Close()
			named.view = nil
		}
	}
}

// lastUsed also reports whether any view is in memory.
func (n *Views) lastUsed() (at time.Time, isLoaded bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.used, slices.ContainsFunc(n.views, func(v *entry) bool { return v.view != nil })
}

func (n *Views) unloadUnlessUsedAfter(at time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.used.After(at) {
		n.unload()
	}
}

func (n *Views) endAll() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ended = true
	for len(n.views) > 0 {
		n.forgetOldest()
	}
	n.manifests.reserve()
}

// bindBodies keeps a view's bodies in its file, so that it has all of them or has ended.
func (n *Views) bindBodies(named *entry, saved SavedView) {
	if saved.Digest != nil {
		saved.Manifest = nil
	}
	if named.bodies == nil {
		named.bodies = &bodies{feeds: saved.Bodies, save: func(feeds []savedBodies) error {
			saved.Bodies = feeds
			err := n.files.keep(named.id+ViewSuffix, saved)
			if err != nil && !errors.Is(err, ErrLeft) {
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
	n.end(max(slices.IndexFunc(n.views[:len(n.views)-1], func(v *entry) bool { return v.requests == 0 }), 0))
}

// endUnused ends the views from before the start that no player has asked for since.
func (n *Views) endUnused() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for at, named := range slices.Backward(n.views) {
		if named.bodies == nil && named.requests == 0 {
			n.end(at)
		}
	}
	n.manifests.reserve()
}

func (n *Views) end(at int) {
	old := n.views[at]
	n.views = slices.Delete(n.views, at, at+1)
	if n.credit == nil {
		n.cfg.Viewing.End(old.id)
	} else {
		n.forgetPassage(old)
	}
	if old.view != nil {
		old.view.Close()
	}
	n.files.discard(old.id + ViewSuffix)
	n.manifests.release(old.manifest)
}
