package member

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	httptypes "go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// etcd sends a Raft message in a request of its own, or on a stream that the receiver has asked for.
// Either way, one of the two nodes gets a request, and checks both nodes' links before etcd sees it.

// pairWait ends the attempt at a pair that can't be made, and is twice what one that can may take: an election,
// and then two rounds of each node's, in which a read and a survey each wait a second for a silent node.
const pairWait = 20 * time.Second

// pairMisses surveys in a row that hear nobody show that there is nobody to pair with. One may have met a dropped connection.
const pairMisses = 4

var errUnlinked = wire.Errorf(http.StatusServiceUnavailable, "Raft's messages may not pass between these two nodes yet")

// passToEtcd hands a peer's request to etcd.
func (m *Member) passToEtcd(w http.ResponseWriter, r *http.Request) error {
	live := m.live.Load()
	if live == nil {
		return errStopped
	}
	sender, _ := trust.Peer(r.TLS)
	if strings.HasPrefix(r.URL.Path, rafthttp.RaftPrefix) && r.URL.Path != rafthttp.ProbingPrefix {
		err := m.checkLink(r.Context(), sender.Name)
		if err != nil {
			return err
		}
	}
	if strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix) {
		wire.GiveUpAfter(wire.ConnOf(r), linkSilence)
		w = stream{ResponseWriter: w, check: m.streamCheck(r, live, sender.Name)}
	}
	live.servePeer(w, r)
	return nil
}

// servePeer keeps an orderly stop, an election or a rejoin out of the log of bugs: etcd refuses a message that comes meanwhile, and then panics to hang up.
func (live *running) servePeer(w http.ResponseWriter, r *http.Request) {
	defer func() {
		cause := recover()
		_, misaddressed := cause.(*httptypes.HTTPError)
		if misaddressed || cause == any(raft.ErrStopped) || cause == any(raft.ErrProposalDropped) {
			cause = http.ErrAbortHandler
		}
		if cause != nil {
			panic(cause)
		}
	}()
	live.handler.ServeHTTP(w, r)
}

// serveVersion answers the one question of a peer's etcd for which this one reads its database.
func (m *Member) serveVersion(w http.ResponseWriter, r *http.Request) error {
	return m.checker.withDatabase(r.Context(), func(_ context.Context, live *running) error {
		live.handler.ServeHTTP(w, r)
		return nil
	})
}

// serveMembers gives only a current list. A newcomer takes its own ID from the first node that answers.
func (m *Member) serveMembers(w http.ResponseWriter, r *http.Request) error {
	live := m.live.Load()
	if live == nil || !m.self.report().Quorum || live.catchUp(r.Context()) != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "this node is not part of a majority")
	}
	live.servePeer(w, r)
	return nil
}

// checkLink fails unless Raft's messages may pass between this node and a peer.
func (m *Member) checkLink(ctx context.Context, name string) error {
	other, err := m.surveyor.swap(ctx, m.surveyor.named(name), m.self.report())
	if err != nil {
		return unavailable(err)
	}
	if !m.times.inStep(name) {
		return unavailable(errLostTime)
	}
	own := m.self.reportFor(other)
	if !admit.Linked(&own, &other) {
		return errUnlinked
	}
	return nil
}

// streamCheck gives the check before each write to a peer's stream, which may be older than a pair, or than that peer's lead.
func (m *Member) streamCheck(r *http.Request, live *running, name string) func() error {
	receiver, _ := types.IDFromString(path.Base(r.URL.Path)) // etcd refuses a stream with no ID.
	led := false
	return func() error {
		if m.self.links().ShutsOut(name) {
			return errUnlinked
		}
		leads := live.server.Server.Leader() == receiver
		if leads && !led {
			err := m.checkLink(r.Context(), name)
			if err != nil {
				return err
			}
		}
		led = leads
		return nil
	}
}

// stream carries Raft's messages to a peer until its check fails.
type stream struct {
	http.ResponseWriter
	check func() error
}

func (s stream) Write(message []byte) (int, error) {
	err := s.check()
	if err != nil {
		return 0, err
	}
	return s.ResponseWriter.Write(message)
}

// Flush implements http.Flusher, which etcd needs.
func (s stream) Flush() {
	_ = http.NewResponseController(s.ResponseWriter).Flush() // The next write fails too.
}

// steer asks the other nodes, and revises a running node's links. It fails if one of them shows that
// this node has forgotten something.
func (m *Member) steer(ctx context.Context, live *running) error {
	v, err := m.surveyor.look(ctx)
	if err != nil || ctx.Err() != nil {
		return nil // A log that is damaged, and not just unreadable for now, has ended ctx.
	}
	if v.RolledBack() {
		return fmt.Errorf("%w: another node shows that this one was rolled back", ErrDamaged)
	}
	if m.surveyor.hasForked(ctx, live, v) {
		return fmt.Errorf("%w: a working majority has committed other entries than this node has", ErrDamaged)
	}
	m.relink(ctx, live, v)
	if !v.Self.Quorum {
		m.self.setProblem(v.Explain().String())
	}
	return nil
}

// look surveys for a running node, which needs the logs only while it has no majority.
func (s *surveyor) look(ctx context.Context) (admit.View, error) {
	if s.self.report().Quorum {
		return s.survey(ctx, false), nil
	}
	return s.surveyLogs(ctx)
}

func (m *Member) relink(ctx context.Context, live *running, v admit.View) {
	before := v.Self.Links
	next := v.Revise()
	if next.Stage == admit.Sealed && before.Stage != admit.Sealed && live.commit(ctx) != nil {
		next.Stage = before.Stage
	}
	apartFrom := ""
	if other, apart := v.KeptApart(); apart {
		apartFrom = other.Name
	}
	m.self.setStatus(func(s *status) { s.links, s.apartFrom = next, apartFrom })
	switch next.Stage {
	case before.Stage:
	case admit.Sealed:
		m.Log.Info("paired while the third node is away, so that either of the two can restart", "partner", next.Partner)
	case admit.Single:
		m.Log.Info("no longer paired", "partner", before.Partner)
	}
}

// pairBeforeStop sees to it that a node which is told to stop, just after another has gone, can start again.
func (m *Member) pairBeforeStop(ctx context.Context, live *running) {
	// Only a node that has caught up in this run has loaded its ledger.
	if live.ledger.checksum().Revision == 0 || len(m.Group.All) != 3 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, diskWait+pairWait)
	defer cancel()
	tried := map[string]bool{}
	for misses := 0; ; {
		v := m.surveyor.surveyTried(ctx, tried)
		misses++
		if len(v.Heard) > 0 {
			misses = 0
		}
		_, possible := v.Companion()
		if !possible && misses == 0 || misses == pairMisses || v.Vouched() || v.RolledBack() {
			return
		}
		if possible {
			v.Gone = true
			v.Self.Quorum = live.catchUp(ctx) == nil
			m.relink(ctx, live, v)
		}
		if !pause.For(ctx, retryPause) {
			m.Log.Warn("stopping without a partner, so this node may have to wait for the absent one when it starts", "absent", v.Absent)
			return
		}
	}
}
