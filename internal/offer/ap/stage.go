package ap

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/model/bidding"
)

// stagingWait is how long a staging may take, there and back.
const stagingWait = 2 * time.Second

// stage takes a tablet's staging, and forwards it unless it is for this access point. If the one
// ahead can't be reached, the answer is that it accepted nothing.
func (d *Daemon) stage(r *http.Request, s apapi.Stage) (bidding.Staged, error) {
	staged := bidding.Staged{AP: s.Staging.AP}
	s.Tablet = d.contacts.tablet(r, s.Tablet)
	if d.checkCleared(r, s.Staging.Track) != nil {
		return staged, nil //nolint:nilerr // Nothing is accepted.
	}
	if s.Staging.AP == d.index() {
		s.Via = nil
		return d.stageHere(r, s)
	}
	ctx, cancel := context.WithTimeout(r.Context(), stagingWait)
	defer cancel()
	if d.stagings.Enter(ctx) != nil {
		return staged, nil
	}
	defer d.stagings.Leave()
	if address, ok := d.peerAddress(ctx, s.Staging.AP); ok && d.backhaul.rate() > 0 {
		s.Via = new(d.index())
		answer, err := d.peers.Stage(ctx, address, s)
		if err == nil {
			staged.Accepted = answer.Accepted
		} else if r.Context().Err() == nil {
			d.peerFailed(s.Staging.AP, err)
		}
	}
	return staged, nil
}

func (d *Daemon) stageHere(r *http.Request, s apapi.Stage) (bidding.Staged, error) {
	staged := bidding.Staged{AP: s.Staging.AP}
	ctx, cancel := context.WithTimeout(r.Context(), stagingWait/2)
	defer cancel()
	if s.Via != nil {
		d.borrowManifest(ctx, *s.Via, s.Staging.Track)
	}
	if track, err := d.track(ctx, s.Staging.Track); err == nil && s.Staging.AP == d.index() {
		shape := track.Shape()
		d.update(func() {
			staged = d.scheduler.Stage(d.now(), s.Tablet, d.sources.Stageable(d.now(), s.Staging), shape, d.holder.Offer(shape.ID))
		})
	}
	return staged, nil
}
