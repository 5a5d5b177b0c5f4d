package tablet

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
)

// rationWait ends a question before the next is due.
const rationWait = 30 * time.Second

// rationer keeps the trip told of the ration by which the fleet keeps its monthly allowance.
type rationer struct {
	engine *engine
}

func newRationer(eng *engine) rationer { return rationer{eng} }

// follow needs the engine's lock.
func (r rationer) follow() {
	eng := r.engine
	if eng.links.HasCellular() && eng.trip.AsksRation(eng.now()) {
		eng.spawn(r.ask)
	}
}

// ask leaves the last ration in force if it fails.
func (r rationer) ask() {
	eng := r.engine
	ctx, cancel := context.WithTimeout(eng.life, rationWait)
	defer cancel()
	var outlook fleetapi.Outlook
	err := eng.links.Origin.Call(ctx, wire.CBOR, http.MethodGet, fleetapi.PathOutlook, nil, &outlook)
	if err != nil {
		return
	}
	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.trip.SetRation(outlook.Ration, eng.luck)
}

// followPace takes the horizon that came with the origin's answer for a chunk.
func (eng *engine) followPace(horizon float64) {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.trip.SetPace(eng.now(), horizon, eng.luck)
}
