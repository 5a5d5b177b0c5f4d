package ap

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/viewing"
	"velmora.example/roadside.git/internal/wire"
)

// claimWait is under the time for which a tablet waits. It sends the claim again later.
const claimWait = 2 * time.Second

// passClaim passes a tablet's viewing time to the origin.
func (d *Daemon) passClaim(r *http.Request, claim viewing.Claim) (receipt viewing.Receipt, err error) {
	err = claim.Check()
	if err != nil {
		return receipt, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	c, open := d.contacts.of(r)
	if !open || !c.guides.Allow() { // Questions to the origin share one allowance.
		return receipt, wire.Errorf(http.StatusTooManyRequests, "a tablet may send about one claim a second")
	}
	if !d.backhaul.up() {
		return receipt, passedOn(errNoBackhaul)
	}
	ctx, cancel := context.WithTimeout(r.Context(), claimWait)
	defer cancel()
	receipt, err = d.origin.ClaimViewing(ctx, &claim)
	if err != nil {
		return receipt, passedOn(err)
	}
	return receipt, nil
}
