package tablet

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/wire"
)

const (
	// Players time out after about 10 s, so they are told the cause before that.
	openTimeout = 8 * time.Second
	// patience is how long a player's request may be left waiting for a roadside copy, however
	// full the player's own buffer is. chunkTimeout ends a wait that nothing can satisfy.
	patience     = 5 * time.Second
	chunkTimeout = 30 * time.Second

	rememberedViews = 64
)

// TitlePath gives the path, under Handler, at which a player opens a title.
func TitlePath(name string) string { return "/titles/" + url.PathEscape(name) + "/index.m3u8" }

// Handler serves HLS to players on this machine:
//
//	GET /titles/NAME/index.m3u8  begins a view of the newest version, and redirects to its playlist
//	GET /views/ID/PATH           a file of the package, as it was published, with ranges
//	PUT /route                   a JSON array for SetRoute, or an object for Follow
//
// All of a package's URIs are relative, so the redirect keeps a player on one version.
func (t *Tablet) Handler() http.Handler {
	s := &hlsServer{tablet: t}
	mux := http.NewServeMux()
	mux.Handle("GET /titles/{name}/index.m3u8", anyPage(s.begin))
	mux.Handle("GET /views/{id}/{path...}", anyPage(s.file))
	mux.Handle("OPTIONS /", anyPage(func(w http.ResponseWriter, _ *http.Request) error {
		w.Header().Set("Access-Control-Allow-Headers", "Range")
		return nil
	}))
	mux.Handle("PUT /route", wire.OnlyParameters(wire.Handler(t.putRoute)))
	return mux
}

// anyPage lets a player in a web page from anywhere read the answer.
func anyPage(next wire.Handler) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		return next(w, r)
	}
}

type hlsServer struct {
	tablet *Tablet
	mu     sync.Mutex
	views  []namedView // least recently used first
}

type namedView struct {
	id string
	*View
}

func (s *hlsServer) begin(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), openTimeout)
	defer cancel()
	label, err := strconv.ParseInt(cmp.Or(r.URL.Query().Get("label"), "0"), 10, 32)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "a label is a whole number of 32 bits")
	}
	view, err := s.tablet.open(ctx, r.PathValue("name"), int32(label))
	switch {
	case errors.Is(err, ErrNoTitle):
		return wire.Errorf(http.StatusNotFound, "%v", err)
	case err != nil:
		return wire.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
	id := rand.Text()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.views = append(s.views, namedView{id, view}); len(s.views) > rememberedViews {
		s.views[0].Close()
		s.views = slices.Delete(s.views, 0, 1)
	}
	// The location is relative, so that the handler can be mounted under any prefix.
	w.Header().Set("Location", (&url.URL{Path: "../../views/" + id + "/" + view.edition.Entry}).EscapedPath())
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(http.StatusFound)
	return nil
}

func (s *hlsServer) view(id string) *View {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.views, func(v namedView) bool { return v.id == id })
	if i < 0 {
		return nil
	}
	found := s.views[i]
	s.views = append(slices.Delete(s.views, i, i+1), found)
	return found.View
}

func (s *hlsServer) file(w http.ResponseWriter, r *http.Request) error {
	view := s.view(r.PathValue("id"))
	if view == nil {
		return wire.Errorf(http.StatusGone, "this view has ended, or the tablet has restarted: open the title again")
	}
	file := view.edition.File(r.PathValue("path"))
	if file == nil {
		return wire.Errorf(http.StatusNotFound, "%q has no file %q", view.edition.Name, r.PathValue("path"))
	}
	return serveFile(w, r, view, file)
}
