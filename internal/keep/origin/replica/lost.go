package replica

import (
	"context"
	"errors"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

// ConfirmLost returns nil only if every node has looked, and surely has no good copy. A disk that hangs or can't be
// read may yet have one, though healing takes that for damage.
func (s *Shelf) ConfirmLost(ctx context.Context, hash title.Hash) error {
	answers := peer.Ask(s.group.All, func(node peer.Peer) (struct{}, error) {
		if node == s.group.Self {
			return s.lostHere(ctx, hash)
		}
		return peer.Call[struct{}](ctx, s.group, node, s.path+pathLost, hash)
	})
	var doubts []error
	for range s.group.All {
		doubts = append(doubts, (<-answers).Err)
	}
	if doubt := errors.Join(doubts...); doubt != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "object %s can't be read for now: %v", hash, doubt)
	}
	return nil
}

func (s *Shelf) lostHere(ctx context.Context, hash title.Hash) (struct{}, error) {
	_, err := blob.ReadAll(s.Store.Open(ctx, hash))
	if blob.Lost(err) && !blob.MayPass(err) {
		return struct{}{}, nil
	}
	return struct{}{}, wire.Errorf(http.StatusServiceUnavailable, "%s may have a copy: %v", s.group.Self.Name, err)
}
