package member

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"velmora.example/roadside.git/internal/origin/peer"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/wire"
)

const (
	pathReport = "/peer/v1/report"
	pathRejoin = "/peer/v1/rejoin"

	beatEvery = 500 * time.Millisecond
	// answerWait is how long a peer gets to report, and etcd to reach a majority.
	answerWait = time.Second
)

var errStopped = wire.Errorf(http.StatusServiceUnavailable, "etcd is not running here")

// Routes adds what other nodes call. Only they may get through protect.
func (m *Member) Routes(mux *http.ServeMux, protect func(http.Handler) http.Handler) {
	mux.Handle("POST "+pathReport, protect(wire.Endpoint(wire.CBOR, peer.MaxMessageBytes, func(_ *http.Request, from report) (report, error) {
		m.witness(from)
		return m.report(), nil
	})))
	mux.Handle("POST "+pathRejoin, protect(wire.Endpoint(wire.CBOR, peer.MaxMessageBytes, m.readmit)))
	mux.Handle("POST "+pathDigest, protect(wire.Endpoint(wire.CBOR, peer.MaxMessageBytes, func(r *http.Request, revision int64) (digest, error) {
		return m.digest(r.Context(), revision)
	})))
	etcd := protect(wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		live := m.live.Load()
		if live == nil {
			return errStopped
		}
		live.handler.ServeHTTP(w, r)
		return nil
	}))
	for _, path := range []string{"/raft", "/raft/", "/members", "/members/", "/leases", "/leases/", "/downgrade/", "/version"} {
		mux.Handle(path, etcd)
	}
}

func (m *Member) report() report {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := report{
		Name: m.state.Name, Nodes: m.state.Nodes, Phase: m.state.Phase, Mark: m.state.Mark, Seen: maps.Clone(m.state.Seen),
		Suspect: m.status.suspect, Running: m.status.running, Quorum: m.status.quorum,
	}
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
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	r, err := peer.Call[report](ctx, m.Group, node, pathReport, own)
	if err == nil && (r.Name != node.Name || !slices.Equal(r.Nodes, own.Nodes)) {
		err = fmt.Errorf("%s calls itself %s of %v, not %s of %v", node.URL, r.Name, r.Nodes, node.Name, own.Nodes)
		m.Log.Warn("the nodes' settings disagree", "error", err)
	}
	if err == nil {
		m.witness(r)
	}
	return r, err
}

// beat raises the mark if this node is part of a majority, tells the witnesses, and reports whether it is.
func (m *Member) beat(ctx context.Context, live *running) bool {
	read, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	_, err := live.client.Get(read, "origin/") // any linearizable read needs a majority
	quorum := err == nil
	m.setStatus(func(s *status) { s.quorum = quorum })
	if quorum {
		m.setProblem("")
		if err := m.save(func(s *state) { s.Mark, s.Starts = s.Mark+1, 0 }); err != nil {
			m.Log.Error("can't record this node's progress", "error", err)
		}
	}
	if v := m.survey(ctx); !quorum && ctx.Err() == nil {
		problem := v.beyondBudget()
		if problem == "" {
			problem = "waiting for a majority of origin nodes to agree on a leader"
		}
		m.setProblem(problem)
	}
	return quorum
}

func (m *Member) keepBeating(ctx context.Context, live *running, fail context.CancelCauseFunc) {
	for beats := 1; len(m.Group.All) > 1 && pause.For(ctx, beatEvery); beats++ {
		m.beat(ctx, live)
		if beats%int(compareEvery/beatEvery) == 0 {
			if err := m.compare(ctx, live); err != nil {
				fail(err)
			}
		}
		if err := m.checkFiles(); err != nil {
			fail(err)
		}
	}
}

// checkFiles notices a folder that was emptied or swapped under the running node, whose writes
// then go to files that no restart would find.
func (m *Member) checkFiles() error {
	m.mu.Lock()
	want := m.state.Seal
	m.mu.Unlock()
	// Nothing here opens a file, which would fail in a process that is out of descriptors.
	_, err := os.Stat(datadir.ToWALDir(m.folder.etcd()))
	if m.folder.seal(0).Inode != want.Inode && m.folder.seal(1).Inode != want.Inode || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the files in %s were removed or replaced while the node ran: start it again", m.Dir)
	}
	return nil
}
