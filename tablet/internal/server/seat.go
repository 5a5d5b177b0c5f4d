package server

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/seat"
)

// seatChoices is the body of PUT /seat.
type seatChoices struct {
	// AgeLimit is the seat's own, or nil. The operator's holds too.
	AgeLimit *int `json:"age_limit" wire:"nullable"`
}

// seatAnswer is that of GET /seat.
type seatAnswer struct {
	seatChoices
	// Passenger is false for the tablet's own seat.
	Passenger bool `json:"passenger"`
}

func (s *Server) getSeat(w http.ResponseWriter, _ *http.Request, own *seat.Seat) error {
	return wire.JSON.Write(w, seatAnswer{seatChoices{own.ChosenAgeLimit()}, own != s.cfg.Seats.Own})
}

func (s *Server) putSeat(w http.ResponseWriter, r *http.Request, own *seat.Seat) error {
	var chosen seatChoices
	err := wire.JSON.Read(r, maxBookmarkBytes, &chosen)
	if err != nil {
		return err
	}
	if limit := chosen.AgeLimit; limit != nil && (*limit < 0 || *limit > title.MaxAge) {
		return wire.Errorf(http.StatusBadRequest, "an age limit is from 0 to %d, or null for none of the seat's own", title.MaxAge)
	}
	return unsaved(w, s.cfg.Seats.SetAgeLimit(own, chosen.AgeLimit))
}

func (s *Server) deleteSeat(w http.ResponseWriter, _ *http.Request, own *seat.Seat) error {
	if own == s.cfg.Seats.Own {
		return wire.Errorf(http.StatusConflict, "the tablet's own seat stays: DELETE /bookmarks clears its history")
	}
	return unsaved(w, s.cfg.Seats.Forget(own))
}

func (s *Server) deleteSeats(w http.ResponseWriter, _ *http.Request, _ *seat.Seat) error {
	return unsaved(w, s.cfg.Seats.ForgetAll())
}
