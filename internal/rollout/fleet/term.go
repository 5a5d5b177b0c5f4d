package fleet

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/internal/rollout"
)

const (
	stepEvery = 100 * time.Millisecond
	// loadWait bounds how long the leader waits for the other nodes to load a placement.
	loadWait = 5 * time.Second
)

// term is one unbroken spell of leadership. It steps the rollout.Leader and commits what that decides. All else is left to its parts.
type term struct {
	*tenure
	parts

	// stepping is held from a Step to the end of its commit, and guards the next two.
	stepping      pause.Lock
	stateRevision int64
	committed     time.Time
	// offset is as of the last time that the wall clock was set. It changes under both stepping and mu.
	offset wallOffset
	// proposed is the snapshot that was last put to etcd.
	proposed atomic.Pointer[rollout.Snapshot]
	// decisions rises, under mu, whenever the leader is told of a change or makes one. Access points' reports don't count.
	decisions atomic.Uint64

	mu                    sync.Mutex
	leader                *rollout.Leader
	roster                *roster
	held                  bool
	notices               rollout.Notices
	catalogue             *catalogue
	desks                 map[string]deskSeen
	beats                 beats
	strangers, foreigners strangers
	listed                map[int32]*withheld.Version
	addresses             map[int32]string
	links                 map[int32]neighbour.Link
	visits                demand.Census
}

// deskSeen is the last summary from a node.
type deskSeen struct {
	id      uint64
	at      time.Time
	loaded  duty.Seq
	version string
}

// lead serves a term, and gives the reason why it ended.
func (n *node) lead(ctx context.Context, fence clientv3.Cmp) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	records, err := readRecords(ctx, n.host.Etcd)
	if err != nil {
		return err
	}
	offset := n.wallOffset()
	snapshot, err := rollout.Load(records.state.Shifted(-float64(offset)), blobReader{ctx, n.host}, n.hub.snapshot())
	if err != nil {
		return err
	}
	t := &term{
		stateRevision: records.stateRevision, offset: offset, roster: records.roster, held: records.settings.Held,
		desks: map[string]deskSeen{}, addresses: map[int32]string{}, links: map[int32]neighbour.Link{},
		strangers: strangers{}, foreigners: strangers{},
		listed: map[int32]*withheld.Version{},
	}
	t.tenure = &tenure{node: n, ctx: ctx, end: end, fence: fence, state: t}
	t.parts = newParts(t, records)
	t.visits.Window = n.Watch.Seconds()
	t.leader = rollout.NewLeader(rollout.Config{
		Era: n.host.Era, GraceSeconds: n.Grace.Seconds(), ReplanSeconds: n.Replan.Seconds(), History: n.History,
		DeadlineSeconds: n.Deadline.Seconds(),
		Sign:            func(message []byte) []byte { return n.host.Authority.Sign(trust.DomainPlacement, message).Signature },
	}, now(), snapshot)
	for ap, m := range t.roster.members {
		if m.Address != "" {
			t.leader.Expect(now(), int32(ap))
		}
	}
	t.leader.SignAnew()
	t.setRoster(t.roster)
	err = t.downList.recall()
	if err != nil {
		return err
	}
	t.events.notify()
	catalogue, err := t.titles.refresh(ctx)
	if err != nil {
		return err
	}
	err = t.salvage.disownEarlierEras()
	if err != nil {
		return err
	}
	t.advance()
	n.setTerm(t)
	n.metrics.terms.Inc()
	n.host.Log.Info("leading the fleet")

	t.work.Go(t.titles.follow)
	t.work.Go(t.recallOutages)
	// A repair should not have to wait for the traffic to be read. A failure shows when a job needs it.
	t.work.Go(func() { _, _ = t.learning.knowledge(catalogue) })
	t.work.Go(func() { _ = t.salvage.finishSalvage() }) // Its chore tries again.
	t.every(stepEvery, func() error { t.advance(); return nil })
	t.every(time.Second, t.followWallClock)
	t.every(time.Second, t.events.follow)
	t.every(time.Second, func() error { t.downList.save(); return nil })
	t.every(summaryEvery, t.saveAddresses)
	t.every(surveyEvery, t.surveyor.keepAhead)
	t.every(bulletinBuildEvery, t.bulletins.build)
	t.every(atlasEvery, t.geography.atlasUpdater())
	t.every(atlasEvery, t.geography.remaker())
	t.every(mendedEvery, func() error { return t.archive.endIfMended() })
	t.every(mendedEvery, t.learning.takeBackForecasts)
	t.every(n.Learn, t.learning.learn)
	t.every(n.Note, t.learning.note)
	t.every(n.Note/turnsPerNote, t.devices.saveTurn)
	t.every(time.Second, t.devices.savePressing)
	t.every(time.Hour, t.devices.forget)
	t.every(n.Note, t.billing.count)
	t.every(reviewEvery, t.reviewPassengers)
	t.every(time.Second, t.salvage.finishSalvage)
	t.every(n.Note, t.viewing.savePressing)
	t.every(notesPerViewingSave*n.Note, t.viewing.saveViewing)
	t.every(n.Keep/2, t.archive.collect)
	<-ctx.Done()
	n.setTerm(nil)
	t.work.Wait()
	t.passengers.close(t.currentRoster())
	return context.Cause(ctx)
}

// proposal gives the last snapshot that this term made, or nil. A nil term has none.
func (t *term) proposal() *rollout.Snapshot {
	if t == nil {
		return nil
	}
	return t.proposed.Load()
}

// advance takes the leader's next step.
func (t *term) advance() {
	t.stepping.Lock()
	defer t.stepping.Unlock()
	if !t.nodesLoading() {
		_ = t.step(t.write) // A failure has ended the term.
	}
}

// step needs t.stepping.
func (t *term) step(write writer) error {
	t.mu.Lock()
	step, inputs := t.leader.Step(now()), t.inputs()
	if t.leader.CameOrWent() {
		t.passengers.turns.note(now(), new(t.view()))
	}
	if step.Job != nil {
		t.decisions.Add(1)
	}
	t.mu.Unlock()
	switch {
	case step.Job != nil:
		// The planner may take seconds to stop, so the term does not wait for it. Its result is fenced off.
		go func() {
			err := t.run(step.Job, inputs)
			if err != nil && !errors.Is(err, rollout.ErrOvertaken) && t.ctx.Err() == nil {
				t.node.host.Log.Warn("no placement made", "reason", step.Job.Reason(), "error", err)
			}
		}()
	case step.Commit != nil:
		return t.commit(write, step.Commit)
	}
	return nil
}

// nodesLoading reports whether a node has yet to load a superseding placement. That one may be ready
// from the start, and if it were activated at once, the node's access points would switch seconds
// after the rest.
func (t *term) nodesLoading() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.leader.Snapshot().State
	if state.Pending == nil || state.Pending.GivenUp.Rounds == 0 || time.Since(t.committed) > loadWait {
		return false
	}
	for _, seen := range t.desks {
		if time.Since(seen.at) < nodeSilence && seen.loaded.Less(state.Seq) {
			return true
		}
	}
	return false
}

// run does a job of the leader's own, and commits what it made.
func (t *term) run(job *rollout.Job, inputs inputs) error {
	t.plan(job, inputs)
	err := t.finished(job)
	if err == nil {
		t.advance()
	}
	return err
}

// plan leaves the job's error to finished.
func (t *term) plan(job *rollout.Job, inputs inputs) rollout.Preview {
	return t.planner.run(job, inputs, func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.leader.Awaits(job)
	})
}

func (t *term) command(c rollout.Command) (*rollout.Job, inputs, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.decisions.Add(1)
	job, err := t.leader.Command(now(), c)
	return job, t.inputs(), err
}

func (t *term) finished(job *rollout.Job) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.decisions.Add(1)
	return t.leader.Finished(now(), job)
}

// finishCommanded commits what an operator's job has made, as a step of its command. No other step gets in between.
func (t *term) finishCommanded(job *rollout.Job, write writer) error {
	t.stepping.Lock()
	defer t.stepping.Unlock()
	err := t.finished(job)
	if t.ctx.Err() != nil {
		return errNoLeader
	}
	if err != nil {
		return err
	}
	return t.step(write)
}

// saveState needs t.stepping. The active and pending pointers are in one value, so comparing its revision
// compares both, and a delayed attempt can't commit.
func (t *term) saveState(write writer, state *rollout.State, offset wallOffset) error {
	unchanged := clientv3.Compare(clientv3.ModRevision(keyState), "=", t.stateRevision)
	revision, err := write([]clientv3.Cmp{unchanged}, clientv3.OpPut(keyState, string(state.Shifted(float64(offset)).Encode())))
	if err == nil {
		t.stateRevision = revision
	}
	return err
}

// commit moves the active and pending pointers.
func (t *term) commit(write writer, next *rollout.Snapshot) error {
	t.proposed.Store(next)
	err := t.saveState(write, next.State, t.offset)
	if err != nil {
		t.end(err) // The leader has counted on it, even if it is sure not to have been written.
		return err
	}
	t.committed = time.Now()
	t.mu.Lock()
	before := t.leader.Snapshot()
	t.leader.Committed(now())
	t.decisions.Add(1)
	t.mu.Unlock()
	t.node.hub.set(next)
	if e := next.State.Active; next.Active != before.Active {
		t.node.metrics.activations.WithLabelValues(string(e.Reason)).Inc()
		t.node.host.Log.Info("placement active", "number", e.Record.Number, "reason", e.Reason)
	}
	if e := next.State.Pending; e != nil && next.Pending != before.Pending {
		unconfirmed := 0
		for _, is := range next.Pending.Unconfirmed {
			unconfirmed += int(flag(is))
		}
		t.node.host.Log.Info("placement pending", "number", e.Record.Number, "reason", e.Reason, "bytes", e.Bytes,
			"link", e.Link, "links", e.Links, "given_up_aps", e.GivenUp.APs, "unconfirmed_aps", unconfirmed, "slow_aps", len(e.Slow))
	}
	return nil
}

// summary takes a node's summary.
func (t *term) summary(s *summary) receipt {
	latest := t.bulletins.latest.Load()
	t.mu.Lock()
	answer := receipt{Ack: t.leader.Summary(now(), &s.Desk), Edition: latest.number}
	if s.Bulletin != latest.number {
		answer.Entries, answer.EntryBytes = latest.bulletin, flow.RowBytes
	}
	t.desks[s.Node] = deskSeen{id: s.Desk.Desk, at: time.Now(), loaded: s.Loaded, version: s.Version}
	t.beats.hear(&s.Tidings)
	maps.Copy(t.addresses, s.Tidings.Addresses)
	maps.Copy(t.links, s.Tidings.Links)
	for _, name := range s.Tidings.Strangers {
		t.strangers[name] = time.Now()
	}
	t.foreigners.hearForeign(&s.Tidings, t.roster)
	maps.Copy(t.listed, s.Tidings.Listed)
	answer.Hot = t.countVisits(s.Tidings.Visits)
	catalogue, sites := t.catalogue, t.roster
	t.mu.Unlock()
	t.learning.learner.observe(&s.Tidings, catalogue)
	t.devices.register.hear(t.node.Clock(), s.Tidings.Sightings)
	answer.Unsaved = t.passengers.hear(s, sites)
	t.viewing.sent.Add(s.Sent)
	return answer
}
