package server

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/seat"
)

const (
	// historyHeader gives the history's ID, and a change that names it as historyKey is made only in that history.
	historyHeader, historyKey = "Roadside-History", "history"
	maxBookmarkBytes          = 1 << 10
)

func historyOf(r *http.Request) string { return r.URL.Query().Get(historyKey) }

func getBookmarks(w http.ResponseWriter, _ *http.Request, own *seat.Seat) error {
	all, history := own.Bookmarks.All()
	w.Header().Set(historyHeader, history)
	return wire.JSON.Write(w, all)
}

func deleteBookmark(w http.ResponseWriter, r *http.Request, own *seat.Seat) error {
	return Refuse(w, own.Bookmarks.Forget(historyOf(r), r.PathValue("name")))
}

func deleteBookmarks(w http.ResponseWriter, r *http.Request, own *seat.Seat) error {
	return Refuse(w, own.Bookmarks.Clear(historyOf(r)))
}

func getLanguages(w http.ResponseWriter, _ *http.Request, own *seat.Seat) error {
	return wire.JSON.Write(w, own.Bookmarks.LastLanguages())
}

func putLanguages(w http.ResponseWriter, r *http.Request, own *seat.Seat) error {
	var last seat.Languages
	err := wire.JSON.Read(r, maxBookmarkBytes, &last)
	if err != nil {
		return err
	}
	return Refuse(w, own.Bookmarks.SetLanguages(historyOf(r), &last))
}

func putBookmark(w http.ResponseWriter, r *http.Request, own *seat.Seat) error {
	mark := seat.Bookmark{Title: r.PathValue("name")}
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
	return Refuse(w, own.Bookmarks.Put(historyOf(r), mark))
}
