package rollout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
)

// The defaults of Config.
const (
	DefaultGraceSeconds    = 900
	DefaultReplanSeconds   = 24 * 3600
	DefaultDeadlineSeconds = 6 * 3600
)

// Config holds a leader's settings.
type Config struct {
	// Era is the cluster's. A restore from backup raises it.
	Era uint32
	// Sign gives the origin's signature of a record's message.
	Sign func(message []byte) []byte
	// GraceSeconds is how long the bulk of a repair waits for power to return.
	GraceSeconds float64
	// ReplanSeconds is the time between plans from measured traffic.
	ReplanSeconds float64
	// DeadlineSeconds is the time that a release, or any other new plan, has to be rolled out.
	DeadlineSeconds float64
	History         history.Sink
}

// Leader decides what the cluster does next. Make a new one on winning an election, from a state
// read after that. It is not safe for concurrent use. The caller's duties:
//   - Call SetFleet, SetDisks, SetCatalogue, SetPurged and SetRepublished at the start, and on each change.
//   - Pass on each desk's Summary, and return the Ack.
//   - Call Step about ten times a second, and do what it gives.
type Leader struct {
	// Each of these four uses only those before it.
	knowledge
	agenda agenda
	step   step
	jobs   jobs

	// job is being run, next waits to be committed, and committing is being committed.
	job              *Job
	next, committing *Snapshot
	aside            aside
	// problem is the last job's error. No job but an emergency's is started before retryAt.
	problem error
	retryAt float64
	// tookOverAt is when it began to listen to the fleet.
	tookOverAt float64
	// downAtActivation is for the history.
	downAtActivation []int32
	cameOrWent       bool
}

// Step is what the caller is to do next. At most one field is set.
type Step struct {
	// Job is to be run outside the lock, and then passed to Finished. Earlier jobs may still be running.
	Job *Job
	// Commit is to be written in one transaction, which compares this node's leadership and the
	// revision of the state that it last read or wrote. Then call Committed. If that fails or its
	// outcome is unknown, drop the leader and give up the leadership: under the same one, the
	// transaction could still commit after the next leader's read.
	Commit *Snapshot
}

// NewLeader takes over from the given state.
func NewLeader(cfg Config, now float64, s *Snapshot) *Leader {
	cfg.GraceSeconds, cfg.ReplanSeconds = cmp.Or(cfg.GraceSeconds, DefaultGraceSeconds), cmp.Or(cfg.ReplanSeconds, DefaultReplanSeconds)
	cfg.DeadlineSeconds = cmp.Or(cfg.DeadlineSeconds, DefaultDeadlineSeconds)
	s = s.takenOverAt(now)
	l := &Leader{
		knowledge: knowledge{Config: cfg, snapshot: s, members: members{desks: map[uint64]*deskView{}, ranAt: now}},
		agenda:    newAgenda(now, s.State.Active.finding()),
		step:      step{began: now, firstBegan: now},
	}
	l.tookOverAt = now
	l.join()
	if s.Active != nil {
		recordActivation(l.History, s)
	}
	for _, layout := range s.layouts() {
		for ap := range layout.Shares {
			l.Expect(now, int32(ap))
		}
	}
	return l
}

// join points its parts at each other.
func (l *Leader) join() {
	l.agenda.knowledge = &l.knowledge
	l.step.knowledge, l.step.agenda = &l.knowledge, &l.agenda
	l.jobs = jobs{&l.knowledge, &l.agenda}
}

// SetCatalogue gives a digest of the set of tracks to place (0 for none), and whether an operator
// holds changes back. A chain that has begun goes on during a hold, and so does repair.
func (l *Leader) SetCatalogue(now float64, digest uint64, held bool) {
	if digest != l.catalogue {
		l.agenda.titleChanges.touch(now)
	}
	l.members.news.all = l.members.news.all || held != l.held
	l.catalogue, l.held = digest, held
}

// Summary takes a desk's summary.
func (l *Leader) Summary(now float64, s *Summary) Ack {
	have := l.members.summary(now, s)
	// Orders that wait at a desk are still being handed out, until it has had time to turn its access points away.
	if s.Lags && l.members.desks[s.Desk].holds > 0 && now-l.step.began < lagSeconds+reconnectSeconds {
		l.members.takenAt = now
	}
	return Ack{Have: have, Ask: l.step.poll.asked, Seq: l.snapshot.State.Seq}
}

// CameOrWent reports whether the last Step may have changed the health of any access point.
func (l *Leader) CameOrWent() bool { return l.cameOrWent }

// Step gives what is to be done now, which is usually nothing.
func (l *Leader) Step(now float64) Step {
	l.members.news.all = l.members.news.all || l.census.stale
	l.cameOrWent = l.members.review(now)
	if layout := cmp.Or(l.snapshot.Active, l.snapshot.Pending); layout != nil && l.cameOrWent {
		l.members.noticeBlindness(now, layout)
	}
	l.agenda.followFleet(now)
	l.members.news.end()
	l.agenda.noteCatalogue(now)
	l.purges.note(now)
	if l.aside.finished && !l.agenda.planWanted(now) {
		l.aside = aside{}
	}
	if l.committing != nil {
		return Step{}
	}
	if l.job != nil {
		repair := l.overtake(now)
		l.job = cmp.Or(repair, l.job)
		return Step{Job: repair}
	}
	if l.next == nil && l.snapshot.Pending != nil && l.inEra() {
		if layout, entry := l.step.toActivate(); layout != nil {
			l.next, l.downAtActivation = l.activation(now, layout, *entry), l.knownDown()
		}
	}
	if l.next != nil {
		l.committing, l.next = l.next, nil
		return Step{Commit: l.committing}
	}
	l.job = l.choose(now)
	return Step{Job: l.job}
}

func (l *Leader) nextSeq() duty.Seq {
	seq := l.snapshot.State.Seq
	return duty.Seq{Era: max(seq.Era, l.Era), Count: seq.Count + 1}
}

func (l *Leader) activation(now float64, layout *Layout, entry Entry) *Snapshot {
	state := *l.snapshot.State
	entry.Since, entry.Record.Signature = now, l.Sign(entry.Record.Message())
	if !layout.rises {
		entry.Pressed = nil
	}
	entry.Found = nil
	entry.closeSteps(now)
	// A rollback goes back to a whole plan, as it last stood before the next one began.
	newPlan := !entry.Reason.Repair() && entry.Reason != ReasonRestore || layout.Table.InChain()
	// The rest of a release is a part of it.
	if l.snapshot.Active != nil && !l.snapshot.underWay() && newPlan && entry.Basis.Reason != ReasonRest {
		state.Earlier = append([]Entry{*state.Active}, state.Earlier[:min(len(state.Earlier), keptEarlier-1)]...)
		if slices.Equal(state.Earlier[0].Disks, entry.Disks) {
			state.Earlier[0].Disks = nil
		}
	}
	state.Seq, state.Active, state.Pending = l.nextSeq(), &entry, nil
	return &Snapshot{State: &state, Active: layout}
}

// SignAnew has the first Step commit the active record with this leader's signature, unless it has that.
// After a rotation of the keys, that is how access points come to show one which tablets accept.
func (l *Leader) SignAnew() {
	if l.snapshot.Active == nil {
		return
	}
	state, entry := *l.snapshot.State, *l.snapshot.State.Active
	entry.Record.Signature = l.Sign(entry.Record.Message())
	if slices.Equal(entry.Record.Signature, state.Active.Record.Signature) {
		return
	}
	state.Seq, state.Active = l.nextSeq(), &entry
	l.next = &Snapshot{State: &state, Active: l.snapshot.Active, Pending: l.snapshot.Pending}
}

// Committed says that the last Step's Commit is in place.
func (l *Leader) Committed(now float64) {
	before := l.snapshot
	l.snapshot, l.committing = l.committing, nil
	l.census.stale = true
	l.lookForPurged()
	l.lookForRepublished()
	if l.snapshot.Active != before.Active {
		recordActivation(l.History, l.snapshot, l.downAtActivation...)
		l.agenda.activated(now, l.snapshot.State.Active, l.snapshot.Active.doesWithout(before.Active))
	}
	if l.snapshot.Pending != before.Pending {
		l.step.begin(now, before.State.Pending)
	}
}

// Finished takes a job that has been run. It gives the job's error, or an error if a command or a cut's
// repair has taken the job's place. A placement that the job made is committed by the next Step, unless the job was set aside.
func (l *Leader) Finished(now float64, j *Job) error {
	switch {
	case j == l.aside.job:
		return l.finishAside(j)
	case j.overtaken:
		return ErrOvertaken
	case j != l.job:
		return errors.New("another command took this one's place")
	}
	l.job = nil
	if j.resumes {
		l.aside = aside{}
	}
	if j.err != nil {
		if !j.commanded {
			l.problem, l.retryAt = j.err, now+5
		}
		return j.err
	}
	l.problem = nil
	l.agenda.finished(now, j)
	l.members.news.all = true
	state := *l.snapshot.State
	switch {
	case j.concludes:
		l.step.conclusion.made = j
	case j.layout != nil:
		entry := j.entry
		state.Seq = l.nextSeq()
		entry.From = state.Seq
		if !j.carriesOn {
			entry.Since = now
		}
		state.Last, state.Pending = entry.Record.Number, &entry
		l.next = &Snapshot{State: &state, Active: l.snapshot.Active, Pending: j.layout}
	case state.Active != nil && !j.entry.Reason.Repair():
		l.next = l.keepingActive(&j.entry)
	case state.Active != nil:
		l.next = l.savingFinding()
		if j.repairsAll() && j.short.Copies == 0 && !l.countsOnRetired() {
			l.History.Record(history.Event{Kind: history.Repaired, Digest: history.Short(l.snapshot.Active.Digest), Exempt: j.exempt})
		}
	}
	return nil
}

// keepingActive gives the state after a plan that has found the active placement the best for its basis.
func (l *Leader) keepingActive(planned *Entry) *Snapshot {
	state, entry := *l.snapshot.State, *l.snapshot.State.Active
	entry.Basis, entry.Disks, entry.Deferred = planned.Basis, planned.Disks, 0
	entry.MoreSteps = false
	state.Active = &entry
	if state.Pending != nil {
		state.Seq, state.Pending = l.nextSeq(), nil
	}
	return &Snapshot{State: &state, Active: l.snapshot.Active}
}

// Command asks for a plan now.
type Command struct {
	// DryRun changes nothing. Don't pass its job to Finished.
	DryRun bool
	// SingleSwitch forbids a chain. Without the room, the job ends with plan.ErrNoRoom.
	SingleSwitch bool
	// DeadlineSeconds, if not zero, takes the place of the leader's.
	DeadlineSeconds float64
	// Rollback goes back to the plan To of State.Earlier, or to the newest there if To is zero.
	Rollback bool
	To       placement.Number
}

// ErrBusy means that a command can't be taken now, but can be a little later.
var ErrBusy = errors.New("the leader is busy")

// Command gives the job that carries a command out. Its placement replaces any that is pending.
func (l *Leader) Command(now float64, c Command) (*Job, error) {
	blind := l.census.suspect || l.census.up == 0
	switch {
	case l.committing != nil || l.next != nil || !l.inEra():
		return nil, fmt.Errorf("%w committing a placement", ErrBusy)
	case blind && now < l.tookOverAt+SilentSeconds:
		return nil, fmt.Errorf("%w taking over", ErrBusy)
	case blind:
		return nil, errors.New("most access points are out of reach")
	case l.restoring() && !c.DryRun:
		return nil, fmt.Errorf("%w rolling the restored placement out", ErrBusy)
	case l.snapshot.continuing() && !c.DryRun:
		return nil, errors.New("a chain of placements is being rolled out: wait for its end")
	case l.agenda.repairsCut(now) && !c.DryRun:
		return nil, fmt.Errorf("%w repairing a cut", ErrBusy)
	}
	j := l.jobs.planJob(now, l.agenda.planReason())
	j.commanded, j.dryRun, j.entry.SingleSwitch = true, c.DryRun, c.SingleSwitch
	if c.DeadlineSeconds > 0 && !l.snapshot.continuing() {
		j.setCommandedDeadline(c.DeadlineSeconds)
	}
	if c.Rollback {
		earlier := l.snapshot.State.Earlier
		i := slices.IndexFunc(earlier, func(e Entry) bool { return c.To.IsZero() || e.Record.Number == c.To })
		if i < 0 {
			return nil, fmt.Errorf("no such earlier placement: only the last %d plans are kept", keptEarlier)
		}
		j.back, j.entry.Reason, j.entry.Basis.Reason = &earlier[i], ReasonRollback, ReasonRollback
		j.entry.Deadline, j.resized = nil, j.entry.Disks.resizedSince(l.snapshot.State.earlierDisks(i))
		if j.announced {
			j.entry.Basis.At = l.basis().At // It is no plan for them, so one is still due.
		}
		// It undoes what has been planned. What a hold keeps back is still to be planned when that ends.
		if l.held {
			j.entry.Basis.Catalogue = cmp.Or(l.snapshot.State.Pending, l.snapshot.State.Active).Basis.Catalogue
		}
	}
	if !c.DryRun {
		l.job, l.aside = j, aside{}
	}
	return j, nil
}
