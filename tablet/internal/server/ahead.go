package server

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/seat"
)

// putAhead takes the title whose details are open, and without a name their closing. It says nothing of what the tablet holds.
func putAhead(_ http.ResponseWriter, r *http.Request, own *seat.Seat) error {
	name := r.PathValue("name")
	if err := title.CheckName(name); err != nil && r.Method == http.MethodPut {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	own.NoteOpen(name)
	return nil
}

// foreseeing is for a request that shows what a passenger may play next. It may also say what the player can show.
func foreseeing(serve seatHandler) seatHandler {
	return func(w http.ResponseWriter, r *http.Request, own *seat.Seat) error {
		player, err := playerOf(r)
		if err != nil {
			return err
		}
		own.NotePlayer(player)
		defer own.Foresee()
		return serve(w, r, own)
	}
}
