package tablet

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
)

// rationWait ends a question before the next is due.
const rationWait = 30 * time.Second

// rationer keeps the trip told of the ration by which the fleet keeps its monthly allowance.
type rationer struct {
	tablet *Tablet
	luck   float64
}

func newRationer(t *Tablet) rationer { return rationer{t, rand.Float64()} }

// follow needs the tablet's lock.
func (r rationer) follow() {
	t := r.tablet
	if t.hasCellular() && t.trip.AsksRation(t.now()) {
		t.spawn(r.ask)
	}
}

// ask leaves the last ration in force if it fails.
func (r rationer) ask() {
	t := r.tablet
	ctx, cancel := context.WithTimeout(t.life, rationWait)
	defer cancel()
	var outlook fleetapi.Outlook
	err := t.origin.Call(ctx, wire.CBOR, http.MethodGet, fleetapi.PathOutlook, nil, &outlook)
	if err != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.trip.SetRation(outlook.Ration, r.luck)
}
