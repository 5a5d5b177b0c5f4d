package origin

import (
	"context"
	"fmt"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// refuseOldPeers fails if another node is of a release that gives out closed titles, and can't read what this one stores.
func (n *Node) refuseOldPeers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askPeerWait)
	defer cancel()
	others := n.group.Others()
	answers := peer.Ask(others, func(node peer.Peer) (isOld bool, err error) {
		err = n.clock.askPeer(ctx, node)
		if wire.Status(err) == 0 { // It has this release's routes, or is away. Its state would cost it a look at its disk.
			return false, err
		}
		state, err := peer.Call[originapi.Node](ctx, n.group, node, pathState, nil)
		return err == nil && state.Protocol == 0, err
	})
	for range others {
		answer := <-answers
		if answer.Value {
			return fmt.Errorf("%s %s", answer.From.Name, version.TooOld)
		}
	}
	return nil
}
