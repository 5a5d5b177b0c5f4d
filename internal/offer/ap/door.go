package ap

import (
	"context"
	"net/http"
	"sync"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/offer/relay"
)

// mostKept neighbours' connections stay open beyond their requests.
const mostKept = 48

// A door keeps a whole city's connections from crowding the tablets out of a holder of popular chunks.
type door struct {
	contacts *contacts
	now      func() float64

	mu     sync.Mutex
	knocks relay.Door
}

// awaitArrival holds a request until its answer has arrived, since its connection is then closed.
func (d *door) awaitArrival(w http.ResponseWriter, r *http.Request) {
	c, open := d.contacts.of(r)
	if !open || r.Method != http.MethodGet || http.NewResponseController(w).Flush() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), wire.DefaultStall)
	defer cancel()
	c.socket.AwaitArrival(ctx)
}

// admit is for the requests of neighbours.
func (d *door) admit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		isNew, neighbours := d.contacts.countAsNeighbour(r)
		if neighbours > mostKept {
			w.Header().Set("Connection", "close")
			defer d.awaitArrival(w, r)
		}
		if isNew && d.knock() {
			apapi.TellSwamped(w)
		}
		next.ServeHTTP(w, r)
	})
}

func (d *door) knock() (swamped bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.knocks.Knock(d.now(), 1)
	return d.knocks.Swamped(d.now())
}
