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
	err := s.lostAt(ctx, hash, len(s.group.All))
	if err == nil {
		s.verdicts.Store(hash, true)
	}
	return err
}

// StaysLost reports whether an object was confirmed to be lost, and has not been mended since. A mend reaches a majority,
// so that needs no word from a node that is away.
func (s *Shelf) StaysLost(ctx context.Context, hash title.Hash) bool {
	_, wasLost := s.verdicts.Load(hash)
	ctx, cancel := context.WithTimeout(ctx, lossesWait)
	defer cancel()
	return wasLost && s.lostAt(ctx, hash, s.group.Majority()) == nil
}

// JudgeLosses takes all that this node lacks, and confirms those losses while every node can be asked.
func (s *Shelf) JudgeLosses(ctx context.Context, lacking map[title.Hash]bool) {
	for hash := range s.verdicts.Range {
		sizes, err := s.Store.Sizes(ctx, []title.Hash{hash.(title.Hash)})
		if err == nil && sizes[0] != blob.Absent {
			s.verdicts.Delete(hash)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, lossesWait)
	defer cancel()
	for hash := range lacking {
		_, isJudged := s.verdicts.Load(hash)
		if !isJudged && ctx.Err() == nil {
			_ = s.ConfirmLost(ctx, hash) // The next call asks again.
		}
	}
}

// lostAt returns nil once so many nodes surely have no good copy.
func (s *Shelf) lostAt(ctx context.Context, hash title.Hash, nodes int) error {
	answers := peer.Ask(s.group.All, func(node peer.Peer) (struct{}, error) {
		if node == s.group.Self {
			return s.lostHere(ctx, hash)
		}
		return peer.Call[struct{}](ctx, s.group, node, s.path+pathLost, hash)
	})
	var doubts []error
	for answered := 1; answered <= len(s.group.All); answered++ {
		err := (<-answers).Err
		if err != nil {
			doubts = append(doubts, err)
		}
		if answered-len(doubts) == nodes {
			return nil
		}
	}
	return wire.Errorf(http.StatusServiceUnavailable, "object %s can't be read for now: %v", hash, errors.Join(doubts...))
}

func (s *Shelf) lostHere(ctx context.Context, hash title.Hash) (struct{}, error) {
	_, err := blob.ReadAll(s.Store.Open(ctx, hash))
	if blob.Lost(err) && !blob.MayPass(err) {
		return struct{}{}, nil
	}
	return struct{}{}, wire.Errorf(http.StatusServiceUnavailable, "%s may have a copy: %v", s.group.Self.Name, err)
}
