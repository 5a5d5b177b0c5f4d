package replica

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

// lossesWait is how long a peer has to say what it lacks.
const lossesWait = 1500 * time.Millisecond

// Losses is what a node's healer could get from no node.
type Losses struct {
	Objects []title.Hash
	// Roots are the manifests and blobs that are not whole there.
	Roots []title.Hash
}

// SetLosses gives the shelf what to tell its peers.
func (s *Shelf) SetLosses(losses Losses) { s.losses.Store(&losses) }

func (s *Shelf) serveLosses(*http.Request) (Losses, error) {
	return *cmp.Or(s.losses.Load(), &Losses{}), nil
}

// PeersLosses joins those of the other nodes that answer. In a bucket, each finds damage by itself.
func (s *Shelf) PeersLosses(ctx context.Context) (all Losses) {
	ctx, cancel := context.WithTimeout(ctx, lossesWait)
	defer cancel()
	answers := peer.Ask(s.peers, func(node peer.Peer) (Losses, error) {
		return peer.Call[Losses](ctx, s.group, node, s.path+pathLosses, struct{}{})
	})
	for range s.peers {
		told := (<-answers).Value
		all.Objects, all.Roots = append(all.Objects, told.Objects...), append(all.Roots, told.Roots...)
	}
	return all
}
