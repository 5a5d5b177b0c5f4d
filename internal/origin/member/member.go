// Package member runs an origin node's embedded etcd, and decides when it may.
//
// Raft is safe only while no voter forgets what it has synced, and etcd does not notice when one
// has. So before a node starts etcd it compares its disk with what its peers remember of it. If it
// is behind, it leaves the cluster, and comes back as a learner that votes once it has caught up.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"

	"velmora.example/roadside.git/internal/origin/peer"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/trust"
	"velmora.example/roadside.git/internal/wire"
)

const (
	// retryPause is the time between two looks at the peers while etcd is stopped.
	retryPause = 100 * time.Millisecond
	// absenceWait is how long a starting node waits for all its peers before a majority may do.
	absenceWait = 2 * time.Second
)

// ErrDamaged is how a caller of Run says that etcd gave it damaged data.
var ErrDamaged = errors.New("the replicated metadata on this disk is damaged")

var errRemoved = errors.New("this node was removed from its cluster")

// Config describes a member.
type Config struct {
	Dir        string
	Group      peer.Group
	Credential *trust.Credential
	// TrustDisk is the operator's word that the disk has not been rolled back, in place of that of
	// peers which are absent. It does not overrule a peer that says otherwise.
	TrustDisk bool
	Log       *slog.Logger
}

// Member is one node's place in the replicated metadata.
type Member struct {
	Config
	folder folder
	live   atomic.Pointer[running]

	// saving orders the changes of state, so that reports never wait for the disk.
	saving sync.Mutex
	mu     sync.Mutex
	state  state // as on disk, but for Seen, which may be ahead
	status status
}

// status is what a member knows of itself in this process only.
type status struct {
	suspect, damaged bool
	running, quorum  bool
	problem          string
	full             error
}

type running struct {
	server  *embed.Etcd
	client  *clientv3.Client
	handler http.Handler
}

// Open reads a member's state from its folder.
func Open(config Config) (*Member, error) {
	m := &Member{Config: config, folder: folder(config.Dir)}
	s, err := m.folder.load()
	if err != nil {
		return nil, err
	}
	var nodes []string
	for _, node := range m.Group.All {
		nodes = append(nodes, m.peerURL(node))
	}
	if s.Name != "" && (s.Name != m.Group.Self.Name || !slices.Equal(s.Nodes, nodes)) {
		return nil, fmt.Errorf("%s belongs to %s of %v, not to %s of %v: to change a cluster's nodes, back it up and restore it",
			config.Dir, s.Name, s.Nodes, m.Group.Self.Name, nodes)
	}
	s.Name, s.Nodes = m.Group.Self.Name, nodes
	m.state = s
	m.status.suspect = s.Phase == voter && (!m.folder.sealed(s.Seal) || s.Starts >= crashLimit)
	m.status.problem = "starting"
	return m, nil
}

// peerURL gives a node's URL as etcd records it. A lone node is never dialled, so it may move.
func (m *Member) peerURL(node peer.Peer) string {
	if len(m.Group.All) == 1 {
		return "https://" + trust.OriginHost + ":1"
	}
	return node.URL
}

// Problem says why the member is not part of a working majority, or is empty.
func (m *Member) Problem() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.status.problem
}

func (m *Member) setProblem(problem string) {
	changed := false
	m.setStatus(func(s *status) { changed, s.problem = s.problem != problem, problem })
	switch {
	case changed && strings.HasPrefix(problem, "stopped"):
		m.Log.Error(problem)
	case changed && problem != "":
		m.Log.Info(problem)
	}
}

func (m *Member) setStatus(change func(*status)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.status)
}

// Run calls serve each time that this node becomes a voter, and ends serve's context when it stops
// being one. It returns when ctx ends, or with an error that neither rejoining nor waiting would cure.
func (m *Member) Run(ctx context.Context, serve func(context.Context, *clientv3.Client) error) error {
	for since := time.Now(); ctx.Err() == nil; pause.For(ctx, retryPause) {
		err := m.step(ctx, time.Since(since) > absenceWait, serve)
		switch {
		case err == nil || ctx.Err() != nil:
		case shortage(err):
			m.setProblem(err.Error())
			if wire.DiskFull(err) {
				m.setStatus(func(s *status) { s.full = err })
			}
			pause.For(ctx, beatEvery)
		case len(m.Group.All) > 1 && (errors.Is(err, ErrDamaged) || errors.Is(err, errRemoved)):
			m.Log.Warn("this node must catch up from its peers", "cause", err)
			m.setStatus(func(s *status) { s.damaged = true })
		default:
			return err
		}
	}
	return nil
}

func (m *Member) step(ctx context.Context, overdue bool, serve func(context.Context, *clientv3.Client) error) error {
	if err := m.needRoom(roomToStart); err != nil {
		return err
	}
	m.setStatus(func(s *status) { s.full = nil })
	v := m.survey(ctx)
	v.overdue = overdue
	next := v.decide()
	if next.action == wait && m.TrustDisk && v.self.Phase == voter && len(v.absent) > 0 && v.beyondBudget() == "" && overdue {
		next.action = start
	}
	switch next.action {
	case wait:
		if len(m.Group.All) == 1 && v.self.Phase == rejoining {
			return errors.New(next.why)
		}
		m.setProblem(next.why)
	case pledge:
		return m.save(func(s *state) { s.Phase = pledged })
	case forget:
		m.Log.Warn("this node must catch up from its peers", "cause", next.why)
		return m.save(func(s *state) { s.Phase = rejoining })
	case rejoin:
		return m.rejoin(ctx, v, next.via, serve)
	case start:
		return m.start(ctx, serve)
	}
	return nil
}

// start runs etcd on the data that is there, or founds a cluster.
func (m *Member) start(ctx context.Context, serve func(context.Context, *clientv3.Client) error) error {
	var members []string
	for _, node := range m.Group.All {
		members = append(members, node.Name+"="+m.peerURL(node))
	}
	if err := m.beginRun(func(s *state) { s.Starts++ }); err != nil {
		return err
	}
	defer m.endRun()
	server, err := m.startEtcd(strings.Join(members, ","), embed.ClusterStateFlagNew)
	if shortage(err) {
		return err
	} else if err != nil {
		// Where etcd panics, it keeps no cause.
		return cmp.Or(m.needRoom(roomToRun), fmt.Errorf("%w: %w", ErrDamaged, err))
	}
	return m.attend(ctx, server, serve)
}

// beginRun seals the folder, which is trusted from here on.
func (m *Member) beginRun(change func(*state)) error {
	fresh, err := m.folder.reseal(m.state.Seal)
	if err != nil {
		return err
	}
	if err := m.save(func(s *state) { s.Seal = fresh; change(s) }); err != nil {
		return err
	}
	m.setStatus(func(s *status) { s.suspect, s.damaged, s.running = false, false, true })
	return nil
}

func (m *Member) endRun() {
	m.setStatus(func(s *status) { s.running, s.quorum, s.problem = false, false, "starting" })
}

// attend looks after a started server until ctx ends or it stops, and then closes it.
func (m *Member) attend(ctx context.Context, server *embed.Etcd, serve func(context.Context, *clientv3.Client) error) error {
	live := &running{server: server, client: v3client.New(server.Server), handler: etcdhttp.NewPeerHandler(server.GetLogger(), server.Server)}
	m.live.Store(live)
	ctx, cancel := context.WithCancelCause(ctx)
	var helpers sync.WaitGroup
	defer func() {
		cancel(nil)
		helpers.Wait()
		_ = live.client.Close() // It only ever reports that it was cancelled.
		stopEtcd(server)
		m.live.Store(nil)
	}()
	helpers.Go(func() {
		select {
		case <-server.Server.StoppingNotify():
			cancel(errRemoved)
		case <-ctx.Done():
		}
	})
	helpers.Go(func() { m.watchRoom(ctx, cancel) })
	err := m.becomeVoter(ctx, live)
	if err == nil {
		for !m.beat(ctx, live) && pause.For(ctx, retryPause) {
		}
		err = m.compare(ctx, live)
	}
	if err == nil {
		helpers.Go(func() { m.keepBeating(ctx, live, cancel) })
		err = serve(ctx, live.client)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
