package server

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/seat"
)

const (
	putSeatPattern = "PUT /seat"
	// stayHeader gives an ID that changes when the seat is forgotten.
	stayHeader = "Roadside-Stay"
	// requestKey gives a DELETE an ID, so that a repeat doesn't forget the next passenger.
	requestKey = "request"
)

// errNoKey keeps a browser from setting the age limit of a seat that its next request won't have.
var errNoKey = wire.Errorf(http.StatusForbidden, "this browser has sent no cookie, as in another site's page or frame: ask under /seats/KEY/")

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
	w.Header().Set(stayHeader, s.cfg.Seats.Stay(own))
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
	return Refuse(w, s.cfg.Seats.SetAgeLimit(own, chosen.AgeLimit))
}

func (s *Server) deleteSeat(w http.ResponseWriter, r *http.Request, own *seat.Seat) error {
	if own == s.cfg.Seats.Own {
		return wire.Errorf(http.StatusConflict, "the tablet's own seat stays: DELETE /bookmarks clears its history")
	}
	return Refuse(w, s.cfg.Seats.Forget(own, r.URL.Query().Get(requestKey)))
}

func (s *Server) deleteSeats(w http.ResponseWriter, _ *http.Request, _ *seat.Seat) error {
	return Refuse(w, s.cfg.Seats.ForgetAll())
}
