package origin

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/model/withheld"
)

// A node whose etcd is stopped hears of no revocation, so its own list can refuse a caller but not admit one.
// That takes a node that has a majority. Failing that it takes every node, since the one that acknowledged
// a revocation has it. Each answer brings that node's list too.

const pathStanding = "/peer/v1/standing"

// A standingQuestion asks after a credential, and for the parts of the list that the asker lacks.
type standingQuestion struct {
	trust.Identity
	Has withheld.Version
}

// standing is one node's word on a credential.
type standing struct {
	Revoked bool
	// Current is set if the node has every acknowledged revocation. Otherwise it has those that it acknowledged itself.
	Current bool
	Parts   originapi.Parts
}

func (n *Node) standingOf(ctx context.Context, asked standingQuestion) (standing, error) {
	if !n.hasOwnRevocations.Load() {
		return standing{}, n.notReady()
	}
	current := n.gates.askEtcd(ctx, n.catchUp) == nil
	lacked, err := n.list.forPeer(nil, asked.Has)
	return standing{Revoked: n.guard.Revocations.Revoked(asked.Identity), Current: current, Parts: lacked}, err
}

func (n *Node) serveStanding(r *http.Request, asked standingQuestion) (standing, error) {
	return n.standingOf(r.Context(), asked)
}

// inGoodStanding reports whether a credential is sure not to have been revoked.
func (n *Node) inGoodStanding(ctx context.Context, id trust.Identity) bool {
	ctx, cancel := context.WithTimeout(ctx, inquiryWait)
	defer cancel()
	answers := peer.Ask(n.group.All, func(node peer.Peer) (standing, error) {
		asked := standingQuestion{Identity: id, Has: n.list.has()}
		if node == n.group.Self {
			return n.standingOf(ctx, asked)
		}
		return peer.Call[standing](ctx, n.group, node, pathStanding, asked)
	})
	unanimous := true
	for range n.group.All {
		answer := <-answers
		if answer.Err == nil {
			n.list.takeFromPeer(answer.Value.Parts)
		}
		good := answer.Err == nil && !answer.Value.Revoked
		if answer.Err == nil && answer.Value.Current {
			return good
		}
		unanimous = unanimous && good
	}
	return unanimous
}

// confirmedViewers is the guard's Viewers for a node whose etcd is stopped.
func (n *Node) confirmedViewers(next wire.Handler) http.Handler {
	return n.guard.Viewers(wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		caller, _ := trust.Peer(r.TLS)
		if !n.guard.OpenCatalogue.Load() && !n.inGoodStanding(r.Context(), caller) {
			return wire.Errorf(http.StatusServiceUnavailable, "can't check the credential: %s", n.problem())
		}
		return next(w, r)
	}))
}
