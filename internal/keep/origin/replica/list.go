package replica

import (
	"context"
	"net/http"
	"slices"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

// listing is what one node has.
type listing struct {
	Hashes []title.Hash
	// Partial says that it also has packs which it could not read.
	Partial bool
}

// ListAll gives every object that any node has. Every node must answer, and a majority must have read all their
// packs: one of those then has whatever was acknowledged.
func (s *Shelf) ListAll(ctx context.Context) (map[title.Hash]bool, error) {
	answers := peer.Ask(s.group.All, func(node peer.Peer) (listing, error) {
		if node == s.group.Self {
			return s.listHere(ctx)
		}
		return peer.Call[listing](ctx, s.group, node, s.path+pathList, struct{}{})
	})
	all := map[title.Hash]bool{}
	var partial []string
	for range s.group.All {
		answer := <-answers
		if answer.Err != nil {
			return nil, answer.Err
		}
		if answer.Value.Partial {
			partial = append(partial, answer.From.Name)
		}
		for _, hash := range answer.Value.Hashes {
			all[hash] = true
		}
	}
	if len(s.group.All)-len(partial) < s.group.Majority() {
		slices.Sort(partial)
		return nil, wire.Errorf(http.StatusServiceUnavailable, "%v could not read some packs, which their logs name. "+
			"Make those files readable, or to give up what is in them, move them away. Then restart the nodes", partial)
	}
	return all, nil
}

func (s *Shelf) listHere(ctx context.Context) (here listing, err error) {
	disk, local := s.Store.(*blob.Disk)
	here.Partial = local && disk.SkippedPacks()
	for hash, err := range s.Store.List(ctx) {
		if err != nil {
			return listing{}, err
		}
		here.Hashes = append(here.Hashes, hash)
	}
	return here, nil
}
