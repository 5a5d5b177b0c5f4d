package member

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// Raft never replaces a committed entry. So once a stale majority has gone on without some, the node that has those
// would wait for good to catch up.

const pathTerm = "/peer/v1/committed-term"

// serveTerm gives the term of a committed entry.
func (m *Member) serveTerm(_ *http.Request, index uint64) (uint64, error) {
	live := m.live.Load()
	if live == nil || index > live.server.Server.AppliedIndex() {
		return 0, wire.Errorf(http.StatusServiceUnavailable, "this node has not applied entry %d", index)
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
	atStart, _, _ := live.log.InitialState() // It never fails. A later entry may be on its way to being replaced.
	index := atStart.GetCommit()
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
