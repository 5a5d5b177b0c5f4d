package replica

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

// returnWait bounds a look for an object that is lost, since a node may be silent.
const returnWait = time.Second

// ReadOrConfirmLost is Read for a caller who goes on for good without an object that is lost.
func (s *Shelf) ReadOrConfirmLost(ctx context.Context, hash title.Hash) ([]byte, error) {
	if s.StaysLost(ctx, hash) {
		return s.readIfBack(ctx, hash)
	}
	data, err := s.Read(ctx, hash)
	if blob.Lost(err) {
		err = cmp.Or(s.ConfirmLost(ctx, hash), err)
	}
	return data, err
}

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

// readIfBack is Read for an object that stays lost. One node's disk may have brought it back, but none is waited for long.
func (s *Shelf) readIfBack(ctx context.Context, hash title.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, returnWait)
	defer cancel()
	data, err := s.Read(ctx, hash)
	if err != nil {
		return nil, blob.ErrNotFound
	}
	return data, nil
}

// VerdictsOn picks the objects that were confirmed to be lost.
func (s *Shelf) VerdictsOn(objects map[title.Hash]bool) map[title.Hash]bool {
	judged := map[title.Hash]bool{}
	for hash := range objects {
		if _, isJudged := s.verdicts.Load(hash); isJudged {
			judged[hash] = true
		}
	}
	return judged
}

// RecallVerdicts takes what VerdictsOn gave before a restart.
func (s *Shelf) RecallVerdicts(judged map[title.Hash]bool) {
	for hash := range judged {
		s.verdicts.Store(hash, true)
	}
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
