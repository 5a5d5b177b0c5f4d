package server

import (
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/seat"
)

// These are for the tests of a whole tablet, which must see or move what the product never does.

// Guarded puts a handler behind the guard against other sites' pages.
func (s *Server) Guarded(next http.Handler) wire.Handler { return s.origins.guard(next, s.isOperators) }

// AnswerOf gives the waits of one answer that has several of a track's chunks.
func (s *Server) AnswerOf(w http.ResponseWriter, r *http.Request, view *seat.View, track int) (await func(index int32) error) {
	answer, f := newReply(w, r, false), s.serving(view).feed(track)
	f.view.parcel = s.cfg.Room.Parcel(view)
	return func(index int32) error {
		_, _, err := answer.await(f, index, false)
		return err
	}
}

// PaceAnswer paces so many bytes as a chunk that a player with variants has waited for. It gives the time that they
// are to take, and what sends them.
func PaceAnswer(w http.ResponseWriter, r *http.Request, f playback.Feed, part fetch.Part, bytes int, asked time.Time) (takes time.Duration, sendAll func()) {
	answer := newReply(w, r, true)
	answer.bytesLeft = bytes
	answer.timeLeft = answer.paceOf(&hlsFeed{Feed: f}, part, asked)
	return answer.timeLeft(), func() { send(answer, make([]byte, bytes)) }
}
