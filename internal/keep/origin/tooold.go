package origin

import (
	"context"
	"fmt"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// refuseOldPeers fails if another node is of a release before the last. The last two give the same protocol number,
// so such a node is known by a route that it lacks.
func (n *Node) refuseOldPeers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askPeerWait)
	defer cancel()
	others := n.group.Others()
	answers := peer.Ask(others, func(node peer.Peer) (isOld bool, err error) {
		err = n.clock.askPeer(ctx, node)
		return wire.Status(err) == http.StatusNotFound, err
	})
	for range others {
		answer := <-answers
		if answer.Value {
			return fmt.Errorf("%s %s", answer.From.Name, version.TooOld)
		}
	}
	return nil
}
