package tablet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	listFile = "titles"
	// limitedFile is there while the saved list must not be shown without the central settings.
	limitedFile = "titles.limited"
	// listPatience is how long a passenger waits for a newer list when the tablet has one.
	listPatience = time.Second
)

// titleList keeps the origin's list of what may be watched. It is fetched only when somebody asks for it.
type titleList struct {
	tablet *Tablet
	held   atomic.Pointer[heldList]
	// keeping guards the file, and asked, which is when the look-up for the held list began.
	keeping sync.Mutex
	asked   time.Time
	// unsaved is the held list while the disk has yet to take it.
	unsaved []byte
	// isLimited says that limitedFile is there, or may be.
	isLimited atomic.Bool
}

type heldList struct {
	digest title.Hash
	all    []originapi.Listed
	// titles has those within ageLimit, and next the episode after each.
	ageLimit *int
	titles   []originapi.Listed
	next     map[string]string
}

// listAnswer is the body of GET /titles.
type listAnswer struct {
	// Current is false if the origin did not answer in time, and the list is an earlier one.
	Current bool        `json:"current"`
	Titles  []listEntry `json:"titles"`
}

type listEntry struct {
	originapi.Listed
	// Play and Card are relative to the list's own address.
	Play string `json:"play"`
	Card string `json:"card,omitempty"`
	Next string `json:"next,omitempty"`
}

func (l *titleList) decode(encoded []byte) (*heldList, error) {
	titles, err := originapi.DecodeList(encoded)
	return heldList{digest: title.Sum(encoded), all: titles}.within(nil), err
}

func (h heldList) within(ageLimit *int) *heldList {
	h.ageLimit, h.titles = ageLimit, h.all
	if ageLimit != nil {
		h.titles = slices.DeleteFunc(slices.Clone(h.all), func(listed originapi.Listed) bool { return !listed.Suits(ageLimit) })
	}
	h.next = nextEpisodes(h.titles)
	return &h
}

// current gives the list in hand, or nil, under the age limit as it is now. There is none while that limit is unknown.
func (l *titleList) current() *heldList {
	if l.tablet.central.areLost.Load() || l.isLimited.Load() && !l.hasSettings() {
		return nil
	}
	withheld := l.tablet.withheld
	held, ageLimit := l.held.Load(), withheld.ageLimit(l.tablet.central.ageLimit(), *withheld.answered.Load())
	if held == nil || reflect.DeepEqual(held.ageLimit, ageLimit) {
		return held
	}
	sifted := held.within(ageLimit)
	l.held.CompareAndSwap(held, sifted)
	return sifted
}

func (l *titleList) hasSettings() bool { return l.tablet.central.held.Load().signed.Signature != nil }

// markLimited follows a look-up, which has brought any settings. If it fails, the next tries again.
func (l *titleList) markLimited() {
	spool := &l.tablet.spool
	switch {
	case l.hasSettings() == l.isLimited.Load():
	case l.hasSettings():
		l.isLimited.Store(spool.keep(limitedFile, true) == nil)
	default:
		spool.discard(limitedFile)
		l.isLimited.Store(false)
	}
}

// recall takes up the list in the spool.
func (l *titleList) recall() {
	l.isLimited.Store(!errors.Is(l.tablet.spool.load(limitedFile, new(bool)), fs.ErrNotExist))
	var encoded []byte
	var list *heldList
	err := l.tablet.spool.load(listFile, &encoded)
	if err == nil {
		list, err = l.decode(encoded)
	}
	switch {
	case err == nil:
		l.held.Store(list)
	case !errors.Is(err, fs.ErrNotExist):
		slog.Warn("the list of titles will be fetched again", "error", err)
	}
}

// tag changes with the list, and with the age limit. It is weak, since an answer also says whether it is current.
func (h heldList) tag() string { return fmt.Sprintf(`W/"%s-%d"`, h.digest, len(h.titles)) }

// serveTag answers for the list in hand, and doesn't ask the origin.
func (l *titleList) serveTag(w http.ResponseWriter) error {
	list := l.current()
	if list == nil {
		return unavailable(w, errors.New("the tablet has no list of titles yet"))
	}
	w.Header().Set("ETag", list.tag())
	return nil
}

func (l *titleList) serve(w http.ResponseWriter, r *http.Request) error {
	if r.Method == http.MethodHead {
		return l.serveTag(w)
	}
	var impatient <-chan time.Time
	if l.current() != nil {
		impatient = time.After(listPatience)
	}
	// Each request has its own look-up: one that is under way may have been answered before a change.
	refreshed := make(chan error, 1)
	go func() { refreshed <- l.refresh() }()
	var err error
	select {
	case err = <-refreshed:
	case <-impatient:
		err = errors.New("the origin has not answered")
	case <-r.Context().Done():
		return r.Context().Err()
	}
	list := l.current()
	if list == nil {
		return unavailable(w, fmt.Errorf("can't fetch the list of titles: %w", err))
	}
	answer := listAnswer{Current: err == nil, Titles: make([]listEntry, len(list.titles))}
	for i, listed := range list.titles {
		answer.Titles[i] = listEntry{Listed: listed, Play: "." + TitlePath(listed.Name), Next: list.next[listed.Name]}
		if listed.Card != nil {
			answer.Titles[i].Card = "./cards/" + listed.Card.String()
		}
	}
	w.Header().Set("ETag", list.tag())
	return wire.JSON.Write(w, answer)
}

// refresh costs only a look-up if the list is unchanged.
func (l *titleList) refresh() error {
	t := l.tablet
	ctx, cancel := context.WithTimeout(t.life, openTimeout)
	defer cancel()
	asked := time.Now()
	current, err := t.lookUp(ctx, originapi.ListName, manifestHeadStart)
	t.noteLookUp(originapi.ListName, err)
	if err != nil || l.keep(asked, current.Manifest, nil) == nil {
		return err
	}
	encoded, err := t.downloads.blob(ctx, current.Manifest)
	if err != nil {
		return err
	}
	return l.keep(asked, current.Manifest, encoded)
}

var errListChanged = errors.New("the list has changed")

// keep takes the list that a look-up has named, unless a later one has been taken. Without its bytes, it can only confirm the one in hand.
func (l *titleList) keep(asked time.Time, digest title.Hash, encoded []byte) error {
	l.keeping.Lock()
	defer l.keeping.Unlock()
	held := l.held.Load()
	switch {
	case asked.Before(l.asked):
		return nil
	case held != nil && held.digest == digest:
		l.asked = asked
		l.save()
		return nil
	case encoded == nil:
		return errListChanged
	}
	list, err := l.decode(encoded)
	if err != nil {
		return err
	}
	l.asked, l.unsaved = asked, encoded
	l.save()
	l.held.Store(list)
	return nil
}

// save needs the lock. If it fails, the next look-up of the list tries again.
func (l *titleList) save() {
	l.markLimited()
	if l.unsaved == nil {
		return
	}
	err := l.tablet.spool.keep(listFile, l.unsaved)
	if err != nil {
		slog.Warn("the list of titles can't be saved yet", "error", err)
		return
	}
	l.unsaved = nil
}
