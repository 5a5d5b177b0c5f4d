package member

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

const (
	// changeWait bounds a change of etcd's members.
	changeWait = 5 * time.Second
	// silenceWait is how long a learner may go without hearing of a leader before it asks anew.
	silenceWait = 20 * time.Second
)

const catchingUp = "catching up from the other nodes as a learner"

var errUnheard = errors.New("no leader has been heard from")

// rejoin has a peer swap this node's old membership for a learner's, and starts from nothing.
func (m *Member) rejoin(ctx context.Context, how admit.Verdict, serve func(context.Context, *clientv3.Client) error) error {
	// The peer checks that this node wants to. A suspect's log counts until its place is gone.
	m.self.setStatus(func(s *status) { s.damaged = s.damaged || !s.suspect })
	m.self.setProblem(catchingUp)
	call, cancel := context.WithTimeout(ctx, changeWait+m.rejoinSlack)
	defer cancel()
	members, err := peer.Call[string](call, m.Group, m.surveyor.named(how.Via), pathRejoin, m.Group.Self.Name)
	if call.Err() != nil { // The peer first compares its whole database, however large.
		m.rejoinSlack = min(m.rejoinSlack+changeWait, auditWait)
	}
	if err != nil {
		m.Log.Warn("can't rejoin yet", "error", err)
		return nil
	}
	m.Log.Warn("this node's disk is empty, rolled back or damaged: it catches up from its peers")
	err = m.self.beginRun(admit.Links{}, func(s *state) {
		*s = state{
			Name: s.Name, Nodes: s.Nodes, Phase: admit.Rejoining, Founding: how.Founding, Mark: s.Mark, Seen: s.Seen,
			UsedTrust: s.UsedTrust,
		}
	})
	if err != nil {
		return err
	}
	defer m.self.endRun()
	if err := m.folder.setAside(); err != nil {
		return err
	}
	if !m.awaitSoundDisk(ctx) {
		return nil
	}
	m.self.setProblem(catchingUp)
	server, failed, err := m.startEtcd(members, embed.ClusterStateFlagExisting)
	if err != nil {
		m.Log.Warn("can't rejoin yet", "error", err)
		pause.For(ctx, beatEvery)
		return nil
	}
	if err := m.attend(ctx, server, failed, serve); !errors.Is(err, errUnheard) {
		return err
	}
	return nil
}

// becomeVoter promotes a learner, which etcd's leader allows only once it has caught up.
func (m *Member) becomeVoter(ctx context.Context, live *running) error {
	server := live.server.Server
	for heard := time.Now(); m.self.report().Phase == admit.Rejoining; {
		if self := server.Cluster().Member(server.MemberID()); self != nil && !self.IsLearner && ready(live) {
			m.Log.Info("caught up, and voting again")
			break
		}
		if server.Lead() != 0 {
			heard = time.Now()
		} else if time.Since(heard) > silenceWait {
			return errUnheard
		}
		if ready(live) {
			call, cancel := context.WithTimeout(ctx, changeWait)
			_, err := server.PromoteMember(call, uint64(server.MemberID()))
			cancel()
			m.Log.Debug("asked for promotion", "error", err)
		}
		if !pause.For(ctx, retryPause) {
			return ctx.Err()
		}
	}
	return m.self.save(func(s *state) {
		if s.Phase == admit.Rejoining {
			live.renewMark(s)
		}
		s.Phase = admit.Voter
		s.Cluster = uint64(server.Cluster().ID())
	})
}

// ready reports whether the server has applied the log up to an entry of its own from this run.
func ready(live *running) bool {
	select {
	case <-live.server.Server.ReadyNotify():
		return true
	default:
		return false
	}
}

// readmit makes the named node a learner under a new etcd ID, and returns etcd's list of members.
func (m *Member) readmit(r *http.Request, name string) (string, error) {
	ctx, node, live := r.Context(), m.surveyor.named(name), m.live.Load()
	if live == nil || node.URL == "" || node == m.Group.Self {
		return "", wire.Errorf(http.StatusServiceUnavailable, "%s can't readmit %q", m.Group.Self.Name, name)
	}
	// The learner copies a database, and must not come to outvote a sound one with it.
	err := m.checker.compare(ctx, live)
	if err != nil {
		return "", unavailable(err)
	}
	list, err := live.client.MemberList(ctx)
	if err != nil {
		return "", unavailable(err)
	}
	// The request may be an old one, or from a second process that took the name by mistake.
	if now, err := m.surveyor.swap(ctx, node, m.self.report()); err != nil || now.Running || now.Phase != admit.Rejoining && !now.Suspect {
		return "", wire.Errorf(http.StatusConflict, "the node at %s is not waiting to rejoin", node.URL)
	}
	for _, old := range list.Members {
		if slices.Contains(old.PeerURLs, node.URL) {
			if _, err := live.client.MemberRemove(ctx, old.ID); err != nil {
				return "", unavailable(err)
			}
		}
	}
	added, err := live.client.MemberAddAsLearner(ctx, []string{node.URL})
	if err != nil {
		return "", unavailable(err)
	}
	return m.initialCluster(added.Members), nil
}

func (m *Member) initialCluster(members []*etcdserverpb.Member) string {
	var pairs []string
	for _, node := range m.Group.All {
		if slices.ContainsFunc(members, func(e *etcdserverpb.Member) bool { return slices.Contains(e.PeerURLs, node.URL) }) {
			pairs = append(pairs, fmt.Sprintf("%s=%s", node.Name, node.URL))
		}
	}
	return strings.Join(pairs, ",")
}

func unavailable(err error) error { return wire.Errorf(http.StatusServiceUnavailable, "etcd: %v", err) }
