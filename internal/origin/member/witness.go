package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"velmora.example/roadside.git/internal/origin/peer"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/trust"
	"velmora.example/roadside.git/internal/wire"
)

const (
	pathReport = "/peer/v1/report"
	pathRejoin = "/peer/v1/rejoin"

	beatEvery = 500 * time.Millisecond
	// answerWait is how long a peer gets to report, and etcd to reach a majority.
	answerWait = time.Second
	// logWait is the same for a report to a starting node. The peer may wait for a majority in vain,
	// and then read its whole log, which takes about 0.2 s at its usual length.
	logWait = 3 * answerWait
)

var errStopped = wire.Errorf(http.StatusServiceUnavailable, "etcd is not running here")

// Routes adds what other nodes call. Only they may get through protect.
func (m *Member) Routes(mux *http.ServeMux, protect func(http.Handler) http.Handler) {
	mux.Handle("POST "+pathReport, protect(wire.Endpoint(wire.CBOR, peer.MaxMessageBytes, m.answer)))
	mux.Handle("POST "+pathRejoin, protect(wire.Endpoint(wire.CBOR, peer.MaxMessageBytes, m.readmit)))
	mux.Handle("POST "+pathDigest, protect(wire.Endpoint(wire.CBOR, peer.MaxMessageBytes, func(r *http.Request, revision int64) (digest, error) {
		return m.digest(r.Context(), revision)
	})))
	etcd := protect(wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		live := m.live.Load()
		if live == nil {
			return errStopped
		}
		if strings.HasPrefix(r.URL.Path, rafthttp.RaftPrefix) && r.URL.Path != rafthttp.ProbingPrefix {
			sender, _ := trust.Peer(r.TLS)
			err := m.compareClocks(r.Context(), sender.Name)
			if err != nil {
				return err
			}
		}
		live.handler.ServeHTTP(w, r)
		return nil
	}))
	for _, path := range []string{"/raft", "/raft/", "/members", "/members/", "/leases", "/leases/", "/downgrade/", "/version"} {
		mux.Handle(path, etcd)
	}
	mux.Handle(pathSnapshot, m.vetSnapshots(etcd))
	mux.Handle("POST "+pathAudit, protect(wire.Query(wire.CBOR, m.vouch)))
}

// answer gives this node's report. To a node that is starting, it also shows what this one holds now.
func (m *Member) answer(request *http.Request, from report) (report, error) {
	m.witness(from)
	own := m.report()
	if !from.starting() || own.Phase != voter {
		return own, nil
	}
	live := m.live.Load()
	var err error
	if live == nil {
		own.Quorum = false
		own.Log, err = m.folder.checkLog(m.saved().Applied)
		if err != nil {
			return report{}, unavailable(err)
		}
		return own, nil
	}
	own.Acknowledged = live.acknowledgedBy(m.named(from.Name))
	own.Quorum = own.Quorum && live.catchUp(request.Context()) == nil
	if !own.Quorum {
		own.Log, err = m.auditLog(live)
	}
	return own, err
}

// saved gives the state, whose Seen the caller must not use.
func (m *Member) saved() state {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state
}

func (m *Member) report() report {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := report{
		Name: m.state.Name, Nodes: m.state.Nodes, Phase: m.state.Phase, Mark: m.state.Mark, Seen: maps.Clone(m.state.Seen),
		Suspect: m.status.suspect, Running: m.status.running, Quorum: m.status.quorum,
		Full: m.status.full != nil,
	}
	m.times.describe(&r)
	if m.status.damaged {
		r.Phase = rejoining
	}
	return r
}

func (m *Member) witness(r report) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if slices.Equal(r.Nodes, m.state.Nodes) {
		m.state.Seen[r.Name] = max(m.state.Seen[r.Name], r.Mark)
	}
}

// save changes the state on disk, and only then in reports.
func (m *Member) save(change func(*state)) error {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.mu.Lock()
	next := m.state
	next.Seen = maps.Clone(next.Seen)
	m.mu.Unlock()
	change(&next)
	if err := m.folder.save(next); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	next.Seen = m.state.Seen
	m.state = next
	return nil
}

// survey swaps reports with every other node.
func (m *Member) survey(ctx context.Context) view {
	v := view{self: m.report(), heard: map[string]report{}}
	others := m.Group.Others()
	answers := peer.Ask(others, func(node peer.Peer) (report, error) { return m.swap(ctx, node, v.self) })
	for range others {
		if answer := <-answers; answer.Err == nil {
			v.heard[answer.From.Name] = answer.Value
		} else {
			v.absent = append(v.absent, answer.From.Name)
			m.Log.Debug("no report", "error", answer.Err)
		}
	}
	slices.Sort(v.absent)
	return v
}

func (m *Member) swap(ctx context.Context, node peer.Peer, own report) (report, error) {
	patience := answerWait
	if own.starting() {
		patience = logWait
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	asked := m.times.read().Uptime
	r, err := peer.Call[report](ctx, m.Group, node, pathReport, own)
	if err == nil && (r.Name != node.Name || !slices.Equal(r.Nodes, own.Nodes)) {
		err = fmt.Errorf("%s calls itself %s of %v, not %s of %v", node.URL, r.Name, r.Nodes, node.Name, own.Nodes)
		m.Log.Warn("the nodes' settings disagree", "error", err)
	}
	if err == nil {
		m.witness(r)
		m.times.hear(r, asked)
	}
	return r, err
}

// beat raises the mark if this node is part of a majority, and tells the witnesses. It fails if one
// of them has heard a higher mark: the machine was then put back to a snapshot, memory and all.
func (m *Member) beat(ctx context.Context, live *running) error {
	quorum := live.catchUp(ctx) == nil
	m.setStatus(func(s *status) { s.quorum = quorum })
	if quorum {
		m.setProblem("")
		m.recordProgress(live)
	}
	v := m.survey(ctx)
	if !quorum {
		m.explainNoQuorum(ctx, v)
	}
	if v.contradicted(v.self) {
		return fmt.Errorf("%w: this node was rolled back while it ran", ErrDamaged)
	}
	return nil
}

func (m *Member) recordProgress(live *running) {
	err := m.save(func(s *state) {
		s.Mark++
		s.Starts = 0
		s.Applied = live.server.Server.AppliedIndex()
		s.Checksum = live.ledger.checksum()
	})
	if err != nil {
		m.Log.Error("can't record this node's progress", "error", err)
	}
}

// recordLastWrites brings the checksum up to the moment at which the node stops.
func (m *Member) recordLastWrites(live *running) {
	total := live.ledger.checksum()
	if total.Revision == 0 {
		return
	}
	err := m.save(func(s *state) { s.Checksum = total })
	if err != nil {
		m.Log.Warn("can't record this node's last writes", "error", err)
	}
}

func (m *Member) explainNoQuorum(ctx context.Context, v view) {
	if ctx.Err() != nil {
		return
	}
	problem := "waiting for a majority of origin nodes to agree on a leader"
	if len(v.absent) > 0 {
		problem += fmt.Sprintf(": no answer from %v", v.absent)
	}
	m.setProblem(cmp.Or(v.beyondBudget(), problem))
}

func (m *Member) keepBeating(ctx context.Context, live *running) error {
	for pause.For(ctx, beatEvery) {
		err := m.checkFiles()
		if err == nil {
			err = m.beat(ctx, live)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkFiles notices a folder that was emptied or rolled back under the running node, whose writes
// then go to files that no restart would find. The next beat rewrites a state that is only damaged.
func (m *Member) checkFiles() error {
	want := m.saved().Mark
	onDisk, readErr := m.folder.read()
	rolledBack := readErr == nil && onDisk.Name != "" && onDisk.Mark < want
	_, err := os.Stat(datadir.ToWALDir(m.folder.etcd()))
	if rolledBack || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the files in %s were removed or replaced while the node ran: start it again", m.Dir)
	}
	return nil
}
