package ap

import (
	"context"
	"errors"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/agent"
)

// A greeter answers hellos.
type greeter struct {
	*core
	upstream  *upstream
	contacts  *contacts
	embargo   *embargo
	manifests *manifests
	tracks    *tracks
	health    *diskHealth
	service   *service
	following *following
	list      *withhold.Holder
	settings  *settings
}

func (g *greeter) hello(r *http.Request, h apapi.Hello) (apapi.Welcome, error) {
	if len(h.Looks) > apapi.MaxLooks {
		return apapi.Welcome{}, wire.Errorf(http.StatusBadRequest, "a hello may look at %d tracks, not %d", apapi.MaxLooks, len(h.Looks))
	}
	if h.List.Cluster.Differs(g.list.Cluster()) { // The tablet keeps these for its own cluster.
		h.Record, h.Views, h.Report, h.CheckIn = nil, nil, nil, nil
	}
	if err := g.meet(r.Context(), h.Record, h.Proof); err != nil {
		return apapi.Welcome{}, err
	}
	w := apapi.Welcome{Offers: make([]bidding.Offer, len(h.Looks)), List: versionFor(g.list, h.List)}
	w.ListEpoch = w.List.Epoch
	terms, _ := g.upstream.passes.Terms()
	w.Leases, w.CutOff = terms.Leases, !g.upstream.connected()
	h.Tablet = g.contacts.tablet(r, h.Tablet)
	g.contacts.greet(r, h.Looks)
	w.PulseMs = uint16(g.contacts.pulse().Milliseconds())
	g.settings.greet(r, &h, &w)
	var custody experience.Custody
	g.upstream.withAgent(func(a *agent.Agent) {
		a.Viewed(h.Views...)
		custody = a.Reported(h.Report, h.Awaited)
	})
	if h.Report != nil || len(h.Awaited) > 0 {
		w.Reports = &custody
	}
	if len(h.Looks) > 0 {
		g.upstream.outOfTouch() // The test then has a start on the first request to relay.
	}
	tracks := make([]chunk.TrackID, len(h.Looks))
	for i, look := range h.Looks {
		tracks[i] = look.Track
	}
	pass, _ := originapi.Pass(h.Pass).ShownBy(r)
	uncleared := g.embargo.clearLooks(r, pass, tracks)
	g.update(func() {
		g.service.inRange.Hear(g.now(), h.Tablet)
		var current bool
		w.AP, w.WantsManifest = g.holder.AP, g.manifests.wantsManifest(h.Looks) || errors.Join(uncleared...) != nil
		w.Standing, current = g.standing(h.Record)
		for i, look := range h.Looks {
			g.following.noteLook(g.now(), look)
			var placed chunk.Set
			if current {
				placed = g.health.doubts.without(look.Track, g.holder.Offer(look.Track))
			}
			w.Offers[i] = g.scheduler.Look(g.now(), h.Tablet, look, placed)
			// While the origin can't say, the offer is made: a tablet sends its pass with the manifest, and doesn't look again.
			if errors.Is(uncleared[i], errNotInCatalogue) {
				w.Offers[i].Placed, w.Offers[i].Spare = nil, nil
			}
		}
	})
	likelyRelayed := len(h.Looks) == 1 && !g.contacts.crowded() // Most of a ladder's rungs, and of a crowd's tracks, never are.
	if likelyRelayed && !w.WantsManifest {
		g.tracks.prefetch(h.Looks[0].Track)
	}
	return w, nil
}

// meet switches to a tablet's placement if it is newer and this access point has its share. The
// switch is a write to the disk, for which it waits only briefly.
func (g *greeter) meet(ctx context.Context, theirs *placement.Record, proof placement.Proof) error {
	behind := func() (bool, <-chan struct{}) {
		g.mu.Lock()
		defer g.mu.Unlock()
		return theirs != nil && g.holder.Record().Number.Less(theirs.Number), g.saved
	}
	if is, _ := behind(); !is {
		return nil
	}
	if err := fleetapi.VerifyRecord(g.cfg.Credential.Bundle, theirs); err != nil {
		return wire.Errorf(http.StatusBadRequest, "the tablet's placement record: %v", err)
	}
	g.mu.Lock()
	able := g.holder.Contact(theirs, proof)
	g.mu.Unlock()
	if !able {
		return nil
	}
	g.saverDue.raise()
	timeout := time.After(verdictWait)
	for is, saved := behind(); is; is, saved = behind() {
		select {
		case <-saved:
		case <-timeout:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// alive takes the lock, so that a daemon which is stuck does not seem to be working.
func (g *greeter) alive(w http.ResponseWriter, _ *http.Request) error {
	g.index()
	w.WriteHeader(http.StatusNoContent)
	return nil
}
