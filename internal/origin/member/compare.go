package member

import (
	"context"
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/origin/peer"
)

const (
	pathDigest = "/peer/v1/digest"
	// compareEvery is the time between two comparisons of the database with the peers'.
	compareEvery = time.Minute
)

// digest sums up etcd's keys at a revision. Two can be compared only if they were compacted alike.
type digest struct {
	Hash      uint32
	Compacted int64
}

func (m *Member) digest(ctx context.Context, revision int64) (digest, error) {
	live := m.live.Load()
	if live == nil {
		return digest{}, errStopped
	}
	hash, _, err := live.server.Server.KV().HashStorage().HashByRev(revision)
	if err != nil {
		return digest{}, unavailable(err)
	}
	return digest{Hash: hash.Hash, Compacted: hash.CompactRevision}, ctx.Err()
}

// compare returns ErrDamaged if a majority of nodes agree on a database that differs from this
// one. etcd's database has no checksums, and would serve a flipped bit for ever.
func (m *Member) compare(ctx context.Context, live *running) error {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	revision := live.server.Server.KV().Rev()
	own, err := m.digest(ctx, revision)
	if err != nil {
		m.Log.Debug("can't compare databases", "error", err)
		return nil
	}
	others, votes := m.Group.Others(), map[digest]int{}
	answers := peer.Ask(others, func(node peer.Peer) (digest, error) {
		return peer.Call[digest](ctx, m.Group, node, pathDigest, revision)
	})
	for range others {
		switch theirs := <-answers; {
		case theirs.Err != nil || theirs.Value.Compacted != own.Compacted:
		case theirs.Value == own:
			return nil
		default:
			if votes[theirs.Value]++; votes[theirs.Value] >= m.Group.Majority() {
				return fmt.Errorf("%w: it differs from a majority's at revision %d", ErrDamaged, revision)
			}
		}
	}
	return nil
}
