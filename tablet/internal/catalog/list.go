package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/spool"
)

const (
	listFile = "titles"
	// limitedFile is there while the saved list must not be shown without the central settings.
	limitedFile = "titles.limited"
)

// titleList keeps the origin's list of what may be watched. It is fetched only when somebody asks for it.
type titleList struct {
	*lookups
	life      context.Context //nolint:containedctx // the tablet's
	spool     *spool.Store
	downloads *downloads
	last      *lastLookUp

	held atomic.Pointer[List]
	// keeping guards the file, and asked, which is when the look-up for the held list began.
	keeping sync.Mutex
	asked   time.Time
	// unsaved is the held list while the disk has yet to take it.
	unsaved []byte
	// isLimited says that limitedFile is there, or may be.
	isLimited atomic.Bool
}

// List is the origin's list of titles, under an age limit.
type List struct {
	digest title.Hash
	all    []originapi.Listed
	// sifted has the list's forms under age limits, by their numbers of titles, since seats differ in their limits.
	sifted *sync.Map
	// Titles has those within the limit, and Next the episode after each.
	Titles []originapi.Listed
	Next   map[string]string
}

func (l *titleList) decode(encoded []byte) (*List, error) {
	titles, err := originapi.DecodeList(encoded)
	return &List{digest: title.Sum(encoded), all: titles, sifted: new(sync.Map)}, err
}

func (h List) within(ageLimit *int) *List {
	count := 0
	for i := range h.all {
		if h.all[i].Suits(ageLimit) {
			count++
		}
	}
	known, _ := h.sifted.Load(count)
	if list, isKnown := known.(*List); isKnown {
		return list
	}
	h.Titles = h.all
	if count < len(h.all) {
		h.Titles = slices.DeleteFunc(slices.Clone(h.all), func(listed originapi.Listed) bool { return !listed.Suits(ageLimit) })
	}
	h.Next = nextEpisodes(h.Titles)
	h.sifted.Store(count, &h)
	return &h
}

// current gives the list in hand, or nil, under the age limit as it is now. There is none while that limit is unknown.
func (l *titleList) current(own *int) *List {
	if l.central.IsLost() || l.isLimited.Load() && !l.central.HasAny() {
		return nil
	}
	held, ageLimit := l.held.Load(), l.withheld.AgeLimit(l.central.AgeLimit(own), l.withheld.LastAnswered())
	if held == nil {
		return nil
	}
	return held.within(ageLimit)
}

// markLimited follows a look-up, which has brought any settings. If it fails, the next tries again.
func (l *titleList) markLimited() {
	switch {
	case l.central.HasAny() == l.isLimited.Load():
	case l.central.HasAny():
		l.isLimited.Store(l.spool.Keep(limitedFile, true) == nil)
	default:
		l.spool.Discard(limitedFile)
		l.isLimited.Store(false)
	}
}

// recall takes up the list in the spool.
func (l *titleList) recall() {
	l.isLimited.Store(!errors.Is(l.spool.Load(limitedFile, new(bool)), fs.ErrNotExist))
	var encoded []byte
	if !l.spool.Recall(listFile, &encoded, "the list of titles will be fetched again") {
		return
	}
	list, err := l.decode(encoded)
	if err != nil {
		slog.Warn("the list of titles will be fetched again", "error", err)
		return
	}
	l.held.Store(list)
}

// Tag changes with the list, and with the age limit. It is weak, since an answer also says whether it is current.
func (h List) Tag() string { return fmt.Sprintf(`W/"%s-%d"`, h.digest, len(h.Titles)) }

// refresh costs only a look-up if the list is unchanged.
func (l *titleList) refresh() error {
	ctx, cancel := context.WithTimeout(l.life, link.OpenTimeout)
	defer cancel()
	asked := time.Now()
	current, err := l.lookUp(ctx, originapi.ListName, manifestHeadStart)
	l.last.note(originapi.ListName, err)
	if err != nil || l.keep(asked, current.Manifest, nil) == nil {
		return err
	}
	encoded, err := l.downloads.blob(ctx, current.Manifest)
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
	err := l.spool.Keep(listFile, l.unsaved)
	if err != nil {
		slog.Warn("the list of titles can't be saved yet", "error", err)
		return
	}
	l.unsaved = nil
}

// nextEpisodes gives, by name, the episode that follows each.
func nextEpisodes(titles []originapi.Listed) map[string]string {
	episodes := slices.DeleteFunc(slices.Clone(titles), func(l originapi.Listed) bool { return l.Series == "" })
	slices.SortFunc(episodes, func(a, b originapi.Listed) int {
		return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Season, b.Season), cmp.Compare(a.Episode, b.Episode), cmp.Compare(a.Name, b.Name))
	})
	next := map[string]string{}
	for i := 1; i < len(episodes); i++ {
		if episodes[i].Series == episodes[i-1].Series {
			next[episodes[i-1].Name] = episodes[i].Name
		}
	}
	return next
}
