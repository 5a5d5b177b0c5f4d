package origin

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/origin/peer"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/trust"
)

// A mirror stands still while its node's disk hangs, or Raft's messages don't reach it, and the node goes on serving
// chunks. So each node also takes from the others the revocations that are ahead of its mirror. That needs neither
// a disk nor a majority, and no client waits for it.

const (
	pathRevocations = "/peer/v1/revocations"
	// askPeerEvery is about how long a node whose mirror stands still serves a revoked caller.
	askPeerEvery = 500 * time.Millisecond
	// askPeerWait ends a call on a connection that has died, and lets a long run of changes pass.
	askPeerWait = 5 * time.Second
)

// revocationsAhead has what other nodes have told of the list. It counts only until the mirror has come as far.
type revocationsAhead struct {
	mirrored func() trust.ListVersion

	mu      sync.RWMutex
	version trust.ListVersion
	only    map[string]string
}

// known gives the version up to which the mirror and this together have every change.
func (a *revocationsAhead) known() trust.ListVersion {
	a.mu.RLock()
	defer a.mu.RUnlock()
	mirrored := a.mirrored()
	if mirrored.Less(a.version) {
		return a.version
	}
	return mirrored
}

// take adds the changes after a version that known gave.
func (a *revocationsAhead) take(changes *trust.RevocationList) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.version.Less(changes.Version) {
		return
	}
	if !a.mirrored().Less(a.version) {
		a.only = map[string]string{}
	}
	maps.Copy(a.only, changes.Only)
	a.version = changes.Version
}

func (a *revocationsAhead) revoked(id trust.Identity) bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	serial, listed := a.only[id.Subject()]
	return listed && serial != id.Serial && a.mirrored().Less(a.version)
}

// followPeers takes the revocations of every node that answers, until ctx ends.
func (s *service) followPeers(ctx context.Context, ahead *revocationsAhead) {
	var all sync.WaitGroup
	for _, node := range s.group.Others() {
		all.Go(func() {
			for pause.For(ctx, askPeerEvery) {
				s.askPeer(ctx, node, ahead)
			}
		})
	}
	all.Wait()
}

func (s *service) askPeer(ctx context.Context, node peer.Peer, ahead *revocationsAhead) {
	ctx, cancel := context.WithTimeout(ctx, askPeerWait)
	defer cancel()
	changes, err := peer.Call[trust.RevocationList](ctx, s.group, node, pathRevocations, ahead.known())
	if err == nil {
		ahead.take(&changes)
	}
}

// serveRevocations gives an empty list to a node that lacks nothing, or whose revisions are of another era.
func (s *service) serveRevocations(_ *http.Request, has trust.ListVersion) (trust.RevocationList, error) {
	if has.Era != s.catalogue.Era() {
		return trust.RevocationList{}, nil
	}
	changes := s.RevocationsAfter(has)
	if changes == nil {
		return trust.RevocationList{}, nil
	}
	return trust.RevocationList{Version: changes.Version, From: changes.From, Only: changes.Only}, nil
}
