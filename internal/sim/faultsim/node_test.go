package faultsim

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

const (
	leaseSeconds = 3
	graceSeconds = 60
)

// node is an origin node: the shell around a desk and, while it believes that it leads, a leader.
type node struct {
	host
	*world
	desk     *rollout.Desk
	revision int

	leader               *rollout.Leader
	term, leaderRevision int
	// resigned is a term that it no longer renews or serves.
	resigned int
	// loadsNothing keeps it from loading any further state.
	loadsNothing bool
	// toldOf is the leader that was last told of the fleet. As in a real node, that is only on a change.
	toldOf      *rollout.Leader
	toldAPs     int
	toldRetired []int32
}

func (n *node) start() {
	n.up, n.life = true, n.life+1
	if n.registry.leader == n {
		n.resigned = n.registry.term // The lease was the last life's.
	}
	n.desk, n.revision, n.leader = rollout.NewDesk(n.Uint64(), n.record), 0, nil
	n.every(&n.host, rollout.SummarySeconds, n.tick)
	n.every(&n.host, 1, n.poll)
}

// poll renews or takes the lease, and reads the state. The answer may be stale when it arrives.
func (n *node) poll() {
	r, life := &n.registry, n.life
	n.send(&n.host, &r.host, func() {
		if n.now > r.leaseUntil {
			r.leader, r.term = n, r.term+1
		}
		if r.leader == n && r.term != n.resigned {
			r.leaseUntil = n.now + leaseSeconds
		}
		seen := *r
		n.send(&r.host, &n.host, func() {
			if n.life == life {
				n.learn(&seen)
			}
		})
	})
}

func (n *node) learn(r *registry) {
	if r.revision > n.revision && !n.loadsNothing {
		state, err := rollout.DecodeState(r.state)
		n.must(err)
		snapshot, err := rollout.Load(state, &n.registry, n.desk.Snapshot())
		if err != nil {
			return
		}
		n.revision = r.revision
		n.set(snapshot)
	}
	if r.term >= n.term && (r.leader != n || r.term == n.resigned) {
		n.leader, n.term = nil, r.term
	} else if r.term >= n.term && r.revision == n.revision && (n.leader == nil || r.term > n.term) {
		cfg := rollout.Config{Era: r.era, Sign: sign, GraceSeconds: cmp.Or(n.grace, graceSeconds), DeadlineSeconds: n.deadline, History: n.record}
		n.leader, n.term, n.leaderRevision = rollout.NewLeader(cfg, n.clock(&n.host), n.desk.Snapshot()), r.term, r.revision
		n.note("new leader", n.name)
	}
}

func sign(message []byte) []byte {
	sum := sha256.Sum256(message)
	return sum[:]
}

func (n *node) set(s *rollout.Snapshot) {
	n.desk.Set(s)
	for _, ap := range n.aps {
		if ap.origin == n {
			n.order(ap)
		}
	}
}

func (n *node) report(ap *accessPoint, r duty.Report) {
	if n.desk.Outdated() {
		return
	}
	n.desk.Report(n.clock(&n.host), ap.index, r)
	n.order(ap)
}

// order answers an access point. It hears from its origin node even when no order is due.
func (n *node) order(ap *accessPoint) {
	order, due := n.desk.Order(ap.index)
	snapshot := n.desk.Snapshot()
	n.send(&n.host, &ap.host, func() {
		if ap.heard = n.now; due {
			ap.take(&order, snapshot)
		}
	})
}

func (n *node) tick() {
	summary := n.desk.Summary(n.clock(&n.host))
	if to, desk := n.registry.leader, n.desk; to != nil {
		n.send(&n.host, &to.host, func() {
			if to.leader != nil {
				ack := to.leader.Summary(n.clock(&to.host), &summary)
				n.send(&to.host, &n.host, func() { desk.Ack(ack) })
			}
		})
	}
	if n.leader == nil {
		return
	}
	if n.toldOf != n.leader || n.toldAPs != len(n.aps) || !slices.Equal(n.toldRetired, n.registry.retired) {
		n.toldOf, n.toldAPs, n.toldRetired = n.leader, len(n.aps), slices.Clone(n.registry.retired)
		n.leader.SetFleet(len(n.aps), n.registry.retired)
	}
	n.leader.SetCatalogue(n.clock(&n.host), n.registry.catalogue, n.registry.held)
	if n.registry.events != nil {
		n.leader.SetNotices(n.notices())
	}
	if purged := n.registry.purged; purged != nil {
		n.leader.SetPurged(func(id chunk.TrackID) bool { return purged[id] })
	}
	switch step := n.leader.Step(n.clock(&n.host)); {
	case step.Job != nil:
		n.run(step.Job)
	case step.Commit != nil:
		n.commit(step.Commit)
	}
}

func (n *node) run(job *rollout.Job) {
	leader, store := n.leader, n.newAudit(job)
	seconds := n.between(0.01, 2)
	if active := leader.Snapshot().Active; active != nil && !active.Table.InChain() && !job.Reason().Repair() && !job.Superseding() {
		seconds += n.planSeconds
	}
	n.on(&n.host, seconds, func() {
		_, err := job.Run(n.inputWithEvents, store)
		n.note("job", job.Reason(), job.Superseding(), err)
		if !errors.Is(err, errStore) && !errors.Is(err, plan.ErrNoRoom) {
			n.must(err)
		}
		err = leader.Finished(n.clock(&n.host), job) // A command or a repair may have taken its place.
		if errors.Is(err, rollout.ErrOvertaken) {
			n.note("overtaken")
		}
	})
}

// commit sends the transaction, which may arrive long after the node has lost the lead.
func (n *node) commit(s *rollout.Snapshot) {
	r, leader, term, revision, answered := &n.registry, n.leader, n.term, n.leaderRevision, false
	n.send(&n.host, &r.host, func() {
		if r.term != term || r.revision != revision {
			return
		}
		r.state, r.revision = s.State.Encode(), revision+1
		n.noteCommit(s)
		n.send(&r.host, &n.host, func() {
			if n.leader == leader && !answered {
				answered, n.leaderRevision, n.revision = true, revision+1, max(n.revision, revision+1)
				leader.Committed(n.clock(&n.host))
				n.set(s)
			}
		})
	})
	n.on(&n.host, 3, func() {
		if n.leader == leader && !answered {
			n.leader, n.resigned = nil, term
		}
	})
}

func (n *node) noteCommit(s *rollout.Snapshot) {
	switch p, a := s.State.Pending, s.State.Active; {
	case p != nil && p.GivenUp.Rounds > 0:
		n.note("superseded", p.Record.Number, p.GivenUp, s.Pending.Unconfirmed)
	case p != nil:
		n.note("prepared: "+string(p.Reason), p.Record.Number, p.Bytes, p.More, s.Pending.Unconfirmed)
		if s.Pending.Table.InChain() {
			n.note("link of a chain")
		}
		if s.Pending.Rises() {
			n.note("step")
		}
	default:
		n.note("active", a.Record.Number)
	}
}

func (n *node) command(c rollout.Command) {
	if n.leader == nil || n.now < n.pausedUntil {
		return
	}
	if job, err := n.leader.Command(n.clock(&n.host), c); err == nil {
		n.run(job)
	}
}

// news gives the active record, with what a tablet needs to prove it.
func (n *node) news() (placement.Record, *placement.Tree) {
	s := n.desk.Snapshot()
	if s.Active == nil {
		return placement.Record{}, nil
	}
	return s.State.Active.Record, s.Active.Tree()
}
