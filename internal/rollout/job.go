package rollout

import (
	"cmp"
	"crypto/sha256"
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
	stuck, behind, plain []bool
	slow                 []int32
	lacking              map[int]int64
	// sharedLanes is as in plan.Input.
	sharedLanes bool
	// inherits says that republished tracks may take over the copies of their former versions.
	inherits bool
	// emptied lists the access points whose active share is of no use.
	emptied []int32
	// former is as in plan.Fleet.
	former map[int]*placement.Share
	// leaving lists the retired ones whose copies a repair replaces. They serve them until it has.
	leaving []int32
	// resized is as in plan.Change.
	resized bool
	// missing is as in plan.Fleet.
	missing map[chunk.ID]bool
	// progress is as in plan.Fleet, and a repair brings it up to date.
	progress plan.Progress
	// catalogue is the digest of the one that it plans with.
	catalogue uint64

	// displaced is a pending plan that a repair replaces, and carries on as a chain so that its filling is kept.
	displaced      *Layout
	displacedEntry *Entry

	commanded, dryRun, singleSwitch bool
	back                            *Entry
	// again is the placement to be given a new number, in place of planning. In it, each key of
	// verified is asked only for that encoded share, or is unconfirmed if there is none.
	again    *Layout
	verified map[int32][]byte
	// denied lists those of them that have all but what the origin can't give.
	denied []int32
	// purged, if not nil, tells the tracks that are to leave it.
	purged func(chunk.TrackID) bool
	// carriesOn says that it takes over the time that the pending placement has had.
	carriesOn bool
	// intact marks the access points that have all of their active share, and can keep single chunks of it.
	intact []bool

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
}

// Reason says what the job is for.
func (j *Job) Reason() Reason { return j.entry.Reason }

// Superseding reports whether the job only drops requirements, which takes no planning.
func (j *Job) Superseding() bool { return j.again != nil }

func (l *Leader) newJob(reason Reason) *Job {
	j := &Job{history: l.History, active: l.snapshot.Active}
	if active := l.snapshot.State.Active; active != nil {
		j.entry = Entry{Basis: active.Basis, LostSince: active.LostSince, Link: active.Link, Links: active.Links, Later: active.Later}
		j.entry.Deadline, j.entry.Deferred = active.Deadline, active.Deferred
		j.entry.Disks, j.entry.NewTitles = active.Disks, active.NewTitles
	}
	j.entry.Reason, j.entry.Record.Number = reason, l.nextNumber()
	return j
}

// fleetJob gives a job that knows the state of each access point.
func (l *Leader) fleetJob(now float64, reason Reason) *Job {
	j := l.newJob(reason)
	j.began, j.catalogue, j.missing = now, l.catalogue, l.agenda.missing.barred(now)
	j.down, j.capacity, j.idle = make([]bool, l.registered), make([]int64, l.registered), make([]int64, l.registered)
	j.progress = l.agenda.progress
	j.former = map[int]*placement.Share{}
	usualIdle := l.usualIdle()
	for i := range l.registered {
		ap, m := int32(i), &l.members.all[i]
		j.down[i], j.capacity[i] = !l.usable(ap), l.disk(ap)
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
		j.plain = append(j.plain, !m.readsSingles())
		if m.retired {
			j.capacity[i], j.idle[i] = 0, 0
		}
		if reason.Repair() && l.leaving(ap) {
			j.down[i], j.leaving = true, append(j.leaving, ap)
		} else if m.retired && j.down[i] || !j.down[i] && m.Report != nil && wiped(m.Report) {
			j.emptied = append(j.emptied, ap)
		}
		if m.blank && !j.down[i] && (l.held || l.continuing()) {
			j.former[i] = j.active.Shares[ap]
		}
	}
	switch {
	case l.census.out == 0:
		j.entry.LostSince = 0
	case l.census.lost > 0 && (j.entry.LostSince == 0 || l.agenda.repaired == plan.Bulk):
		j.entry.LostSince = now
	}
	j.slow = l.slowAPs()
	j.entry.Slow, j.sharedLanes = j.slow, !l.mayPlaceRungs()
	j.inherits = l.allRead(placement.RootsVersion)
	return j
}

// repairJob gives a job whose placement takes the place of any pending one.
func (l *Leader) repairJob(now float64, reason Reason) *Job {
	l.agenda.turn.toRepairs(now)
	j := l.fleetJob(now, reason)
	pending, entry := l.snapshot.Pending, l.snapshot.State.Pending
	if !l.continuing() && pending != nil && (!entry.Reason.Repair() || pending.Table.InChain()) {
		j.displaced, j.displacedEntry = pending, entry
	}
	return j
}

// mayPlaceRungs reports whether a table may have rungs, which older access points can't read. It waits
// for all that this leader has heard from, but not for a dead one that it hasn't. Once rungs are placed
// they stay, since one old spare must not have the city's disks filled twice over.
func (l *Leader) mayPlaceRungs() bool {
	if active := l.snapshot.Active; active != nil && active.Table.HasRungs() {
		return true
	}
	return l.allRead(placement.RungsVersion)
}

// allRead reports whether every access point that this leader has heard from reads a version of the table.
func (l *Leader) allRead(version uint8) bool {
	return !slices.ContainsFunc(l.members.all, func(m member) bool {
		return !m.retired && m.Report != nil && m.Report.TableVersion < version
	})
}

func (l *Leader) planJob(now float64, reason Reason) *Job {
	j := l.fleetJob(now, reason)
	if l.continuing() {
		j.lacking = l.lacking()
		return j
	}
	j.entry.Link, j.entry.Basis = 0, Basis{Reason: reason, At: now, Catalogue: l.catalogue, APs: l.registered, Retired: l.retired}
	if reason == ReasonRest {
		j.entry.Basis.At = l.basis().At // The next scheduled plan keeps its hour.
	}
	j.entry.Deferred = 0
	j.setDeadline(l.timeFor(now, reason))
	j.entry.Disks = newDisks(j.capacity)
	for ap, down := range j.down {
		j.resized = j.resized || !down && l.resizing(int32(ap)) > 0
		if down || l.members.all[ap].retired {
			j.entry.Basis.Absent = append(j.entry.Basis.Absent, int32(ap))
		}
	}
	return j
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

// restoreJob gives the restored placement a number of the new era. Access points and tablets may
// have seen numbers that the backup knows nothing of.
func (l *Leader) restoreJob() *Job {
	j := l.newJob(ReasonRestore)
	if j.again = l.snapshot.Active; j.again == nil {
		j.again, j.entry.Basis = l.snapshot.Pending, l.snapshot.State.Pending.Basis
		j.entry.Disks = l.snapshot.State.Pending.Disks
	}
	return j
}

func (l *Leader) supersedeJob(now float64, p *progress) *Job {
	j := l.newJob("")
	j.carriesOn = true
	j.denied = slices.DeleteFunc(slices.Clone(p.stuck), func(ap int32) bool { return !denied(l.members.all[ap].Report) })
	j.again, j.verified, j.entry = l.snapshot.Pending, map[int32][]byte{}, *l.snapshot.State.Pending
	j.entry.Record = placement.Record{Number: l.nextNumber()}
	j.intact = make([]bool, len(j.again.Shares))
	for i, share := range j.again.Shares {
		ap, m := int32(i), &l.members.all[i]
		j.intact[ap] = m.intact() && m.readsSingles()
		if !j.again.Requires(ap) || l.ready(ap) && m.Health != Down {
			continue
		}
		j.verified[ap] = nil
		if r := m.Report; r != nil && r.Pending == share.Digest() {
			j.entry.GivenUp.Bytes += r.PendingMissing
			if m.Health == Up && j.entry.GivenUp.Rounds == 0 {
				j.verified[ap] = r.Verified
			}
		}
		if len(j.verified[ap]) == 0 && j.entry.LostSince == 0 {
			j.entry.LostSince = now
		}
	}
	j.entry.GivenUp.Rounds++
	j.entry.GivenUp.APs += len(j.verified)
	return j
}

// Run does the job. It calls input, if it has to plan, for the catalogue, the traffic and every
// registered access point, and changes nothing in that.
func (j *Job) Run(input func() (*plan.Input, error), blobs Blobs) (Preview, error) {
	var p *placement.Placement
	switch {
	case j.purged != nil:
		p = j.again.WithoutTracks(j.purged)
	case j.again != nil:
		p = j.reduce()
	default:
		p, j.err = j.plan(input, blobs)
	}
	if p != nil && j.err == nil && !j.dryRun {
		j.err = j.store(p, blobs)
	}
	return j.preview, j.err
}

// reduce asks for no copy that is not stored, so the set of unready access points only shrinks.
func (j *Job) reduce() *placement.Placement {
	p := j.again.Clone()
	for ap, encoded := range j.verified {
		// The access point's word is taken only for a part of what it was asked.
		if verified, err := placement.DecodeShare(encoded, p.Table); err == nil && p.Shares[ap].Covers(verified) {
			p.Shares[ap] = verified
			continue
		}
		// It keeps its last share, unless it was to be emptied.
		if p.Unconfirmed[ap] = true; j.active != nil && !p.Shares[ap].IsEmpty() {
			p.Shares[ap] = j.active.Share(ap)
		} else {
			p.Shares[ap] = p.Table.Empty()
		}
	}
	j.findMissing(p)
	if j.active != nil && len(j.verified) > 0 {
		p.KeepLastCopies(j.again.index, j.active.index, func(ap int32) bool { return j.intact[ap] })
	}
	if j.entry.Reason == ReasonBulk {
		j.gaveUpEarly = plan.Short(p, p.Unconfirmed).EarlyCopies > plan.Short(j.again.Placement, p.Unconfirmed).EarlyCopies
	}
	return p
}

func (j *Job) plan(input func() (*plan.Input, error), blobs Blobs) (*placement.Placement, error) {
	given, err := input()
	if err != nil {
		return nil, err
	}
	in, fleet := j.survey(*given)
	var result *plan.Result
	if j.entry.Reason.Repair() {
		result, err = j.repair(in, fleet)
	} else {
		result, err = j.replan(in, fleet, blobs)
	}
	j.followCatalogue()
	if err != nil || result.Placement == nil {
		return nil, err
	}
	for ap, bytes := range result.Incoming {
		if j.entry.Bytes += bytes; ap < len(j.idle) && j.idle[ap] > 0 {
			j.preview.FirstSeconds = max(j.preview.FirstSeconds, float64(bytes)/float64(j.idle[ap]))
		}
	}
	j.entry.Seconds, j.entry.UsualSeconds = j.preview.FirstSeconds, fleet.UsualSeconds(result.Incoming)
	j.entry.More, j.preview.FirstBytes = result.More && j.entry.Reason.Repair(), j.entry.Bytes
	if !j.entry.Reason.Repair() {
		j.entry.Links, j.entry.Later = j.entry.Link+max(result.Links, 1), max(result.Bytes-j.entry.Bytes, 0)
		j.entry.Link++
		if j.entry.Reason != ReasonRest {
			j.entry.Pressed = laggards(in.APs, j.idle, result.Remaining)
		}
		j.entry.Deferred += result.Deferred
		j.preview.Deferred = j.entry.Deferred
		if j.entry.Deadline != nil {
			j.preview.DeadlineSeconds = max(j.entry.Deadline.At-j.began, 0)
		}
		j.preview.Links, j.preview.Bytes = max(result.Links, 1), j.entry.Bytes+j.entry.Later
		first, all := fillSeconds(in.APs, j.idle, j.slow, result)
		j.preview.FirstSeconds = first + switchSeconds
		j.preview.Seconds = all + switchSeconds*float64(j.preview.Links)
	}
	return result.Placement, nil
}

// survey brings the planner's input up to date with what the access points have reported.
func (j *Job) survey(in plan.Input) (*plan.Input, plan.Fleet) {
	in.APs = slices.Clone(in.APs[:min(len(in.APs), len(j.down))])
	in.SharedLanes = j.sharedLanes
	if !j.inherits {
		in.Heirs = nil
	}
	fleet := plan.Fleet{Down: j.down[:len(in.APs)], Slow: j.slow, Stuck: j.stuck, Behind: j.behind, Plain: j.plain, Lacking: j.lacking}
	fleet.Missing, fleet.Former, fleet.Progress = j.missing, j.former, j.progress
	horizon, limited := horizons[j.entry.Reason]
	for ap := range in.APs {
		// An access point can claim less than it was registered with, but no more.
		site := &in.APs[ap]
		if j.capacity[ap] >= 0 {
			site.Disk = min(j.capacity[ap], cmp.Or(site.Disk, largestClaim))
		}
		// The pace of a link goes by the median, which no one claim can move, so it needs no such cap.
		fleet.Idle = append(fleet.Idle, min(max(j.idle[ap], 0), largestClaim))
		j.idle[ap] = min(max(j.idle[ap], 0), cmp.Or(int64(site.Backhaul), largestClaim))
		if limited {
			fleet.Budget = append(fleet.Budget, int64(horizon*float64(j.idle[ap])))
		}
	}
	if j.active != nil {
		fleet.Active = j.active.Clone()
		for _, ap := range j.emptied {
			if int(ap) < len(fleet.Active.Shares) {
				fleet.Active.Shares[ap] = fleet.Active.Table.Empty()
			}
		}
	}
	return &in, fleet
}

func (j *Job) repair(in *plan.Input, fleet plan.Fleet) (*plan.Result, error) {
	result, err := plan.Repair(in, fleet, stages[j.entry.Reason])
	if err != nil {
		return nil, err
	}
	j.progress = result.Progress
	if result.Placement != nil && j.displaced != nil {
		return j.repairOnTheWay(in, fleet)
	}
	if result.Placement != nil || j.entry.Reason != ReasonBulk {
		return result, nil
	}
	j.exempt = result.Exempt
	j.short = plan.Short(fleet.Active, fleet.Down, j.exempt...)
	j.noRoom, j.onExempt = j.short, excusedCopies(fleet, j.exempt, j.short)
	if len(j.missing) > 0 {
		j.noRoom = plan.ShortBut(j.missing, fleet.Active, fleet.Down, j.exempt...)
	}
	// Only now has every copy of the retired access points been replaced.
	for _, ap := range j.leaving {
		if j.short.Copies == 0 && !j.active.Shares[ap].IsEmpty() {
			fleet.Active.Shares[ap] = fleet.Active.Table.Empty()
			result.Placement = fleet.Active
		}
	}
	return result, nil
}

// repairOnTheWay gives a repair that is also the start of a chain to the displaced plan.
func (j *Job) repairOnTheWay(in *plan.Input, fleet plan.Fleet) (*plan.Result, error) {
	j.entry.Basis, j.entry.Disks = j.displacedEntry.Basis, j.displacedEntry.Disks
	j.entry.Deadline, j.entry.Deferred = j.displacedEntry.Deadline, j.displacedEntry.Deferred
	j.entry.Link, j.entry.Links = 0, j.displacedEntry.Links
	j.entry.Later = j.displacedEntry.Bytes + j.displacedEntry.Later
	return plan.RepairToward(in, fleet, stages[j.entry.Reason], j.displaced.Placement)
}

func (j *Job) replan(in *plan.Input, fleet plan.Fleet, blobs Blobs) (result *plan.Result, err error) {
	change := plan.Change{SingleSwitch: j.singleSwitch, Seconds: j.secondsToFill(), Rest: j.entry.Reason == ReasonRest, Resized: j.resized}
	if j.back != nil {
		if change.Back, err = loadPlacement(j.back, blobs); err != nil {
			return nil, err
		}
		// Kept lanes are no share of the earlier plan. A retired one's stay, so that others take its copies over.
		for ap := range min(len(change.Back.Planned), len(in.APs)) {
			if j.back.Basis.without(int32(ap)) && in.APs[ap].Disk > 0 {
				change.Back.Planned[ap] = change.Back.Table.Empty()
			}
		}
		// The earlier plan has its share for one that is only down, so its return needs no other.
		j.entry.Basis.Absent = slices.DeleteFunc(j.entry.Basis.Absent, func(ap int32) bool {
			return int(ap) < len(change.Back.Planned) && !change.Back.Planned[ap].IsEmpty() && int(ap) < len(in.APs) && in.APs[ap].Disk > 0
		})
	}
	result, err = plan.Replan(in, fleet, change)
	if err != nil {
		return nil, err
	}
	j.preview.MissBefore, j.preview.MissAfter = result.MissBefore, result.MissAfter
	return result, nil
}

func (j *Job) store(p *placement.Placement, blobs Blobs) error {
	if p.Number, p.Base = j.entry.Record.Number, (placement.Number{}); j.active != nil {
		p.Base = j.active.Number
	}
	encoded := p.Encode()
	if err := blobs.Put(encoded); err != nil {
		return err
	}
	j.layout = NewLayout(p, sha256.Sum256(encoded))
	j.layout.slow = j.entry.Slow
	j.entry.Record.Placement, j.entry.Record.Root = j.layout.Digest, p.Tree().Root()
	j.entry.ShareBytes, j.entry.NewTitles = meanShare(p), j.newTitles(p.Table)
	j.history.Record(history.Event{Kind: history.Proposed, Digest: history.Short(j.layout.Digest), Placement: p})
	return nil
}

// newTitles gives Entry.NewTitles for a table. The first placement of a chain settles them.
func (j *Job) newTitles(table *placement.Table) (titles []uint64) {
	switch {
	case !table.InChain():
		return nil
	case j.active == nil || j.active.Table.InChain():
		return j.entry.NewTitles
	}
	placed := map[uint64]bool{}
	for _, e := range j.active.Table.Entries() {
		placed[e.Title] = placed[e.Title] || e.Count() > 0
	}
	for _, e := range table.Entries() {
		if !placed[e.Title] {
			titles = append(titles, e.Title)
		}
	}
	slices.Sort(titles)
	return slices.Compact(titles)
}

func meanShare(p *placement.Placement) int64 {
	const sample = 16
	var bytes, n int64
	for ap := 0; ap < len(p.Shares); ap += len(p.Shares)/sample + 1 {
		bytes, n = bytes+p.Shares[ap].Bytes(), n+1
	}
	return bytes / max(n, 1)
}
