package server

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/outgoing"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/seat"
)

// An hlsView is a seat's view, with what its answers go by.
type hlsView struct {
	*seat.View
	edition *edition.Edition
	links   Links
	// chunkTimeout and ffmpegTimeout are the server's.
	chunkTimeout, ffmpegTimeout time.Duration
	// awaitTurn is nil if the seat has its turn to play.
	awaitTurn func(context.Context) error
	// parcel has the chunk that the request is being sent.
	parcel *outgoing.Parcel
}

// refusePurged is for an answer with no chunk in it, such as a playlist, a key or an init section. A feed refuses the others.
func (v *hlsView) refusePurged() error {
	if err := v.Purged(); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
	return nil
}

func (s *Server) serving(view *seat.View) *hlsView {
	return &hlsView{View: view, edition: view.Edition(), links: s.cfg.Links, chunkTimeout: s.ChunkTimeout, ffmpegTimeout: s.FfmpegTimeout}
}

// An hlsFeed is one of such a view's feeds.
type hlsFeed struct {
	playback.Feed
	view *hlsView
}

func (v *hlsView) feed(tracks ...int) *hlsFeed { return &hlsFeed{v.Feed(tracks...), v} }

func (f *hlsFeed) body(index int32, variant *mix.Variant) *seat.Body {
	return f.view.Body(f.Feed, index, variant)
}

func (f *hlsFeed) filler(index int32) []byte {
	return Filler(f.view.edition.Manifest, f.Playlist(), index)
}
