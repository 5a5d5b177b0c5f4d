package server

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/seat"
)

// listPatience is how long a passenger waits for a newer list when the tablet has one.
const listPatience = time.Second

// listAnswer is the body of GET /titles.
type listAnswer struct {
	// Current is false if the origin did not answer in time, and the list is an earlier one.
	Current bool        `json:"current"`
	Titles  []listEntry `json:"titles"`
}

type listEntry struct {
	originapi.Listed
	// Play and Card are relative to the list's own address.
	Play string `json:"play"`
	Card string `json:"card,omitempty"`
	Next string `json:"next,omitempty"`
}

// serveTag answers for the list in hand, and doesn't ask the origin.
func (s *Server) serveTag(w http.ResponseWriter, _ *http.Request, own *seat.Seat) error {
	list := s.cfg.Titles.Titles(own.AgeLimit())
	if list == nil {
		return Refuse(w, errors.New("the tablet has no list of titles yet"))
	}
	w.Header().Set("ETag", list.Tag())
	return nil
}

func (s *Server) serveTitles(w http.ResponseWriter, r *http.Request, own *seat.Seat) error {
	var impatient <-chan time.Time
	if s.cfg.Titles.Titles(own.AgeLimit()) != nil {
		impatient = time.After(listPatience)
	}
	// Each request has its own look-up: one that is under way may have been answered before a change.
	refreshed := make(chan error, 1)
	go func() { refreshed <- s.cfg.Titles.RefreshTitles() }()
	var err error
	select {
	case err = <-refreshed:
	case <-impatient:
		err = errors.New("the origin has not answered")
	case <-r.Context().Done():
		return r.Context().Err()
	}
	list := s.cfg.Titles.Titles(own.AgeLimit())
	if list == nil {
		return Refuse(w, fmt.Errorf("can't fetch the list of titles: %w", err))
	}
	answer := listAnswer{Current: err == nil, Titles: make([]listEntry, len(list.Titles))}
	for i, listed := range list.Titles {
		answer.Titles[i] = listEntry{Listed: listed, Play: "." + TitlePath(listed.Name), Next: list.Next[listed.Name]}
		if listed.Card != nil {
			answer.Titles[i].Card = "./cards/" + listed.Card.String()
		}
	}
	w.Header().Set("ETag", list.Tag())
	return wire.JSON.Write(w, answer)
}

func (s *Server) serveCard(w http.ResponseWriter, r *http.Request, own *seat.Seat) error {
	digest, err := title.ParseHash(r.PathValue("digest"))
	list := s.cfg.Titles.Titles(own.AgeLimit())
	place := -1
	if err == nil && list != nil {
		place = slices.IndexFunc(list.Titles, func(l originapi.Listed) bool { return l.Card != nil && *l.Card == digest })
	}
	if place < 0 {
		return wire.Errorf(http.StatusNotFound, "no title in the list has that card")
	}
	card, err := s.cfg.Titles.Card(r.Context(), list.Titles[place].Name, digest)
	if err != nil {
		return Refuse(w, fmt.Errorf("can't fetch the card: %w", err))
	}
	return wire.JSON.Write(w, card)
}
