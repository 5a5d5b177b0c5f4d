package rollout

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/plan"
)

// census compares the members with the active placement.
type census struct {
	// serving counts the access points that are not retired, and up those of them that are up.
	serving, up int
	// lost are required but unusable, back the reverse, and out are unusable with copies to replace.
	lost, back, out int
	// leaving counts those of out that are retired, so that no grace period brings them back.
	// Of those, draining still have a share.
	leaving, draining int
	// cramped counts those of back that are refilling a share which is too large.
	cramped int
	// cut counts the lost ones that went down just now.
	cut int
	// newcomers are usable, and no plan has considered them. The last plan still counts on the newlyRetired.
	newcomers, newlyRetired int
	// frozen counts those that are up and take no orders, and resized the usable ones whose disks the last plan was not made for.
	frozen, resized int
	// stale says that the fleet or the placements have changed since it was taken.
	stale bool
	// altered says that the active placement is not as planned.
	altered bool
	// suspect says that the leader can't see most of the fleet, so the fault is likely its own.
	suspect bool
	// quiet says that viewers leave most backhaul idle. It is measured only while something waits for that.
	quiet bool
}

// usable reports whether new placements may count on an access point. One that is unconfirmed must first
// have saved the active placement, and have refilled its share if it had lost much of that.
func (l *Leader) usable(ap int32) bool {
	m, active := &l.members.all[ap], l.snapshot.Active
	required := active != nil && active.Requires(ap)
	switch {
	case m.Health != Up:
		return m.Health == Unheard && required
	case m.frozen:
		return false
	case active == nil || int(ap) >= len(active.Shares):
		return true
	case required:
		return !wiped(m.Report) && !m.starved
	}
	// A share on an older table is not worth refilling if another is to come.
	outdated := active.behind[ap] && (bare(m.Report) || !wiped(m.Report))
	// The plan has another, or else its return brings a plan, unless a chain or a hold keeps that off.
	anotherComes := active.inGoal(ap) || !l.continuing() && !l.held
	// What the origin can't give will not come by waiting.
	refilled := m.Report.ActiveMissing <= shareBytes(m.Report)/100 || m.Report.Denied && !wiped(m.Report)
	return !m.Report.Seq.Less(l.snapshot.State.Active.From) && (refilled || m.blank || anotherComes && (outdated || tooLarge(m.Report)))
}

// reviewDisk notes whether an access point has come back with a new disk, after a release has outdated its share.
// That is judged when it first shows, since it begins to refill that share at once.
func (l *Leader) reviewDisk(ap int32, m *member) {
	const nearlyAll = 0.9
	active := l.snapshot.Active
	refilling := m.Health == Up && wiped(m.Report)
	outdated := refilling && bare(m.Report) && active != nil && int(ap) < len(active.Shares) && active.behind[ap]
	isNew := outdated && !m.refilling && float64(m.Report.ActiveMissing) > nearlyAll*float64(shareBytes(m.Report))
	m.refilling, m.blank = refilling, isNew || outdated && m.blank
}

func wiped(r *holder.Report) bool { return r.ActiveMissing > shareBytes(r)/10 }

// bare reports whether a wiped disk may be taken for empty, since it has little to keep and much to fetch.
func bare(r *holder.Report) bool { return r.ActiveMissing > max(shareBytes(r)/2, r.Capacity/10) }

// tooLarge reports whether the active share is larger than the disk, so that its refilling would never end.
func tooLarge(r *holder.Report) bool { return r.ActiveBytes > r.Capacity }

// shareBytes gives the size of an access point's active share. For an earlier release, that of its disk stands in.
func shareBytes(r *holder.Report) int64 { return cmp.Or(r.ActiveBytes, r.Capacity) }

// reviewOrders notes whether an access point takes orders. One with a read-only disk goes on reporting, and takes none.
func (l *Leader) reviewOrders(now float64, m *member) {
	active := l.snapshot.State.Active
	if m.Health != Up || active == nil || !m.Report.Seq.Less(l.snapshot.State.Seq) {
		m.tookOrder, m.frozen = now, false
		return
	}
	// While a fleet queues for its orders, no further one is judged.
	waited := now - m.tookOrder
	if !m.frozen {
		waited = min(waited, now-l.members.takenAt)
	}
	m.frozen = waited >= stuckSeconds && m.Report.Serving.Less(active.Record.Number)
}

func (l *Leader) takeCensus(now float64) {
	var c census
	active := l.snapshot.Active
	for i := range l.members.all[:l.registered] {
		ap, m := int32(i), &l.members.all[i]
		l.reviewOrders(now, m)
		l.reviewDisk(ap, m)
		if m.retired {
			leaving := l.leaving(ap)
			c.leaving += count(leaving)
			c.draining += count(l.draining(ap))
			c.out += count(leaving)
			c.lost += count(leaving && active.Requires(ap))
			c.newlyRetired += count(l.newlyRetired(ap))
			continue
		}
		usable := l.usable(ap)
		c.serving++
		c.up += count(m.Health == Up)
		c.frozen += count(m.frozen)
		c.resized += count(usable && l.resizing(ap) != 0)
		c.newcomers += count(usable && l.unplanned(ap))
		if active == nil || i >= len(active.Shares) {
			continue
		}
		c.lost += count(!usable && active.Requires(ap))
		c.cut += count(m.Health == Down && active.Requires(ap) && now-m.downAt < cutSeconds)
		c.back += count(usable && !active.Requires(ap))
		c.cramped += count(usable && !active.Requires(ap) && tooLarge(m.Report) && wiped(m.Report))
		c.out += count(!usable && active.holds[i])
	}
	c.altered = active != nil && active.altered
	c.suspect = active != nil && l.members.blindSince != 0
	c.quiet = active != nil && l.snapshot.State.Active.Deferred > 0 && l.quiet()
	if c.lost > l.census.lost || c.back > l.census.back || c.newcomers > l.census.newcomers {
		l.agenda.fleet.touch(now)
	}
	// A newcomer may have room for what had none, or for a chunk that all others hold.
	if c.newcomers > l.census.newcomers {
		l.agenda.repaired = min(l.agenda.repaired, plan.Early)
	}
	// Only the end of the bulk takes its share from one that is retired while it is unconfirmed.
	if c.leaving > l.census.leaving {
		l.agenda.repaired = min(l.agenda.repaired, plan.Early)
	}
	// One that fills again may have room too, and early chunks may be among those.
	recovered := l.reviewStalls(now, c.lost > l.census.lost)
	if recovered && c.lost == 0 {
		l.agenda.repaired = noStage
	}
	if !c.altered && c.out == 0 && l.snapshot.Pending == nil {
		l.agenda.missing = missing{}
	}
	l.census = c
}

// leaving reports whether a repair is to replace a retired access point's copies. While they can be
// had from it and a plan is on its way, that is left to the plan.
func (l *Leader) leaving(ap int32) bool {
	active := l.snapshot.Active
	if !l.members.all[ap].retired || active == nil || int(ap) >= len(active.holds) || !active.holds[ap] {
		return false
	}
	planComes := l.continuing() || !l.held && l.newlyRetired(ap)
	return !planComes || !active.Requires(ap) || !l.usable(ap)
}

// draining reports whether an access point is leaving, and still has its share. It loses that once all is replaced.
func (l *Leader) draining(ap int32) bool {
	return l.leaving(ap) && !l.snapshot.Active.Shares[ap].IsEmpty()
}

// countsOnRetired reports whether the active placement still requires copies of a retired access point.
// No repair is complete until the plan that is on its way has moved them.
func (l *Leader) countsOnRetired() bool {
	active := l.snapshot.Active
	for ap, share := range active.Shares {
		if l.members.all[ap].retired && active.Requires(int32(ap)) && !share.IsEmpty() {
			return true
		}
	}
	return false
}

// newlyRetired reports whether the last plan took a retired access point for a member, and gave it a share.
func (l *Leader) newlyRetired(ap int32) bool {
	active := l.snapshot.Active
	if active == nil || int(ap) >= len(active.Planned) || active.Planned[ap].IsEmpty() {
		return false
	}
	_, absent := slices.BinarySearch(l.basis().Absent, ap)
	return !absent
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (l *Leader) basis() *Basis {
	if active := l.snapshot.State.Active; active != nil {
		return &active.Basis
	}
	return l.agenda.idleBasis
}

// unplanned reports whether the last plan was made without an access point. The lanes that it may have
// kept since are no plan: after a large release they are next to nothing.
func (l *Leader) unplanned(ap int32) bool { return l.basis().without(ap) }

// without reports whether a plan was made without an access point. No basis stands for no plan.
func (b *Basis) without(ap int32) bool {
	return b == nil || int(ap) >= b.APs || listed(b.Absent, ap)
}
