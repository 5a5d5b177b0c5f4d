package seat

import (
	"cmp"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/durable"
)

// The seat's files in the spool.
const (
	BookmarksFile = "bookmarks"
	LanguagesFile = "languages"
	historyFile   = "bookmarks.id"
	firstHistory  = "first"
	// MostBookmarks keeps the file, which is written every few seconds of a film, within a page or two of flash.
	MostBookmarks = 24
)

// Bookmarks say where passengers left off. They are kept by the tablet and not by the browser, since a
// kiosk's browser forgets everything in a restart. Only the chunks that are fetched ahead for them show them to others, and no other site's page can read them.
type Bookmarks struct {
	files *files
	mu    sync.Mutex
	marks []Bookmark // latest first
	// last has the last title's languages, which outlast its bookmark. It is nil until a player has told them.
	last *Languages
	// history is an ID that is drawn whenever all is cleared. It is empty while the tablet knows of no such time.
	history string
	// saver takes over a save that has failed, or else a restart would bring back what was cleared.
	saver *durable.Saver
	// isUnread is set until the files have been read. Until then they take no change but a clearing.
	isUnread atomic.Bool
	// firstTried is when they were first to be read.
	firstTried time.Time
}

// ErrHistoryCleared is the answer to a change that belongs to an earlier passenger.
var ErrHistoryCleared = errors.New("that history has been cleared")

// Languages are as in a place.
type Languages struct {
	Sound     string `json:"sound" cbor:"1,keyasint"`
	Subtitles string `json:"subtitles" cbor:"2,keyasint"`
}

// Bookmark says where a title was left.
type Bookmark struct {
	Title string `json:"title" cbor:"1,keyasint"`
	Place place  `json:"place" cbor:"2,keyasint"`
}

// place is a point in a title, with the choices that it was watched with.
type place struct {
	Seconds float64 `json:"seconds" cbor:"1,keyasint" wire:"required"`
	// Sound and Subtitles are the player's own words for them.
	Sound     string `json:"sound" cbor:"2,keyasint"`
	Subtitles string `json:"subtitles" cbor:"3,keyasint"`
}

func newBookmarks(own *files) *Bookmarks {
	b := &Bookmarks{files: own}
	save := func() error {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.keepAll()
	}
	b.saver = durable.NewSaver(save, func(err error) { slog.Warn("the history can't be saved yet", "error", err) })
	return b
}

// keepAll needs the lock. The ID goes last, since it says that a clearing is done.
func (b *Bookmarks) keepAll() error {
	err := errors.Join(b.files.keep(BookmarksFile, b.marks), b.files.keep(LanguagesFile, b.last))
	if err != nil {
		return err
	}
	return b.files.keep(historyFile, b.history)
}

// orLater takes a save's error, and has that tried again.
func (b *Bookmarks) orLater(err error) error {
	if err != nil {
		b.saver.Changed()
	}
	return err
}

// unreadFor is how long files that the disk refuses hold up all changes. They are then given up.
const unreadFor = 5 * time.Minute

var errUnread = blameDisk(errors.New("the bookmarks from before the start are not at hand yet"))

func (b *Bookmarks) recall() {
	if !b.isUnread.Load() {
		return
	}
	var marks []Bookmark
	var last *Languages
	var history string
	err := errors.Join(
		b.files.recall(BookmarksFile, &marks, "titles will play from their start"),
		b.files.recall(LanguagesFile, &last, "the next title may begin in other languages"),
		b.files.recall(historyFile, &history, "a film that has played since before the history was cleared may get a bookmark"))
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.isUnread.Load() {
		return
	}
	if b.firstTried.IsZero() {
		b.firstTried = time.Now()
		warnOfUnread(err)
	}
	b.marks, b.last, b.history = marks, last, cmp.Or(history, b.history)
	b.isUnread.Store(err != nil && time.Since(b.firstTried) < unreadFor)
}

// drop is Clear within the same history.
func (b *Bookmarks) drop() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.marks, b.last = nil, nil
	b.isUnread.Store(false)
	_ = b.orLater(b.keepAll()) // Nobody waits for it.
}

// refusal says why a change can't be made. It needs the lock.
func (b *Bookmarks) refusal(history string) error {
	switch {
	case b.isForCleared(history):
		return ErrHistoryCleared
	case b.isUnread.Load():
		return errUnread
	}
	return nil
}

// LastLanguages gives those of the last title.
func (b *Bookmarks) LastLanguages() Languages {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.last != nil:
		return *b.last
	case len(b.marks) > 0:
		return Languages{b.marks[0].Place.Sound, b.marks[0].Place.Subtitles}
	}
	return Languages{}
}

// Clear forgets all, and begins a new history.
func (b *Bookmarks) Clear(history string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isForCleared(history) && b.isUnread.Load() {
		return errUnread
	}
	if b.isForCleared(history) { // It may repeat one that could not be saved.
		return cmp.Or(b.orLater(b.keepAll()), ErrHistoryCleared)
	}
	b.history, b.marks, b.last = rand.Text(), nil, nil
	b.isUnread.Store(false)
	return b.orLater(b.keepAll())
}

// isForCleared reports a change that belongs to an earlier passenger. It needs the lock.
func (b *Bookmarks) isForCleared(named string) bool {
	return named != "" && b.history != "" && named != b.history
}

// SetLanguages notes those of the last title.
func (b *Bookmarks) SetLanguages(history string, last *Languages) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.refusal(history); err != nil {
		return err
	}
	b.last = last
	return b.orLater(b.files.keep(LanguagesFile, last))
}

// All gives the bookmarks, latest first, and the ID of their history. A change that names one is made only in that history.
func (b *Bookmarks) All() (marks []Bookmark, history string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return append([]Bookmark{}, b.marks...), cmp.Or(b.history, firstHistory)
}

// Put notes where a title was left.
func (b *Bookmarks) Put(history string, mark Bookmark) error {
	return b.change(history, func(marks []Bookmark) []Bookmark {
		marks = slices.Insert(without(marks, mark.Title), 0, mark)
		return marks[:min(len(marks), MostBookmarks)]
	})
}

// Forget drops one title's bookmark.
func (b *Bookmarks) Forget(history, name string) error {
	return b.change(history, func(marks []Bookmark) []Bookmark { return without(marks, name) })
}

func without(marks []Bookmark, name string) []Bookmark {
	return slices.DeleteFunc(marks, func(mark Bookmark) bool { return mark.Title == name })
}

// change holds even while it can't be saved.
func (b *Bookmarks) change(history string, edit func([]Bookmark) []Bookmark) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.refusal(history); err != nil {
		return err
	}
	b.marks = edit(b.marks)
	return b.orLater(b.files.keep(BookmarksFile, b.marks))
}
