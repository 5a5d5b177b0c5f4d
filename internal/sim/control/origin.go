package control

import (
	"errors"
	"math"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// The virtual seconds that the origin's own work takes. They are fixed, so that a run repeats.
const (
	planSeconds      = 60  // a re-plan makes two plans
	searchSeconds    = 120 // one that has too little time makes two or three, and seldom more
	levelsSeconds    = 10  // one that keeps the cut-offs
	repairSeconds    = 5   // also a later link of a chain
	supersedeSeconds = 2
	electionSeconds  = 5
)

// origin is the origin nodes, and their etcd.
type origin struct {
	*Plane
	// desks has nil for a node without power.
	desks  []*rollout.Desk
	starts uint64
	state  *rollout.Snapshot

	leader     *rollout.Leader
	leaderNode int
	notices    rollout.Notices
	electAt    float64
	jobs       []runningJob
	held       bool
	settled    bool
	// inGrace says that the leader only waits out a grace period, and asking that it waits for
	// stragglers' answers.
	inGrace, asking bool
}

// runningJob is one whose result the leader gets at a later time.
type runningJob struct {
	*rollout.Job
	ends float64
}

func newOrigin(p *Plane) *origin {
	first := &rollout.Entry{Record: placement.Record{Number: p.First.Number}, Reason: rollout.ReasonPlan, Link: 1, Links: 1}
	first.Basis = rollout.Basis{Reason: rollout.ReasonPlan, At: epoch, Catalogue: p.catalogue.digest, APs: len(p.aps)}
	state := &rollout.State{Seq: firstSeq, Last: p.First.Number, Active: first}
	o := &origin{Plane: p, desks: make([]*rollout.Desk, p.OriginNodes)}
	o.state = &rollout.Snapshot{State: state, Active: p.forecast}
	for node := range o.desks {
		o.setPower(node, true)
	}
	return o
}

var firstSeq = duty.Seq{Count: 1}

func (o *origin) setPower(node int, on bool) {
	if on && o.desks[node] == nil {
		o.starts++
		o.desks[node] = rollout.NewDesk(o.starts, o.record)
		o.desks[node].Set(o.state)
	} else if !on {
		o.desks[node] = nil
	}
	if o.leader != nil && (o.desks[o.leaderNode] == nil || o.nodesUp()*2 < len(o.desks)) {
		o.leader, o.jobs, o.electAt = nil, nil, o.now+electionSeconds
	}
}

func (o *origin) nodesUp() (n int) {
	for _, d := range o.desks {
		if d != nil {
			n++
		}
	}
	return n
}

// nodeFor gives the first node with power, counting from the given one, or -1.
func (o *origin) nodeFor(from int) int {
	for i := range o.desks {
		if node := (from + i) % len(o.desks); o.desks[node] != nil {
			return node
		}
	}
	return -1
}

// report is an access point's report of this step, if it sends one.
type report struct {
	duty.Report
	sent, verified bool
}

// eachAP calls do for every access point, side by side.
func (p *Plane) eachAP(do func(*accessPoint)) {
	parallel.For((len(p.aps)+block-1)/block, func(i int) {
		for ap := i * block; ap < min((i+1)*block, len(p.aps)); ap++ {
			do(&p.aps[ap])
		}
	})
}

func (p *Plane) gatherReports() {
	heard := p.origin.nodesUp() > 0
	p.eachAP(func(a *accessPoint) {
		r := &p.reports[a.index]
		if r.sent = heard && (a.news || p.now >= a.heartbeatAt) && a.connected() && !a.outdated; r.sent {
			r.Report, r.verified = a.report(), a.news && a.pending != nil && a.missing == 0
			a.news, a.heartbeatAt = false, p.now+duty.HeartbeatSeconds
		}
	})
}

// beginTerm has the leader hear the fleet for the last few seconds before now. Else the first event
// would meet a new leader, which gives a silent access point far longer.
func (o *origin) beginTerm() {
	now := o.now
	o.electAt = math.Inf(-1)
	for before := 2 * duty.HeartbeatSeconds; before > 0; before-- {
		o.now = now - float64(before)
		o.think()
	}
	o.now = now
}

// think hands the reports to the desks, and steps the leader.
func (o *origin) think() {
	now := epoch + o.now
	for i := range o.reports {
		r := &o.reports[i]
		if r.sent && r.verified {
			o.record(history.Event{Kind: history.Verified, AP: int32(i), Digest: history.Short(r.Pending)})
		}
		if node := o.nodeFor(i); r.sent && node >= 0 {
			o.desks[node].Report(now, int32(i), r.Report)
		}
	}
	o.lead(now)
}

func (o *origin) lead(now float64) {
	if o.leader == nil && o.now >= o.electAt && o.nodesUp()*2 > len(o.desks) {
		// No schedule: a simulation gives the planner no new measurements.
		cfg := rollout.Config{Sign: func([]byte) []byte { return nil }, GraceSeconds: o.GraceSeconds, ReplanSeconds: math.Inf(1), History: o.record}
		cfg.DeadlineSeconds = o.DeadlineSeconds
		o.leader, o.leaderNode = rollout.NewLeader(cfg, now, o.state), o.nodeFor(0)
		o.leader.SetFleet(len(o.aps), nil)
	}
	for _, d := range o.desks {
		if d == nil {
			continue
		}
		if summary := d.Summary(now); o.leader != nil {
			ack := o.leader.Summary(now, &summary)
			o.asking = len(ack.Ask) > 0
			d.Ack(ack)
		}
	}
	if o.leader == nil {
		o.settled = o.nodesUp()*2 < len(o.desks)
		return
	}
	o.leader.SetCatalogue(now, o.catalogue.digest, o.held || o.skipsRest())
	o.followNotices(now)
	o.finishJobs(now)
	switch step := o.leader.Step(now); {
	case step.Job != nil:
		o.run(step.Job)
	case step.Commit != nil:
		o.commit(step.Commit)
	case o.held && len(o.jobs) == 0:
		if job, err := o.leader.Command(now, rollout.Command{SingleSwitch: true}); err == nil {
			o.run(job)
		}
	}
	o.review(now)
}

// skipsRest reports whether to hold new plans back, since the next would be a release's rest.
func (o *origin) skipsRest() bool {
	active := o.state.State.Active
	return o.SkipRest && active.Deferred > 0 && active.Basis.Catalogue == o.catalogue.digest
}

func (o *origin) review(now float64) {
	if o.settled, o.inGrace = false, false; len(o.jobs) > 0 || o.state.Pending != nil && !o.meter.stalled(o.now) {
		return
	}
	status := o.leader.Status(now)
	o.inGrace = status.Settled && status.Repair != nil && status.Repair.Stage == "grace"
	o.settled = status.Settled && !o.inGrace && !o.held && len(o.meter.downAt) == 0 || status.Problem != "" && o.meter.stalled(o.now)
}

// run works the job out at once. The leader gets the result when its time has passed.
func (o *origin) run(job *rollout.Job) {
	preview, _ := job.Run(o.input, discard{}) // Finished gives the error.
	var seconds float64
	switch {
	case job.Superseding():
		seconds = supersedeSeconds
	case job.Reason().Repair() || o.state.Active.Table.InChain():
		seconds = repairSeconds
	case preview.KeptCutOffs:
		seconds = levelsSeconds
	case preview.Deferred > 0:
		seconds = searchSeconds
	default:
		seconds = planSeconds
	}
	o.jobs = append(o.jobs, runningJob{job, o.now + seconds})
}

// finishJobs hands the leader those whose time has passed.
func (o *origin) finishJobs(now float64) {
	var running []runningJob
	for _, job := range o.jobs {
		if o.now < job.ends {
			running = append(running, job)
			continue
		}
		err := o.leader.Finished(now, job.Job)
		if !errors.Is(err, rollout.ErrOvertaken) {
			o.err = errors.Join(o.err, err)
		}
	}
	o.jobs = running
}

func (o *origin) commit(s *rollout.Snapshot) {
	if s.Active != o.state.Active {
		o.meter.activated(o.Plane, o.state.State.Pending.Since, s)
	}
	o.meter.committed(s)
	if e := s.State.Pending; e != nil && e.Basis.Catalogue == o.catalogue.digest {
		o.held = false
	}
	o.state = s
	o.leader.Committed(epoch + o.now)
	for _, d := range o.desks {
		if d != nil {
			d.Set(s)
		}
	}
}

// discard stores no placement: the nodes share the leader's snapshots, and nothing rolls back.
type discard struct{}

func (discard) Put([]byte) error                     { return nil }
func (discard) Get(placement.Digest) ([]byte, error) { return nil, errors.ErrUnsupported }
