// Package member runs an origin node's embedded etcd, and decides when it may.
//
// Raft is safe only while no voter forgets what it has synced, and etcd does not notice when one
// has. So a node starts etcd, and lets Raft's messages pass, only as package admit allows. A machine
// that may have been put back with its memory starts again too (clocks.go). A node that is known to
// have forgotten something, or whose database is damaged (inspect.go, ledger.go, compare.go), leaves
// the cluster, and comes back as a learner that votes once it has caught up.
package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// retryPause is the time between two looks at the peers while etcd is stopped.
const retryPause = 100 * time.Millisecond

// ErrDamaged is how a caller of Run says that etcd gave it damaged data.
var ErrDamaged = errors.New("the replicated metadata on this disk is damaged")

var errRemoved = errors.New("this node was removed from its cluster")

// Config describes a member.
type Config struct {
	Dir        string
	Group      peer.Group
	Credential *trust.Credential
	// TrustDisk is the operator's word that the disk has not been rolled back, and that the absent
	// peers are stopped. It lasts until the node has a majority, and does not overrule a peer that answers.
	// It is ignored if an earlier start has used it, unless it comes with a new TrustWord.
	TrustDisk bool
	TrustWord string
	// AbsentDisk, if set, ends the node in place of a founding on empty disks.
	AbsentDisk error
	// Succeeds is the FoundedAt of the cluster whose backup the folder holds, or 0.
	Succeeds int64
	// MostHistory, if set, bounds the time for which etcd keeps what has been overwritten or deleted.
	MostHistory time.Duration
	// Clocks, if set, stands in for the machine's.
	Clocks func() Clocks
	Log    *slog.Logger
}

// Member is one node's place in the replicated metadata.
type Member struct {
	Config
	folder folder
	live   atomic.Pointer[running]
	times  *clockWatch
	roll   roll
	disk   diskcall.Timer

	self      *selfRecord
	diskWatch *diskWatch
	space     *spaceGuard
	surveyor  *surveyor
	checker   *checker

	unapplied unapplied
	// Only Run uses this.
	rejoinSlack time.Duration
}

// newMember makes the parts from the bottom up, and hands each what it needs.
func newMember(c Config) *Member {
	m := &Member{Config: c, folder: folder(c.Dir), times: newClockWatch(c.Clocks)}
	m.diskWatch = &diskWatch{dir: c.Dir, disk: &m.disk, folder: m.folder, log: c.Log}
	m.space = &spaceGuard{dir: c.Dir, folder: m.folder, log: c.Log}
	m.self = &selfRecord{
		disk: &m.disk, folder: m.folder, group: c.Group, live: &m.live, log: c.Log, roll: &m.roll, times: m.times,
		trustDisk: c.TrustDisk, trustWord: c.TrustWord, diskWatch: m.diskWatch,
	}
	m.surveyor = &surveyor{
		disk: &m.disk, folder: m.folder, group: c.Group, live: &m.live, log: c.Log, roll: &m.roll, succeeds: c.Succeeds, times: m.times, self: m.self,
	}
	m.checker = &checker{group: c.Group, live: &m.live, log: c.Log, self: m.self, surveyor: m.surveyor}
	return m
}

// Open reads a member's state from its folder.
func Open(config Config) (*Member, error) {
	m := newMember(config)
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
	m.self.state = s
	m.self.status.suspect = s.Phase == admit.Voter && s.Starts >= crashLimit && m.folder.crashed()
	m.self.status.problem = "starting"
	return m, nil
}

// peerURL gives a node's URL as etcd records it. A lone node is never dialled, so it may move.
func (m *Member) peerURL(node peer.Peer) string {
	if len(m.Group.All) == 1 {
		return "https://" + trust.OriginHost + ":1"
	}
	return node.URL
}

// FoundedAt gives the stamp that tells this cluster from those before a restore.
func (m *Member) FoundedAt() int64 { return m.self.saved().Founding.At }

// Problem says why the member is not part of a working majority, or is empty. It is a sentence for an
// operator that names the nodes waited for. It begins with "stopped" if waiting will not end it.
func (m *Member) Problem() string { return m.self.problem() }

// Confirmed reports whether the metadata matched a majority's at a recent check. A node
// that is still ending its pair is not confirmed, since the third could not yet take its partner's place.
func (m *Member) Confirmed() bool { return m.self.isConfirmed() }

// Full returns an error while the node is out of its cluster for lack of disk.
func (m *Member) Full() error { return m.self.full() }

// Run calls serve each time that this node becomes a voter, and ends serve's context when it stops
// being one. It returns when ctx ends, or with an error that neither rejoining nor waiting would cure.
func (m *Member) Run(ctx context.Context, serve func(context.Context, *clientv3.Client) error) error {
	for ; ctx.Err() == nil; pause.For(ctx, retryPause) {
		err := m.step(ctx, serve)
		switch {
		case err == nil || ctx.Err() != nil:
		case errors.Is(err, errLostTime):
			m.Log.Warn("this node starts again as after a restart", "cause", err)
			m.self.endTrust() // The operator's word was about the disk at the start.
		case shortage(err):
			m.self.setProblem(err.Error())
			if wire.DiskFull(err) {
				m.self.setStatus(func(s *status) { s.full = err })
			}
			pause.For(ctx, beatEvery)
		case len(m.Group.All) > 1 && (errors.Is(err, ErrDamaged) || errors.Is(err, errRemoved)):
			m.Log.Warn("this node must catch up from its peers", "cause", err)
			m.self.setStatus(func(s *status) { s.damaged, s.unread = true, isDiskError(err) })
		case errors.Is(err, ErrDamaged) && isDiskError(err):
			return fmt.Errorf("%w; start the node again once its disk reads well, or else restore from a backup", err)
		case errors.Is(err, ErrDamaged):
			return fmt.Errorf("%w; a lone node has no peer to mend it from: restore from a backup", err)
		default:
			return err
		}
	}
	return nil
}

func (m *Member) step(ctx context.Context, serve func(context.Context, *clientv3.Client) error) error {
	if err := m.space.needRoom(roomToStart, m.Full() != nil); err != nil {
		return err
	}
	if err := m.self.takeTrust(); err != nil {
		return err
	}
	m.self.setStatus(func(s *status) { s.full = nil })
	m.times.startAfresh()
	v, err := m.surveyor.surveyLogs(ctx)
	if err != nil {
		return m.space.blame(err)
	}
	next := v.Decide()
	switch next.Action {
	case admit.Wait:
		if len(m.Group.All) == 1 && v.Self.Phase == admit.Rejoining {
			return errors.New(next.Reason.String())
		}
		problem := next.Reason.String()
		if m.self.trustIgnored && next.Reason.Cause == admit.Unchecked {
			problem += "; " + admit.TrustIgnored
		}
		m.self.setProblem(problem)
		m.readAgain(ctx)
	case admit.Pledge:
		if next.Founding.Blank && m.AbsentDisk != nil {
			return m.AbsentDisk
		}
		return m.self.save(func(s *state) { s.Phase, s.Founding = admit.Pledged, next.Founding })
	case admit.Rejoin:
		return m.rejoin(ctx, next, serve)
	case admit.Start:
		return m.start(ctx, next, serve)
	}
	return nil
}

// readAgain takes back a finding of damage that rested on an error of the disk, once the files read well. A restart would too.
// It is for a node that has nobody to catch up from.
func (m *Member) readAgain(ctx context.Context) {
	saved := m.self.saved()
	if !m.self.isUnread() || saved.Phase != admit.Voter || !pause.For(ctx, beatEvery) {
		return
	}
	defer m.disk.Begin()()
	if m.folder.inspect(saved) == nil {
		m.Log.Info("this node's disk reads well again")
		m.self.setStatus(func(s *status) { s.damaged, s.unread = false, false })
	}
}

// isDiskError reports a failure that says nothing of the bytes, and so may pass.
func isDiskError(err error) bool {
	_, is := errors.AsType[syscall.Errno](err)
	return is
}

// start runs etcd on the data that is there, or founds a cluster.
func (m *Member) start(ctx context.Context, how admit.Verdict, serve func(context.Context, *clientv3.Client) error) error {
	var members []string
	for _, node := range m.Group.All {
		members = append(members, node.Name+"="+m.peerURL(node))
	}
	err := m.folder.recordCrashes()
	if err != nil {
		return err
	}
	err = m.foundAgain()
	if err != nil {
		return err
	}
	err = m.self.beginRun(how.Links, func(s *state) { s.Starts++ })
	if err != nil {
		return err
	}
	defer m.self.endRun()
	err = m.folder.inspect(m.self.saved())
	if err == nil && m.folder.hasLog() {
		err = m.folder.abstain(how.Abstain)
	}
	if err != nil {
		return m.space.blame(err)
	}
	server, failed, err := m.startEtcd(strings.Join(members, ","), embed.ClusterStateFlagNew)
	if err != nil {
		return m.space.blame(err)
	}
	return m.attend(ctx, server, failed, serve)
}

// foundAgain takes a founder that was stopped while etcd made its files back to its pledge. etcd makes its log
// before it writes the members there, and never founds a cluster on a log that exists.
func (m *Member) foundAgain() error {
	s := m.self.saved()
	founder := s.Phase == admit.Pledged || s.Founding.At != 0 && s.Mark == 0
	if !founder || !m.folder.unbegun() {
		return nil
	}
	err := m.self.save(func(s *state) { s.Phase = admit.Pledged })
	if err != nil {
		return err
	}
	return m.folder.discard()
}
