package rollout

import (
	"math"
	"os"
	"slices"
	"strconv"

	"velmora.example/roadside.git/internal/holder"
)

const (
	// stuckSeconds without progress makes an access point a straggler.
	stuckSeconds = 45
	// patienceSeconds is what a step gets beyond its time. In mid-chain it is linkPatienceSeconds, since
	// the next link asks again for what is let off.
	patienceSeconds     = 30
	linkPatienceSeconds = 5
	// answerSeconds is how long a straggler has to say what it has verified.
	answerSeconds = 5
)

// stragglers follows the end of one pending placement's rollout.
type stragglers struct {
	began float64
	// tailSince is when few were left filling, and askedAt when the unready ones were asked. Each is
	// 0 until then.
	tailSince, askedAt float64
	asked              []int32
	mostWorking        int
	// silent of those have yet to answer, and answeredAt is when that last changed.
	silent     int
	answeredAt float64
}

// progress sorts the access points that the pending placement requires.
type progress struct {
	required int
	// Those that are not ready are moving, stuck or absent.
	moving, stuck, down []int32
}

// absent reports whether an access point is down, or has lost so much that it is as good as down.
func (l *Leader) absent(ap int32) bool {
	m := &l.members.all[ap]
	return m.Health == Down || m.Health == Up && wiped(m.Report) && !l.usable(ap)
}

// stuckAfter gives how long an access point may show no progress. Only whole chunks show, and a slow
// backhaul brings a few side by side.
func (l *Leader) stuckAfter(r *holder.Report) float64 {
	const chunks, most = 4, 300
	if r == nil || r.Idle <= 0 {
		return stuckSeconds
	}
	return min(max(chunks*float64(l.snapshot.Pending.chunkBytes)/float64(r.Idle), stuckSeconds), most)
}

func (l *Leader) progress(now float64) (p progress) {
	for i := range l.snapshot.Pending.Shares {
		ap, m := int32(i), &l.members.all[i]
		if !l.snapshot.Pending.Requires(ap) {
			continue
		}
		p.required++
		switch {
		case l.ready(ap):
		case l.absent(ap):
			p.down = append(p.down, ap)
		case now-max(m.progressed, m.doubtedAt, l.stragglers.began, l.members.takenAt) >= l.stuckAfter(m.Report):
			p.stuck = append(p.stuck, ap)
		default:
			p.moving = append(p.moving, ap)
		}
	}
	return p
}

// unstick gives a job that replaces the pending placement, once waiting for it no longer pays.
func (l *Leader) unstick(now float64) *Job {
	s, entry, p := &l.stragglers, l.snapshot.State.Pending, l.progress(now)
	// With this much to give up, the plan is at fault, or the origin. But after a restore the
	// disks may be full of a placement that the origin has forgotten, and only a switch frees them.
	// So may those that lost a part of their share, which the plan took for empty.
	active, intact := l.snapshot.Active, 0
	for _, ap := range p.stuck {
		r := l.members.all[ap].Report
		intact += count(r == nil || !wiped(r))
	}
	// A repair that is planned again keeps its titles, and nobody can fill one that has been purged.
	outdated := entry.Reason.Repair() && active != nil && l.basis().Catalogue != l.catalogue
	if intact*2 > p.required && active != nil && active.Number.Era >= l.Era && entry.GivenUp.Rounds == 0 && !outdated {
		return l.again(now)
	}
	if len(p.down)*2 > p.required && active == nil || !l.waitedEnough(now, &p) || l.anyInDoubt(now, &p) {
		return nil
	}
	if s.askedAt == 0 && entry.GivenUp.Rounds == 0 {
		s.askedAt = now
		for ap := range l.snapshot.Pending.Shares {
			if !l.ready(int32(ap)) && l.members.all[ap].Health == Up && !l.absent(int32(ap)) {
				s.asked = append(s.asked, int32(ap))
			}
		}
	}
	if l.answersDue(now) {
		return nil
	}
	l.noteStalls(now, p.stuck)
	l.noteOverdue(now, &p)
	return l.supersedeJob(now)
}

// answersDue reports whether those that were asked may yet say what they have verified. A round of a
// repair asks thousands, so they have longer while answers keep coming.
func (l *Leader) answersDue(now float64) bool {
	s, silent := &l.stragglers, 0
	for _, ap := range s.asked {
		m := &l.members.all[ap]
		silent += count(m.Health == Up && !l.ready(ap) && len(m.Report.Verified) == 0)
	}
	if silent != s.silent {
		s.silent, s.answeredAt = silent, now
	}
	return silent > 0 && now-s.answeredAt < answerSeconds && now-s.askedAt < patienceSeconds
}

func (l *Leader) waitedEnough(now float64, p *progress) bool {
	s, due := &l.stragglers, l.stepDeadline(now, p)
	switch {
	case len(p.moving) == 0 || s.askedAt != 0:
		return true
	case now-l.members.takenAt < answerSeconds:
		return false
	case l.snapshot.State.Pending.GivenUp.Rounds > 0:
		// A superseding placement asks nothing new, so its access points have only to answer.
		return now-s.began >= patienceSeconds/3
	}
	return now >= due || l.outOfTime(now)
}

func knob(name string, value float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return value
}

var (
	fixedPlan, fixedRepair   = knob("FIXED_PLAN", 0), knob("FIXED_REPAIR", 0)
	planLate, planMargin     = knob("PLAN_LATE", 0.25), knob("PLAN_MARGIN", 0.25)
	repairLate, repairMargin = knob("REPAIR_LATE", 0.45), knob("REPAIR_MARGIN", 0.05)
)

// stepDeadline gives the time at which the pending placement is superseded by what has been verified.
func (l *Leader) stepDeadline(now float64, p *progress) float64 {
	s, e := &l.stragglers, l.snapshot.State.Pending
	late, margin, patience, fixed := planLate, planMargin, float64(patienceSeconds), fixedPlan
	switch {
	case e.Reason.Repair() && l.census.out > 0:
		late, margin, patience, fixed = repairLate, repairMargin, roundSeconds, fixedRepair
	case !e.Reason.Repair() && e.Link < e.Links:
		patience = linkPatienceSeconds
	}
	due := math.Inf(1)
	if e.Reason.Repair() && l.census.out > 0 && l.roundStale() {
		due = e.Since + staleSeconds
	}
	if fixed > 0 {
		return min(due, e.Since+fixed*e.UsualSeconds+patience)
	}
	working := 0
	for _, ap := range p.moving {
		r := l.members.all[ap].Report
		working += count(r != nil && r.Pending == l.snapshot.Pending.Shares[ap].Digest() && r.PendingMissing > 0)
	}
	s.mostWorking = max(s.mostWorking, working)
	if float64(len(p.moving)) > late*float64(s.mostWorking) {
		s.tailSince = 0
	} else if s.tailSince == 0 {
		s.tailSince = now
	}
	if s.tailSince != 0 {
		due = min(due, s.tailSince+margin*(s.tailSince-e.Since)+patience)
	}
	if 2*len(p.moving) <= p.required && (l.census.lost > 0 || l.planWanted(now) || l.turnedSlow(p)) {
		due = min(due, l.due(patience))
	}
	return due
}

// secondsLeft estimates how long an access point needs for its pending share.
func secondsLeft(r *holder.Report) float64 {
	if r == nil {
		return 0
	}
	return float64(r.PendingMissing) / float64(max(r.Idle, 1))
}

// anyInDoubt reports whether superseding could take a sound access point for dead. Those that a fault
// at the origin silences go within a heartbeat of each other, and only then does that fault show.
func (l *Leader) anyInDoubt(now float64, p *progress) bool {
	return slices.ContainsFunc(slices.Concat(p.moving, p.stuck, p.down), func(ap int32) bool {
		m := &l.members.all[ap]
		return m.Health == Unheard || m.Health == Down && now-m.downAt < holder.HeartbeatSeconds
	})
}

// again gives a job that plans the pending placement afresh.
func (l *Leader) again(now float64) *Job {
	l.stragglers.began = now
	if reason := l.snapshot.State.Pending.Reason; reason.Repair() {
		return l.repairJob(now, reason)
	}
	return l.planJob(now, l.dueReason(now))
}
