package ap

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/bidding"
)

// stagingWait is how long a staging may take, there and back.
const stagingWait = 2 * time.Second

// A stager takes tablets' and neighbours' stagings.
type stager struct {
	*core
	neighbours *neighbours
	contacts   *contacts
	embargo    *embargo
	manifests  *manifests
	tracks     *tracks
	// stagings bounds those that are being passed on.
	stagings *wire.Gate
}

// stage takes a tablet's staging, and forwards it unless it is for this access point. If the one
// ahead can't be reached, the answer is that it accepted nothing.
func (st *stager) stage(r *http.Request, s apapi.Stage) (bidding.Staged, error) {
	staged := bidding.Staged{AP: s.Staging.AP}
	s.Tablet = st.contacts.tablet(r, s.Tablet)
	if st.embargo.checkCleared(r, s.Staging.Track) != nil {
		return staged, nil //nolint:nilerr // Nothing is accepted.
	}
	if s.Staging.AP == st.index() {
		s.Via = nil
		return st.stageHere(r, s)
	}
	ctx, cancel := context.WithTimeout(r.Context(), stagingWait)
	defer cancel()
	if st.stagings.Enter(ctx) != nil {
		return staged, nil
	}
	defer st.stagings.Leave()
	if address, ok := st.neighbours.peerAddress(ctx, s.Staging.AP); ok && st.backhaul.rate() > 0 {
		s.Via = new(st.index())
		answer, err := st.neighbours.peers.Stage(ctx, address, s)
		if err == nil {
			staged.Accepted = answer.Accepted
		} else if r.Context().Err() == nil {
			st.neighbours.peerFailed(s.Staging.AP, err)
		}
	}
	return staged, nil
}

func (st *stager) stageHere(r *http.Request, s apapi.Stage) (bidding.Staged, error) {
	staged := bidding.Staged{AP: s.Staging.AP}
	ctx, cancel := context.WithTimeout(r.Context(), stagingWait/2)
	defer cancel()
	if s.Via != nil {
		st.manifests.borrowManifest(ctx, *s.Via, s.Staging.Track)
	}
	if track, err := st.tracks.track(ctx, s.Staging.Track); err == nil && s.Staging.AP == st.index() {
		shape := track.Shape()
		st.update(func() {
			staged = st.scheduler.Stage(st.now(), s.Tablet, st.sources.Stageable(st.now(), s.Staging), shape, st.holder.Offer(shape.ID))
		})
	}
	return staged, nil
}

func (st *stager) stageForNeighbour(r *http.Request, s apapi.Stage) (bidding.Staged, error) {
	if st.embargo.checkCleared(r, s.Staging.Track) != nil {
		return bidding.Staged{AP: s.Staging.AP}, nil //nolint:nilerr // Nothing is accepted.
	}
	return st.stageHere(r, s)
}
