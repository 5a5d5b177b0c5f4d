package server

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
)

// countingRefusals is the one place that counts a player's refusals, whichever part gives them. They are the answers that
// are cut short, and the errors for which the request is not to blame. A player that has hung up is told nothing.
func (s *Server) countingRefusals(serve wire.Handler) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		isRefused := true // An answer is cut short by a panic.
		defer func() {
			if isRefused && r.Context().Err() == nil && s.cfg.Life.Err() == nil {
				s.cfg.Refused()
			}
		}()
		err := serve(w, r)
		status := wire.Status(err)
		isRefused = err != nil && (status/100 != 4 || status == http.StatusTooManyRequests)
		return err
	}
}
