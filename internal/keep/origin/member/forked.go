package member

import (
	"context"
	"net/http"

	"go.etcd.io/raft/v3"

	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// Raft never replaces a committed entry. So once a stale majority has gone on without some, the node that has those
// would wait for good to catch up.

const pathTerm = "/peer/v1/committed-term"

func committedAtStart(log *raft.MemoryStorage) uint64 {
	log.Lock() // InitialState does not take it.
	defer log.Unlock()
	state, _, _ := log.InitialState() // It never fails.
	return state.GetCommit()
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

// hasForked reports whether a node that is catching up started with another committed entry than a working majority.
func (m *Member) hasForked(ctx context.Context, live *running, v admit.View) bool {
	if v.Self.Quorum || !v.Self.Links.Behind() {
		return false
	}
	index := live.committedAtStart
	own, err := live.log.Term(index)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	differing := 0
	for _, node := range v.Heard {
		if !node.Quorum || !node.Founding.Same(v.Self.Founding) {
			continue
		}
		theirs, err := peer.Call[uint64](ctx, m.Group, m.named(node.Name), pathTerm, index)
		if err == nil && theirs != own {
			differing++
		}
	}
	return differing >= m.Group.Majority()
}
