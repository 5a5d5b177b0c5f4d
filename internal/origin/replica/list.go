package replica

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/origin/peer"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

// ListAll gives every object that any node has. It fails unless every node has looked.
func (s *Shelf) ListAll(ctx context.Context) (map[title.Hash]bool, error) {
	answers := peer.Ask(s.group.All, func(node peer.Peer) ([]title.Hash, error) {
		if node == s.group.Self {
			return s.listHere(ctx)
		}
		return peer.Call[[]title.Hash](ctx, s.group, node, s.path+pathList, struct{}{})
	})
	all := map[title.Hash]bool{}
	for range s.group.All {
		answer := <-answers
		if answer.Err != nil {
			return nil, answer.Err
		}
		for _, hash := range answer.Value {
			all[hash] = true
		}
	}
	return all, nil
}

func (s *Shelf) listHere(ctx context.Context) (hashes []title.Hash, err error) {
	if disk, local := s.Store.(*blob.Disk); local && disk.SkippedPacks() {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "%s has packs that it could not read", s.group.Self.Name)
	}
	for hash, err := range s.Store.List(ctx) {
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, hash)
	}
	return hashes, nil
}
