package tablet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

const (
	listFile = "titles"
	// listPatience is how long a passenger waits for a newer list when the tablet has one.
	listPatience = time.Second
)

// titleList keeps the origin's list of what may be watched. It is fetched only when somebody asks for it.
type titleList struct {
	tablet     *Tablet
	held       atomic.Pointer[heldList]
	refreshing singleflight.Group
}

type heldList struct {
	digest title.Hash
	titles []originapi.Listed
}

// listAnswer is the body of GET /titles.
type listAnswer struct {
	// Current is false if the origin did not answer in time, and the list is an earlier one.
	Current bool        `json:"current"`
	Titles  []listEntry `json:"titles"`
}

type listEntry struct {
	originapi.Listed
	// Play is relative to the list's own address.
	Play string `json:"play"`
}

func decodeList(encoded []byte) (*heldList, error) {
	titles, err := originapi.DecodeList(encoded)
	return &heldList{digest: title.Sum(encoded), titles: titles}, err
}

// recall takes up the list in the spool.
func (l *titleList) recall() {
	var encoded []byte
	var list *heldList
	err := l.tablet.load(listFile, &encoded)
	if err == nil {
		list, err = decodeList(encoded)
	}
	switch {
	case err == nil:
		l.held.Store(list)
	case !errors.Is(err, fs.ErrNotExist):
		slog.Warn("the list of titles will be fetched again", "error", err)
	}
}

func (l *titleList) serve(w http.ResponseWriter, r *http.Request) error {
	var impatient <-chan time.Time
	if l.held.Load() != nil {
		impatient = time.After(listPatience)
	}
	var err error
	select {
	case refreshed := <-l.refreshing.DoChan("", func() (any, error) { return nil, l.refresh() }):
		err = refreshed.Err
	case <-impatient:
		err = errors.New("the origin has not answered")
	case <-r.Context().Done():
		return r.Context().Err()
	}
	list := l.held.Load()
	if list == nil {
		return unavailable(w, fmt.Errorf("can't fetch the list of titles: %w", err))
	}
	answer := listAnswer{Current: err == nil, Titles: make([]listEntry, len(list.titles))}
	for i, listed := range list.titles {
		answer.Titles[i] = listEntry{listed, "." + TitlePath(listed.Name)}
	}
	w.Header().Set("Cache-Control", "no-store")
	return wire.JSON.Write(w, answer)
}

// refresh costs only a look-up if the list is unchanged.
func (l *titleList) refresh() error {
	t := l.tablet
	ctx, cancel := context.WithTimeout(t.life, openTimeout)
	defer cancel()
	encoded, err := race(ctx, t, manifestHeadStart, l.fetchIfChanged)
	if err != nil || encoded == nil {
		return err
	}
	list, err := decodeList(encoded)
	if err != nil {
		return err
	}
	err = t.saveOverChunks(func() error { return t.save(listFile, encoded) })
	if err != nil {
		slog.Warn("the list of titles won't outlast a restart", "error", err)
	}
	l.held.Store(list)
	return nil
}

// fetchIfChanged gives nil if the list in hand is the current one.
func (l *titleList) fetchIfChanged(ctx context.Context, w way) ([]byte, error) {
	nonce := originapi.NewNonce()
	answer, err := w.Lookup(ctx, originapi.ListName, nonce)
	if err != nil {
		return nil, err
	}
	current, err := originapi.OpenLookup(l.tablet.cfg.Bundle, answer, originapi.ListName, nonce)
	if err != nil {
		return nil, err
	}
	held := l.held.Load()
	if held != nil && held.digest == current.Manifest {
		return nil, nil
	}
	return w.Blob(ctx, current.Manifest)
}
