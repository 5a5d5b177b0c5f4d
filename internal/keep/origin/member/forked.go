package member

import (
	"context"
	"errors"
	"net/http"

	"go.etcd.io/raft/v3"

	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// Raft never replaces a committed entry. So once a stale majority has gone on without some, the node that has those
// would wait for good to catch up. It would also acknowledge entries that the leader never sent, at which Raft
// miscounts, or ends the leader's process. So a leader has no link to a node whose last committed entry it lacks.

const (
	pathTerm = "/peer/v1/committed-term"
	// termWait is how long a peer gets to catch up, and then to answer.
	termWait = 2 * answerWait
)

func committedAtStart(log *raft.MemoryStorage) uint64 {
	log.Lock() // InitialState does not take it.
	defer log.Unlock()
	state, _, _ := log.InitialState() // It never fails.
	return state.GetCommit()
}

// lastCommitted may have the term of an entry that is just being replaced, unless isSettled says otherwise.
func (live *running) lastCommitted() admit.LogEnd {
	index := min(max(live.committedAtStart, live.server.Server.CommittedIndex()), live.lastIndex())
	term, err := live.log.Term(index)
	if err != nil {
		return admit.LogEnd{}
	}
	return admit.LogEnd{Term: term, Index: index}
}

func (live *running) isSettled(entry admit.LogEnd) bool {
	applied := admit.LogEnd{Index: live.server.Server.AppliedIndex(), Term: live.server.Server.Term()}
	return entry.Index != 0 && (entry.Index == live.committedAtStart || entry == applied)
}

// leadsWithout reports whether this node leads, and lacks an entry. One from before its log is replaced by a snapshot.
func (live *running) leadsWithout(entry admit.LogEnd) bool {
	if live.server.Server.Leader() != live.server.Server.MemberID() {
		return false
	}
	term, err := live.log.Term(entry.Index)
	return term != entry.Term && !errors.Is(err, raft.ErrCompacted)
}

// serveTerm gives the term of a committed entry, or 0 if its majority has committed none so late.
func (m *Member) serveTerm(r *http.Request, index uint64) (uint64, error) {
	live := m.live.Load()
	if live == nil {
		return 0, errStopped
	}
	err := live.catchUp(r.Context())
	if err != nil {
		return 0, unavailable(err)
	}
	if index > live.server.Server.AppliedIndex() {
		return 0, nil
	}
	term, err := live.log.Term(index)
	if err != nil { // The asker will be sent a snapshot.
		return 0, unavailable(err)
	}
	return term, nil
}

// hasForked reports whether a node with no majority has committed another entry than a working majority has.
func (s *surveyor) hasForked(ctx context.Context, live *running, v admit.View) bool {
	var atWork []peer.Peer
	for _, node := range v.Heard {
		if node.Quorum && node.Founding.Same(v.Self.Founding) {
			atWork = append(atWork, s.named(node.Name))
		}
	}
	own := v.Self.Committed
	if v.Self.Quorum || len(atWork) < s.group.Majority() || !live.isSettled(own) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, termWait)
	defer cancel()
	answers := peer.Ask(atWork, func(node peer.Peer) (uint64, error) {
		return peer.Call[uint64](ctx, s.group, node, pathTerm, own.Index)
	})
	differing := 0
	for range atWork {
		answer := <-answers
		if answer.Err != nil {
			continue
		}
		if answer.Value == own.Term {
			return false
		}
		differing++
	}
	return differing >= s.group.Majority()
}
