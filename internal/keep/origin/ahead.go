package origin

import (
	"context"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// A mirror stands still while its node's disk hangs, or Raft's messages don't reach it, and the node goes on serving
// chunks. So each node also takes from the others the revocations that are ahead of its mirror. That needs neither
// a disk nor a majority, and no client waits for it. They come signed, so it can pass them on to its access points.

const (
	pathRevocations = "/peer/v1/revocations"
	// askPeerEvery is about how long a node whose mirror stands still serves a revoked caller.
	askPeerEvery = 500 * time.Millisecond
	// askPeerWait ends a call on a connection that has died, and lets a long run of changes pass.
	askPeerWait = 5 * time.Second
)

// revocationsAhead has the latest changes that another node has told of. They follow on from the mirror's list, and
// count only until the mirror has come as far.
type revocationsAhead struct {
	mirrored func() trust.ListVersion

	mu      sync.RWMutex
	changes trust.RevocationList
	// signed is false if they came with no signature that this node accepts, as from a peer that has yet to be upgraded.
	signed bool
}

// take keeps the changes after a version of the mirror, unless it has better ones.
func (a *revocationsAhead) take(changes trust.RevocationList, signed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	newer := a.changes.Version.Less(changes.Version)
	signsThem := signed && a.changes.Version == changes.Version
	if newer || signsThem {
		a.changes, a.signed = changes, signed
	}
}

func (a *revocationsAhead) revoked(id trust.Identity) bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	serial, listed := a.changes.Only[id.Subject()]
	return listed && serial != id.Serial && a.mirrored().Less(a.changes.Version)
}

// after gives the changes to an access point that has all of the mirror's list, or nil if it lacks none of them.
func (a *revocationsAhead) after(has trust.ListVersion) *trust.RevocationList {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if !a.signed || !has.Less(a.changes.Version) {
		return nil
	}
	return new(a.changes)
}

// RevocationsAfter implements Services.
func (s *service) RevocationsAfter(has trust.ListVersion) *trust.RevocationList {
	mirrored := s.catalogue.RevocationsAfter(s.config.Authority, has)
	if mirrored != nil {
		return mirrored
	}
	return s.ahead.after(has)
}

// followPeers takes the revocations of every node that answers, until ctx ends.
func (s *service) followPeers(ctx context.Context) { keepAsking(ctx, s.group, s.askPeer) }

// keepAsking calls ask for each other node again and again, until ctx ends. No node waits for another.
func keepAsking(ctx context.Context, group peer.Group, ask func(context.Context, peer.Peer)) {
	var all sync.WaitGroup
	for _, node := range group.Others() {
		all.Go(func() {
			for running := true; running; running = pause.For(ctx, askPeerEvery) {
				asking, cancel := context.WithTimeout(ctx, askPeerWait)
				ask(asking, node)
				cancel()
			}
		})
	}
	all.Wait()
}

func (s *service) askPeer(ctx context.Context, node peer.Peer) {
	changes, err := peer.Call[trust.RevocationList](ctx, s.group, node, pathRevocations, s.catalogue.Reached())
	if err == nil && len(changes.Only) > 0 {
		s.ahead.take(changes, s.config.Authority.Bundle.CheckSeal(&changes) == nil)
	}
}

// serveRevocations gives an empty list to a node that lacks nothing, or whose revisions are of another era.
func (s *service) serveRevocations(_ *http.Request, has trust.ListVersion) (trust.RevocationList, error) {
	if has.Era != s.catalogue.Era() {
		return trust.RevocationList{}, nil
	}
	changes := s.catalogue.RevocationsAfter(s.config.Authority, has)
	if changes == nil {
		return trust.RevocationList{}, nil
	}
	return *changes, nil
}
