package ap

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/viewing"
)

// handOverWait is under the time for which a tablet waits. It tries again later.
const handOverWait = 2 * time.Second

// handOver gives the origin something from a tablet, within that tablet's allowance.
func (e *forwarder) handOver(r *http.Request, give func(context.Context) error) error {
	c, open := e.contacts.of(r)
	if !open || !c.forwarder.allow(1) { // Questions to the origin share one allowance.
		return wire.Errorf(http.StatusTooManyRequests, "a tablet may send the origin about one request a second")
	}
	if !e.upstream.backhaul.up() {
		return passedOn(errNoBackhaul)
	}
	ctx, cancel := context.WithTimeout(r.Context(), handOverWait)
	defer cancel()
	if err := give(ctx); err != nil {
		return passedOn(err)
	}
	return nil
}

// passClaim passes a tablet's viewing time or cellular to the origin.
func (e *forwarder) passClaim(r *http.Request, claim viewing.Claim) (receipt viewing.Receipt, err error) {
	err = claim.Check()
	if err != nil {
		return receipt, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	caller, _ := trust.Peer(r.TLS) // An open catalogue has callers with no name.
	claim.Tablet = nameFor(&claim, caller)
	err = e.handOver(r, func(ctx context.Context) (err error) {
		receipt, err = e.upstream.origin.ClaimViewing(ctx, &claim)
		return err
	})
	return receipt, err
}

// nameFor gives the name by which the origin bounds a tablet's cellular. No other claim has one, so that it can't tell who watches what.
func nameFor(claim *viewing.Claim, caller trust.Identity) string {
	if caller.Role != trust.RoleTablet || len(claim.Statements) == 0 || len(claim.Titles()) > 0 {
		return ""
	}
	return caller.Name
}
