package rollout

import (
	"slices"

	"velmora.example/roadside.git/internal/holder"
)

const (
	// stuckSeconds without progress makes an access point a straggler.
	stuckSeconds = 45
	// Once all but tailShare of the access points are ready, the rest get tailTime
	// as long again, and at least patienceSeconds.
	tailShare       = 0.05
	tailTime        = 0.1
	patienceSeconds = 30
	// A chain's links are long, so they get only linkTailTime. In mid-chain the least is
	// linkPatienceSeconds, since the next link asks again for what is let off.
	linkTailTime        = 0.05
	linkPatienceSeconds = 5
	// However many are left, up to half, they get only overdue times as long as was expected.
	overdue = 3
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
	s, entry := &l.stragglers, l.snapshot.State.Pending
	switch {
	case len(p.moving) == 0 || s.askedAt != 0:
		return true
	case now-l.members.takenAt < answerSeconds:
		s.tailSince = 0
		return false
	case entry.GivenUp.Rounds > 0:
		// A superseding placement asks nothing new, so its access points have only to answer.
		return now-s.began >= patienceSeconds/3
	case l.roundOver(now, p) || l.outOfTime(now):
		return true
	case len(p.moving)*2 <= p.required && now-entry.Since >= overdue*(entry.Seconds+patienceSeconds) && l.holdingUp(now, p):
		return true
	}
	return l.tailOver(now, p)
}

// tailOver reports whether few access points are still filling, those that are far behind aside, and
// they have had their time.
func (l *Leader) tailOver(now float64, p *progress) bool {
	s, entry := &l.stragglers, l.snapshot.State.Pending
	again, patience := tailTime, float64(patienceSeconds)
	if !entry.Reason.Repair() && entry.Links > 1 {
		again = linkTailTime
		if entry.Link < entry.Links {
			patience = linkPatienceSeconds
		}
	}
	behind := l.behind(now, p, patience)
	few := len(p.moving)-behind <= max(int(tailShare*float64(p.required)), 1) && len(p.moving) < p.required
	// A plan's titles wait for it, however few of its bytes are in.
	titlesWait := behind > 0 && !entry.Reason.Repair()
	if !few || !titlesWait && !l.holdingUp(now, p) {
		s.tailSince = 0
		return false
	}
	if s.tailSince == 0 {
		s.tailSince = now
	}
	if behind == len(p.moving) && !entry.Reason.Repair() {
		patience = linkPatienceSeconds // Being behind allows for the patience already.
	}
	// That time is only for those that can make it.
	left := s.tailSince + again*(s.tailSince-entry.Since) - now
	return now-s.tailSince >= patience && !slices.ContainsFunc(p.moving, func(ap int32) bool { return secondsLeft(l.members.all[ap].Report) < left })
}

// secondsLeft estimates how long an access point needs for its pending share.
func secondsLeft(r *holder.Report) float64 {
	if r == nil {
		return 0
	}
	return float64(r.PendingMissing) / float64(max(r.Idle, 1))
}

// holdingUp reports whether anything is gained by not waiting: most of the placement's bytes come
// on offer, or other work can begin.
func (l *Leader) holdingUp(now float64, p *progress) bool {
	var left int64
	for _, ap := range p.moving {
		if r := l.members.all[ap].Report; r != nil {
			// A part of a chunk is lost to superseding, so it counts for nothing.
			left += min(max(r.PendingMissing, l.snapshot.Pending.chunkBytes), largestClaim)
		}
	}
	return 2*left < l.snapshot.State.Pending.Bytes || l.census.lost > 0 || l.planWanted(now)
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
