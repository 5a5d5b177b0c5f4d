package rollout

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

// Run does the job. It calls input, if it has to plan, for the catalogue, the traffic and every
// registered access point, and changes nothing in that.
func (j *Job) Run(input func() (*plan.Input, error), blobs Blobs) (Preview, error) {
	var p *placement.Placement
	switch {
	case j.onlyPurges:
		p = j.again.Clone()
	case j.examines != 0:
		p, j.err = j.rename(input)
	case j.again != nil:
		p = j.reduce()
	default:
		p, j.err = j.plan(input, blobs)
	}
	if p != nil && j.err == nil && !j.dryRun {
		j.err = j.store(j.withoutPurged(p), blobs)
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
	brokeOff := j.keepFound(p)
	j.search(p, brokeOff)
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
	var pressed []int32
	if j.entry.Reason.Repair() {
		result, err = j.repair(in, fleet)
	} else {
		fleet.StepRates, pressed = press(in.APs, j.idle, j.slow, j.lackingOfSteps())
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
		j.entry.Pressed = laggards(in.APs, j.idle, result.Remaining)
		j.entry.Deferred += result.Deferred
		j.preview.Deferred = j.entry.Deferred
		if j.entry.Deadline != nil {
			j.preview.DeadlineSeconds = max(j.entry.Deadline.At-j.began, 0)
		}
		first, all := fillSeconds(in.APs, j.idle, j.slow, result)
		if result.Stepped {
			j.entry.Pressed = pressed
			j.describeStep(result.More, all-first)
		}
		j.preview.Links, j.preview.Bytes = j.entry.Links-j.entry.Link+1, j.entry.Bytes+j.entry.Later
		j.preview.FirstSeconds = first + switchSeconds
		j.preview.Seconds = all + switchSeconds*float64(j.preview.Links)
	}
	return result.Placement, nil
}

// survey brings the planner's input up to date with what the access points have reported.
func (j *Job) survey(in plan.Input) (*plan.Input, plan.Fleet) {
	in.APs = slices.Clone(in.APs[:min(len(in.APs), len(j.down))])
	fleet := plan.Fleet{Down: j.down[:len(in.APs)], Away: j.away, Slow: j.slow, Stuck: j.stuck, Behind: j.behind, Lacking: j.lacking}
	fleet.Missing, fleet.Former, fleet.Progress = j.missing, j.former, j.entry.Progress
	fleet.Awaited = j.awaited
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
	j.entry.Progress = result.Progress
	if j.resumes || result.Placement != nil && j.displaced != nil {
		return j.repairOnTheWay(in, fleet)
	}
	if result.Placement != nil || !j.repairsAll() {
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
	j.entry.Link, j.entry.Links, j.entry.MoreSteps = 0, j.displacedEntry.Links, j.displacedEntry.MoreSteps
	j.entry.SingleSwitch = j.displacedEntry.SingleSwitch
	j.entry.Later = j.displacedEntry.Bytes + j.displacedEntry.Later
	return plan.RepairToward(in, fleet, stages[j.entry.Reason], j.displaced.Placement)
}

func (j *Job) change() plan.Change {
	change := plan.Change{SingleSwitch: j.entry.SingleSwitch, Seconds: j.secondsToFill(), Rest: j.entry.Reason == ReasonRest, Resized: j.resized}
	change.TitlesOnly, change.Continues, change.Judged = j.titlesOnly(), j.continuesSteps, j.commanded
	change.StepSeconds, change.Announced = min(j.stepSeconds, change.Seconds), j.announced
	return change
}

func (j *Job) replan(in *plan.Input, fleet plan.Fleet, blobs Blobs) (result *plan.Result, err error) {
	change := j.change()
	// Only a chain that leads to a step has more steps after it, unless the planner gives another.
	j.entry.MoreSteps = j.entry.MoreSteps && j.active.Table.InChain()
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
		j.entry.Basis.Absent = slices.DeleteFunc(j.absentOrAway(), func(ap int32) bool {
			return int(ap) < len(change.Back.Planned) && !change.Back.Planned[ap].IsEmpty() && int(ap) < len(in.APs) && in.APs[ap].Disk > 0
		})
	}
	result, err = plan.Replan(in, fleet, change)
	if err != nil {
		return nil, err
	}
	j.preview.MissBefore, j.preview.MissAfter = result.MissBefore, result.MissAfter
	j.preview.KeptCutOffs = result.KeptCutOffs
	if result.KeptCutOffs {
		j.keepCutOffs()
	} else if j.continuesSteps { // A retirement or a shrunk disk has made a new plan of the step.
		j.entry.Disks, j.entry.Basis.Absent = j.disks, j.absent
	}
	return result, nil
}

func (j *Job) absentOrAway() (aps []int32) {
	for i, away := range j.away {
		if ap := int32(i); away || listed(j.entry.Basis.Absent, ap) {
			aps = append(aps, ap)
		}
	}
	return aps
}

func (j *Job) store(p *placement.Placement, blobs Blobs) error {
	if p.Number, p.Base = j.entry.Record.Number, (placement.Number{}); j.active != nil {
		p.Base = j.active.Number
	}
	index := j.keepLastCopies(p)
	encoded := p.Encode()
	if err := blobs.Put(encoded); err != nil {
		return err
	}
	j.layout = layoutOf(p, index, sha256.Sum256(encoded))
	j.layout.slow = j.entry.Slow
	j.entry.Record.Placement, j.entry.Record.Root = j.layout.Digest, p.Tree().Root()
	j.entry.NewTitles = j.newTitles(p.Table)
	if j.entry.ShareBytes == 0 {
		j.entry.ShareBytes = meanShare(p.Shares)
	}
	proposed := history.Event{Kind: history.Proposed, Digest: history.Short(j.layout.Digest), Placement: p, NewPlan: j.beginsPlan()}
	if j.concludes {
		proposed.Concludes = history.Short(j.again.Digest)
	}
	j.history.Record(proposed)
	return nil
}

// beginsPlan reports whether the job's placement has another goal than the active one.
func (j *Job) beginsPlan() bool {
	return j.plansAnew || j.continuesSteps && !j.preview.KeptCutOffs || j.entry.Reason == ReasonRestore
}

// newTitles gives Entry.NewTitles for a table. A chain's first placement settles them.
func (j *Job) newTitles(table *placement.Table) (titles []uint64) {
	switch {
	case !table.InChain() && !j.entry.MoreSteps:
		return nil
	case j.active == nil || j.active.Table.InChain():
		return j.entry.NewTitles
	}
	titles = slices.Clone(j.entry.NewTitles)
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
