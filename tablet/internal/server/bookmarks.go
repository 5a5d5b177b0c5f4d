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

func (s *Server) routeBookmarks(mux *http.ServeMux) {
	marks := s.cfg.Seat.Bookmarks
	mux.Handle("GET /bookmarks", wire.Handler(func(w http.ResponseWriter, _ *http.Request) error {
		all, history := marks.All()
		w.Header().Set(historyHeader, history)
		return wire.JSON.Write(w, all)
	}))
	mux.Handle("PUT /bookmarks/{name}", wire.Handler(s.putBookmark))
	mux.Handle("DELETE /bookmarks/{name}", wire.Handler(func(_ http.ResponseWriter, r *http.Request) error {
		return marks.Forget(historyOf(r), r.PathValue("name"))
	}))
	mux.Handle("DELETE /bookmarks", wire.Handler(func(_ http.ResponseWriter, r *http.Request) error { return marks.Clear(historyOf(r)) }))
	mux.Handle("GET /languages", wire.Handler(func(w http.ResponseWriter, _ *http.Request) error { return wire.JSON.Write(w, marks.LastLanguages()) }))
	mux.Handle("PUT /languages", wire.Handler(func(_ http.ResponseWriter, r *http.Request) error {
		var last seat.Languages
		err := wire.JSON.Read(r, maxBookmarkBytes, &last)
		if err != nil {
			return err
		}
		return marks.SetLanguages(historyOf(r), &last)
	}))
}

func (s *Server) putBookmark(_ http.ResponseWriter, r *http.Request) error {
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
	return s.cfg.Seat.Bookmarks.Put(historyOf(r), mark)
}
