package rollout

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

// horizons gives, for each reason, the seconds of idle backhaul that one placement may ask for.
var horizons = map[Reason]float64{ReasonApproaches: 200, ReasonEarly: 1800, ReasonBulk: 12 * 3600}

// largestClaim bounds the disk, and the bytes a second, of one that was registered without them.
const largestClaim = 1 << 44

// Job makes a placement and stores it. It holds copies of all that it needs, so it runs outside the
// leader's lock.
type Job struct {
	history history.Sink
	active  *Layout
	// entry describes the placement to be made.
	entry Entry
	// began is when the leader gave it out.
	began float64

	// down, capacity and idle describe each access point. Capacity is -1 where it is unknown.
	down           []bool
	capacity, idle []int64
	// These are as in plan.Fleet.
	stuck, behind, away []bool
	slow                []int32
	lacking             map[int]int64
	// emptied lists the access points whose active share is of no use.
	emptied []int32
	// former is as in plan.Fleet.
	former map[int]*placement.Share
	// leaving lists the retired ones whose copies a repair replaces. They serve them until it has.
	leaving []int32
	// resized and announced are as in plan.Change.
	resized, announced bool
	// missing is as in plan.Fleet.
	missing map[chunk.ID]bool
	// awaited is as in plan.Fleet.
	awaited []int32
	// catalogue is the digest of the one that it plans with.
	catalogue uint64

	// displaced is a pending plan that a repair replaces, and carries on as a chain so that its filling is kept.
	displaced      *Layout
	displacedEntry *Entry
	// resumes says that the displaced plan is one that was set aside, so the chain begins even with nothing to repair.
	resumes bool
	// overtaken says that a repair has taken its place. Only the leader uses it, and Run does not.
	overtaken bool

	// plansAnew says that it makes a new plan, which can take minutes, and no link of a chain that has begun.
	plansAnew bool
	// continuesSteps says that it makes the active plan's next step. stepSeconds is the time for that, or for a new plan's first.
	continuesSteps bool
	stepSeconds    float64

	// disks and absent are as in the Entry and the Basis of a plan that ranks the lanes anew.
	disks  Disks
	absent []int32
	// kept, if not nil, is the plan whose cut-offs it may keep.
	kept *keptPlan

	commanded, dryRun bool
	back              *Entry
	// again is the placement to be given a new number, in place of planning. In it, each key of
	// verified is asked only for that encoded share, or is unconfirmed if there is none.
	again    *Layout
	verified map[int32][]byte
	// found has each access point's answer, if again is a search.
	found [][]byte
	// denied lists those of them that have all but what the origin can't give.
	denied []int32
	// purged, if not nil, tells the tracks that are to leave its placement. onlyPurges says that nothing else changes.
	purged     func(chunk.TrackID) bool
	onlyPurges bool
	// examines, if not zero, stands for the republished tracks that it is to rename if it can.
	examines uint64
	// concludes says that its placement is to be activated in place of the pending one, with no further round.
	concludes bool
	// carriesOn says that it takes over the time that the pending placement has had.
	carriesOn bool
	// keepings and unknownDisks are as the leader's methods of those names gave them.
	keepings     []placement.Keeping
	unknownDisks []int32

	// The results.
	layout        *Layout
	preview       Preview
	short, noRoom plan.Shortfall
	foundMissing  map[chunk.ID]bool
	exempt        []int32
	onExempt      Excused
	// gaveUpEarly says that superseding a round of the bulk has left early chunks short.
	gaveUpEarly bool
	err         error
}

// Preview is what a plan gains and costs.
type Preview struct {
	// MissBefore and MissAfter are the expected placement miss shares.
	MissBefore, MissAfter float64
	// Links placements fetch Bytes in about Seconds, of which the first takes FirstBytes and
	// FirstSeconds. With no links, the active placement is as good as any.
	Links                 int
	Bytes, FirstBytes     int64
	Seconds, FirstSeconds float64
	// To end within DeadlineSeconds, if that is not zero, it leaves Deferred bytes to later idle hours.
	DeadlineSeconds float64
	Deferred        int64
	// KeptCutOffs says that it moves only levels, which takes the planner seconds.
	KeptCutOffs bool
}

// Reason says what the job is for.
func (j *Job) Reason() Reason { return j.entry.Reason }

// Superseding reports whether the job only drops requirements, which takes no planning.
func (j *Job) Superseding() bool { return j.again != nil }

// repairsAll reports whether the job is to replace every missing copy, so that a repair has ended if it finds nothing to do.
func (j *Job) repairsAll() bool { return j.entry.Reason == ReasonBulk && len(j.awaited) == 0 }

// jobs copies what the leader knows into each Job.
type jobs struct {
	*knowledge
	agenda *agenda
}

func (js *jobs) nextNumber() placement.Number {
	last := js.snapshot.State.Last
	return placement.Number{Era: max(last.Era, js.Era), Serial: last.Serial + 1}
}

func (js *jobs) newJob(reason Reason) *Job {
	j := &Job{history: js.History, active: js.snapshot.Active, keepings: js.keepings()}
	if active := js.snapshot.State.Active; active != nil {
		j.entry = Entry{Basis: active.Basis, LostSince: active.LostSince, Link: active.Link, Links: active.Links, Later: active.Later}
		j.entry.Deadline, j.entry.Deferred = active.Deadline, active.Deferred
		j.entry.Disks, j.entry.NewTitles = active.Disks, active.NewTitles
		j.entry.MoreSteps, j.entry.Pressed = active.MoreSteps, active.Pressed
		j.entry.SingleSwitch = active.SingleSwitch && js.snapshot.continuing()
		if reason.Urgent() {
			j.entry.ShareBytes = active.ShareBytes
		}
	}
	j.entry.Reason, j.entry.Record.Number = reason, js.nextNumber()
	return j
}

// fleetJob gives a job that knows the state of each access point.
func (js *jobs) fleetJob(now float64, reason Reason) *Job {
	j := js.newJob(reason)
	j.began, j.catalogue, j.missing = now, js.catalogue, js.agenda.missing.barred(now)
	j.down, j.capacity, j.idle = make([]bool, js.registered), make([]int64, js.registered), make([]int64, js.registered)
	if reason.Urgent() {
		js.members.askedToRepair()
	}
	j.purged = js.purges.test
	j.former = map[int]*placement.Share{}
	usualIdle := js.usualIdle()
	for i := range js.registered {
		ap, m := int32(i), &js.members.all[i]
		j.down[i], j.capacity[i] = !js.usable(ap), js.disk(ap)
		if m.Report != nil {
			j.idle[i] = m.Report.Idle
		} else if !j.down[i] {
			j.idle[i] = usualIdle
		}
		if m.stalled() {
			j.idle[i] = 0
		}
		j.stuck = append(j.stuck, m.stalled())
		// Filling ahead never turns to the origin by itself, so it can wait for good for a chunk that its feeds lack.
		j.behind = append(j.behind, m.Report != nil && m.Report.Behind && now-m.filledAt < stallSeconds)
		if m.retired {
			j.capacity[i], j.idle[i] = 0, 0
		}
		if reason.Repair() && js.leaving(ap) {
			j.down[i], j.leaving = true, append(j.leaving, ap)
		} else if m.retired && j.down[i] || !j.down[i] && m.Report != nil && wiped(m.Report) {
			j.emptied = append(j.emptied, ap)
		}
		if m.blank && !j.down[i] && (js.held || js.snapshot.continuing()) {
			j.former[i] = j.active.Shares[ap]
		}
	}
	switch {
	case js.census.out == 0:
		j.entry.LostSince = 0
	case js.census.lost > 0 && (j.entry.LostSince == 0 || js.agenda.repaired == plan.Bulk):
		j.entry.LostSince = now
	}
	j.slow = js.slowAPs()
	j.entry.Slow = j.slow
	return j
}

// repairJob gives a job whose placement takes the place of any pending one.
func (js *jobs) repairJob(now float64, reason Reason) *Job {
	js.agenda.turn.toRepairs(now)
	js.agenda.roundYieldsTo = largerCut * max(js.census.lost, 1)
	j := js.fleetJob(now, reason)
	pending, entry := js.snapshot.Pending, js.snapshot.State.Pending
	j.entry.Progress = cmp.Or(entry, js.snapshot.State.Active).Progress
	if reason == ReasonBulk {
		j.awaited = js.agenda.awaited(now)
	}
	if pending == nil {
		return j
	}
	if !js.snapshot.pendingIsFilledAhead() && (!entry.Reason.Repair() || pending.Table.InChain()) {
		j.displaced, j.displacedEntry = pending, entry
	}
	return j
}

func (js *jobs) planJob(now float64, reason Reason) *Job {
	j := js.fleetJob(now, reason)
	if j.active != nil {
		j.lacking = js.lacking()
	}
	if js.snapshot.continuing() {
		return j
	}
	j.plansAnew, j.stepSeconds = true, shortStepSeconds
	j.kept = js.keptPlan(reason)
	j.entry.Link, j.entry.Basis = 0, Basis{Reason: reason, At: now, Catalogue: js.catalogue, APs: js.registered, Retired: js.retired}
	if reason == ReasonRest {
		j.entry.Basis.At = js.basis().At // The next scheduled plan keeps its hour.
	}
	j.entry.Deferred = 0
	seconds := js.agenda.timeFor(now, reason)
	if reason == ReasonPlan {
		seconds = js.notices.timeFor(now, js.basis(), seconds)
	}
	j.setDeadline(seconds)
	j.entry.Deadline = cmp.Or(js.commandedDeadline(now), j.entry.Deadline)
	j.announced = js.notices.areNewsTo(js.basis())
	js.notePlannedFleet(j)
	j.entry.Disks, j.entry.Basis.Absent = j.disks, j.absent
	for ap, down := range j.down {
		j.resized = j.resized || !down && js.resizing(int32(ap)) > 0
	}
	return j
}

// notePlannedFleet tells a job what it plans for, if it ranks the lanes anew.
func (js *jobs) notePlannedFleet(j *Job) {
	j.disks = js.disksFor(j)
	for ap, down := range j.down {
		j.away = append(j.away, js.staysInPlan(int32(ap)))
		if down && !j.away[ap] || js.members.all[ap].retired {
			j.absent = append(j.absent, int32(ap))
		}
	}
}

// followCatalogue keeps a basis from naming a catalogue that its placement may lack titles of. Every placement
// that the planner gives, but for a mere repair, leaves out the titles that are not live now. So if the job has
// taken its basis from an earlier plan, and the catalogue has changed since, a further plan is owed whatever it becomes.
func (j *Job) followCatalogue() {
	keepsTitles := j.entry.Reason.Repair() && j.displaced == nil
	if !keepsTitles && j.entry.Basis.Catalogue != j.catalogue {
		j.entry.Basis.Catalogue = noCatalogue
	}
}

func (js *jobs) supersedeJob(now float64, p *progress) *Job {
	j := js.newJob("")
	j.carriesOn = true
	j.denied = slices.DeleteFunc(slices.Clone(p.stuck), func(ap int32) bool { return !denied(js.members.all[ap].Report) })
	j.again, j.verified, j.entry = js.snapshot.Pending, map[int32][]byte{}, *js.snapshot.State.Pending
	j.entry.Record = placement.Record{Number: js.nextNumber()}
	j.unknownDisks, j.missing = js.unknownDisks(), js.agenda.missing.barred(now)
	j.found = js.answersToSearch()
	for i, share := range j.again.Shares {
		ap, m := int32(i), &js.members.all[i]
		if js.ready(ap) {
			continue
		}
		j.verified[ap] = nil
		if r := m.Report; r != nil && r.Pending == share.Digest() {
			j.entry.GivenUp.Bytes += r.PendingMissing
			if m.answers() && j.entry.GivenUp.Rounds == 0 {
				j.verified[ap] = r.Verified
			}
		}
		if len(j.verified[ap]) == 0 && j.entry.LostSince == 0 {
			j.entry.LostSince = now
		}
	}
	j.entry.GivenUp.APs += len(j.verified)
	if pending := js.snapshot.State.Pending; pending.isSearch() {
		j.entry.GivenUp = pending.GivenUp
	}
	j.entry.GivenUp.Rounds++
	return j
}
