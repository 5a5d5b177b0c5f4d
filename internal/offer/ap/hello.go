package ap

import (
	"context"
	"errors"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/agent"
)

func (d *Daemon) hello(r *http.Request, h apapi.Hello) (apapi.Welcome, error) {
	if len(h.Looks) > apapi.MaxLooks {
		return apapi.Welcome{}, wire.Errorf(http.StatusBadRequest, "a hello may look at %d tracks, not %d", apapi.MaxLooks, len(h.Looks))
	}
	if err := d.meet(r.Context(), h.Record, h.Proof); err != nil {
		return apapi.Welcome{}, err
	}
	w := apapi.Welcome{Offers: make([]bidding.Offer, len(h.Looks)), Revocations: d.revoked.NoticeVersion()}
	h.Tablet = d.contacts.tablet(r, h.Tablet)
	d.contacts.greet(r)
	w.PulseMs = uint16(d.contacts.pulse().Milliseconds())
	d.withAgent(func(a *agent.Agent) {
		a.Viewed(h.Views...)
		a.Reported(h.Report)
	})
	if len(h.Looks) > 0 {
		d.outOfTouch() // The test then has a start on the first request to relay.
	}
	tracks := make([]chunk.TrackID, len(h.Looks))
	for i, look := range h.Looks {
		tracks[i] = look.Track
	}
	uncleared := d.clearLooks(r, h.Pass, tracks)
	d.update(func() {
		d.service.inRange.Hear(d.now(), h.Tablet)
		var current bool
		w.AP, w.WantsManifest = d.holder.AP, d.wantsManifest(h.Looks) || errors.Join(uncleared...) != nil
		w.Standing, current = d.standing(h.Record)
		for i, look := range h.Looks {
			d.following.noteLook(d.now(), look)
			var placed chunk.Set
			if current {
				placed = d.doubts.without(look.Track, d.holder.Offer(look.Track))
			}
			w.Offers[i] = d.scheduler.Look(d.now(), h.Tablet, look, placed)
			// While the origin can't say, the offer is made: a tablet sends its pass with the manifest, and doesn't look again.
			if errors.Is(uncleared[i], errNotInCatalogue) {
				w.Offers[i].Placed, w.Offers[i].Spare = nil, nil
			}
		}
	})
	if len(h.Looks) == 1 && !w.WantsManifest { // Of a ladder, most rungs are never relayed.
		d.prefetch(h.Looks[0].Track)
	}
	return w, nil
}

// meet switches to a tablet's placement if it is newer and this access point has its share. The
// switch is a write to the disk, for which it waits only briefly.
func (d *Daemon) meet(ctx context.Context, theirs *placement.Record, proof placement.Proof) error {
	behind := func() (bool, <-chan struct{}) {
		d.mu.Lock()
		defer d.mu.Unlock()
		return theirs != nil && d.holder.Record().Number.Less(theirs.Number), d.saved
	}
	if is, _ := behind(); !is {
		return nil
	}
	if err := fleetapi.VerifyRecord(d.cfg.Credential.Bundle, theirs); err != nil {
		return wire.Errorf(http.StatusBadRequest, "the tablet's placement record: %v", err)
	}
	d.mu.Lock()
	able := d.holder.Contact(theirs, proof)
	d.mu.Unlock()
	if !able {
		return nil
	}
	d.keeperDue.raise()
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

// standing compares this access point's placement with a tablet's, and reports whether the tablet
// may have placed copies.
func (d *Daemon) standing(theirs *placement.Record) (s apapi.Standing, current bool) {
	var number placement.Number
	if theirs != nil {
		number = theirs.Number
	}
	ours := d.holder.Record()
	if s.Number = ours.Number; number.Less(ours.Number) {
		s.Record = new(ours)
	}
	return s, !ours.Number.Less(number)
}
