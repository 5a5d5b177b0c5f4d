package tablet

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	bookmarksFile, languagesFile, historyFile = "bookmarks", "languages", "bookmarks.id"
	// historyHeader gives the history's ID, and a change that names it as historyKey is made only in that history.
	historyHeader, historyKey = "Roadside-History", "history"
	// mostBookmarks keeps the file, which is written every few seconds of a film, within a page or two of flash.
	mostBookmarks    = 24
	maxBookmarkBytes = 1 << 10
)

// bookmarks say where passengers left off. They are kept by the tablet and not by the browser, since a
// kiosk's browser forgets everything in a restart. They never leave the tablet, and no other site's page can read them.
type bookmarks struct {
	tablet *Tablet
	mu     sync.Mutex
	marks  []bookmark // latest first
	// last has the last title's languages, which outlast its bookmark. It is nil until a player has told them.
	last *languages
	// history is an ID that is drawn whenever all is cleared. It is empty while the tablet knows of no such time.
	history string
	// saver takes over a save that has failed, or else a restart would bring back what was cleared.
	saver *durable.Saver
}

var errHistoryCleared = wire.Errorf(http.StatusPreconditionFailed, "that history has been cleared")

// languages are as in a place.
type languages struct {
	Sound     string `json:"sound" cbor:"1,keyasint"`
	Subtitles string `json:"subtitles" cbor:"2,keyasint"`
}

type bookmark struct {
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

func newBookmarks(t *Tablet) *bookmarks {
	b := &bookmarks{tablet: t}
	save := func() error {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.keepAll()
	}
	b.saver = durable.NewSaver(save, func(err error) { slog.Warn("the history can't be saved yet", "error", err) })
	return b
}

// keepAll needs the lock. The ID goes last, since it says that a clearing is done.
func (b *bookmarks) keepAll() error {
	spool := &b.tablet.spool
	err := errors.Join(spool.keep(bookmarksFile, b.marks), spool.keep(languagesFile, b.last))
	if err != nil {
		return err
	}
	return spool.keep(historyFile, b.history)
}

// orLater takes a save's error, and has that tried again.
func (b *bookmarks) orLater(err error) error {
	if err != nil {
		b.saver.Changed()
	}
	return err
}

func (b *bookmarks) recall() {
	err := b.tablet.spool.load(bookmarksFile, &b.marks)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("titles will play from their start", "error", err)
	}
	err = b.tablet.spool.load(languagesFile, &b.last)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the next title may begin in other languages", "error", err)
	}
	err = b.tablet.spool.load(historyFile, &b.history)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("a film that has played since before the history was cleared may get a bookmark", "error", err)
	}
}

func (b *bookmarks) mount(mux *http.ServeMux) {
	mux.Handle("GET /bookmarks", wire.Handler(b.get))
	mux.Handle("PUT /bookmarks/{name}", wire.Handler(b.put))
	mux.Handle("DELETE /bookmarks/{name}", wire.Handler(func(_ http.ResponseWriter, r *http.Request) error {
		return b.change(r, func(marks []bookmark) []bookmark { return without(marks, r.PathValue("name")) })
	}))
	mux.Handle("DELETE /bookmarks", wire.Handler(func(_ http.ResponseWriter, r *http.Request) error { return b.clear(r) }))
	mux.Handle("GET /languages", wire.Handler(b.getLanguages))
	mux.Handle("PUT /languages", wire.Handler(func(_ http.ResponseWriter, r *http.Request) error {
		var last languages
		err := wire.JSON.Read(r, maxBookmarkBytes, &last)
		if err != nil {
			return err
		}
		return b.setLanguages(r, &last)
	}))
}

func (b *bookmarks) getLanguages(w http.ResponseWriter, _ *http.Request) error {
	var last languages
	b.mu.Lock()
	switch {
	case b.last != nil:
		last = *b.last
	case len(b.marks) > 0:
		last = languages{b.marks[0].Place.Sound, b.marks[0].Place.Subtitles}
	}
	b.mu.Unlock()
	return wire.JSON.Write(w, last)
}

func (b *bookmarks) clear(r *http.Request) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isForCleared(r) { // It may repeat one that could not be saved.
		return cmp.Or(b.orLater(b.keepAll()), errHistoryCleared)
	}
	b.history, b.marks, b.last = rand.Text(), nil, nil
	return b.orLater(b.keepAll())
}

// isForCleared reports a change that belongs to an earlier passenger. It needs the lock.
func (b *bookmarks) isForCleared(r *http.Request) bool {
	named := r.URL.Query().Get(historyKey)
	return named != "" && b.history != "" && named != b.history
}

func (b *bookmarks) setLanguages(r *http.Request, last *languages) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isForCleared(r) {
		return errHistoryCleared
	}
	b.last = last
	return b.orLater(b.tablet.spool.keep(languagesFile, last))
}

func (b *bookmarks) get(w http.ResponseWriter, _ *http.Request) error {
	b.mu.Lock()
	marks := append([]bookmark{}, b.marks...)
	w.Header().Set(historyHeader, cmp.Or(b.history, "first"))
	b.mu.Unlock()
	return wire.JSON.Write(w, marks)
}

func (b *bookmarks) put(_ http.ResponseWriter, r *http.Request) error {
	mark := bookmark{Title: r.PathValue("name")}
	err := title.CheckName(mark.Title)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	err = wire.JSON.Read(r, maxBookmarkBytes, &mark.Place)
	if err != nil {
		return err
	}
	if mark.Place.Seconds < 0 {
		return wire.Errorf(http.StatusBadRequest, "a place is %v seconds from the start, and can't be before it", mark.Place.Seconds)
	}
	return b.change(r, func(marks []bookmark) []bookmark {
		marks = slices.Insert(without(marks, mark.Title), 0, mark)
		return marks[:min(len(marks), mostBookmarks)]
	})
}

func without(marks []bookmark, name string) []bookmark {
	return slices.DeleteFunc(marks, func(mark bookmark) bool { return mark.Title == name })
}

// change holds even while it can't be saved.
func (b *bookmarks) change(r *http.Request, edit func([]bookmark) []bookmark) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isForCleared(r) {
		return errHistoryCleared
	}
	b.marks = edit(b.marks)
	return b.orLater(b.tablet.spool.keep(bookmarksFile, b.marks))
}
