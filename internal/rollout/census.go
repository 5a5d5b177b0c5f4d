package rollout

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/model/duty"
)

// tally compares some members with the active placement. One member's fits in bytes.
type tally[N int | int8] struct {
	// serving counts the access points that are not retired, and up those of them that are up.
	serving, up N
	// lost are required but unusable, back the reverse, and out are unusable with copies to replace.
	lost, back, out N
	// leaving counts those of out that are retired, so that no grace period brings them back.
	// Of those, draining still have a share.
	leaving, draining N
	// cramped counts those of back that are refilling a share which is too large.
	cramped N
	// cut counts the lost ones that went down just now, and furtherCut those of them that are news.
	cut, furtherCut N
	// newcomers are usable, and no plan has considered them. The last plan still counts on the newlyRetired.
	newcomers, newlyRetired N
	// frozen counts those that are up and take no orders, and grown and shrunk the usable ones whose disks the last plan was not made for.
	frozen, grown, shrunk N
}

// census is the tally of all members, and what follows from it.
type census struct {
	tally[int]
	// stale says that the fleet or the placements have changed since it was taken.
	stale bool
	// altered says that the active placement is not as planned.
	altered bool
	// suspect says that the leader can't see most of the fleet, so the fault is likely its own.
	suspect bool
}

// sound reports whether an access point is fit to be counted on. One that is unconfirmed must first
// have saved the active placement, and have refilled its share if it had lost much of that.
func (k *knowledge) sound(ap int32) bool {
	m, active := &k.members.all[ap], k.snapshot.Active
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
	anotherComes := active.inGoal(ap) || !k.snapshot.continuing() && !k.held
	// What the origin can't give will not come by waiting.
	refilled := m.Report.ActiveMissing <= shareBytes(m.Report)/100 || m.Report.Denied && !wiped(m.Report)
	return !m.Report.Seq.Less(k.snapshot.State.Active.From) && (refilled || m.blank || anotherComes && (outdated || tooLarge(m.Report)))
}

// reviewDisk notes whether an access point has come back with a new disk, after a release has outdated its share.
// That is judged when it first shows, since it begins to refill that share at once.
func (k *knowledge) reviewDisk(ap int32, m *member) {
	const nearlyAll = 0.9
	active := k.snapshot.Active
	refilling := m.Health == Up && wiped(m.Report)
	outdated := refilling && bare(m.Report) && active != nil && int(ap) < len(active.Shares) && active.behind[ap]
	isNew := outdated && !m.refilling && float64(m.Report.ActiveMissing) > nearlyAll*float64(shareBytes(m.Report))
	// If most of the share was withdrawn, it lacks nothing and holds next to nothing.
	hasLittleToRefill := m.Health == Up && !refilling && active != nil && m.Report.Serving == active.Number &&
		active.isOutdatedAndLost(ap, m.Report) && m.Report.ActiveBytes <= m.Report.Capacity/10
	m.refilling, m.blank = refilling, isNew || outdated && m.blank || hasLittleToRefill
}

func wiped(r *duty.Report) bool { return r.ActiveMissing > shareBytes(r)/10 }

// bare reports whether a wiped disk may be taken for empty, since it has little to keep and much to fetch.
func bare(r *duty.Report) bool { return r.ActiveMissing > max(shareBytes(r)/2, r.Capacity/10) }

// tooLarge reports whether the active share is larger than the disk, so that its refilling would never end.
func tooLarge(r *duty.Report) bool { return r.ActiveBytes > r.Capacity }

// shareBytes gives the size of an access point's active share. For an earlier release, that of its disk stands in.
func shareBytes(r *duty.Report) int64 { return cmp.Or(r.ActiveBytes, r.Capacity) }

// reviewOrders notes whether an access point takes orders. One with a read-only disk goes on reporting, and takes none.
func (k *knowledge) reviewOrders(now float64, m *member) {
	active := k.snapshot.State.Active
	if m.Health != Up || active == nil || !m.Report.Seq.Less(k.snapshot.State.Seq) {
		m.tookOrder, m.frozen = now, false
		return
	}
	// While a fleet queues for its orders, no further one is judged.
	waited := now - m.tookOrder
	if !m.frozen {
		waited = min(waited, now-k.members.takenAt)
	}
	m.frozen = waited >= stuckSeconds && m.Report.Serving.Less(active.Record.Number)
}

// replace takes a member's former part out of the census, and puts its new one in.
func (c *census) replace(was, is *tally[int8]) {
	c.serving += int(is.serving - was.serving)
	c.up += int(is.up - was.up)
	c.lost += int(is.lost - was.lost)
	c.back += int(is.back - was.back)
	c.out += int(is.out - was.out)
	c.leaving += int(is.leaving - was.leaving)
	c.draining += int(is.draining - was.draining)
	c.cramped += int(is.cramped - was.cramped)
	c.cut += int(is.cut - was.cut)
	c.furtherCut += int(is.furtherCut - was.furtherCut)
	c.newcomers += int(is.newcomers - was.newcomers)
	c.newlyRetired += int(is.newlyRetired - was.newlyRetired)
	c.frozen += int(is.frozen - was.frozen)
	c.grown += int(is.grown - was.grown)
	c.shrunk += int(is.shrunk - was.shrunk)
}

// tallyOf gives a member's part of the census, and notes its loss.
func (k *knowledge) tallyOf(now, emergencyGap float64, ap int32) (t tally[int8]) {
	one := func(is bool) int8 { return int8(count(is)) }
	m, active := &k.members.all[ap], k.snapshot.Active
	if m.retired {
		leaving := k.leaving(ap)
		t.leaving, t.out, t.lost = one(leaving), one(leaving), one(leaving && active.Requires(ap))
		t.draining, t.newlyRetired = one(k.draining(ap)), one(k.newlyRetired(ap))
		return t
	}
	usable := k.usable(ap)
	t.serving, t.up, t.frozen = 1, one(m.Health == Up), one(m.frozen)
	resizing := k.resizing(ap)
	t.grown, t.shrunk, t.newcomers = one(usable && resizing > 0), one(usable && resizing < 0), one(usable && k.unplanned(ap))
	if active == nil || int(ap) >= len(active.Shares) {
		return t
	}
	required := active.Requires(ap)
	k.reviewLoss(ap, usable, required)
	inCut := k.inCut(now, ap)
	t.lost, t.back, t.out = one(!usable && required), one(usable && !required), one(!usable && active.holds[ap])
	t.cut, t.furtherCut = one(inCut), one(inCut && k.inFurtherCut(now, emergencyGap, ap))
	t.cramped = one(usable && !required && tooLarge(m.Report) && wiped(m.Report))
	return t
}

// takeCensus reports whether an access point that had stalled fills again.
func (k *knowledge) takeCensus(now, emergencyGap float64) (recovered bool) {
	c, lostBefore, active := &k.census, k.census.lost, k.snapshot.Active
	for ap := range k.members.news.among(k.registered) {
		m := &k.members.all[ap]
		k.reviewOrders(now, m)
		k.reviewDisk(ap, m)
		is := k.tallyOf(now, emergencyGap, ap)
		c.replace(&m.counted, &is)
		m.counted = is
	}
	c.stale = false
	c.altered = active != nil && active.altered
	c.suspect = active != nil && k.members.blindSince != 0
	return k.reviewStalls(now, c.lost > lostBefore)
}

// leaving reports whether a repair is to replace a retired access point's copies. While they can be
// had from it and a plan is on its way, that is left to the plan.
func (k *knowledge) leaving(ap int32) bool {
	active := k.snapshot.Active
	if !k.members.all[ap].retired || active == nil || int(ap) >= len(active.holds) || !active.holds[ap] {
		return false
	}
	planComes := k.snapshot.continuing() || !k.held && k.newlyRetired(ap)
	return !planComes || !active.Requires(ap) || !k.usable(ap)
}

// draining reports whether an access point is leaving, and still has its share. It loses that once all is replaced.
func (k *knowledge) draining(ap int32) bool {
	return k.leaving(ap) && !k.snapshot.Active.Shares[ap].IsEmpty()
}

// countsOnRetired reports whether the active placement still requires copies of a retired access point.
// No repair is complete until the plan that is on its way has moved them.
func (k *knowledge) countsOnRetired() bool {
	active := k.snapshot.Active
	for ap, share := range active.Shares {
		if k.members.all[ap].retired && active.Requires(int32(ap)) && !share.IsEmpty() {
			return true
		}
	}
	return false
}

// newlyRetired reports whether the last plan took a retired access point for a member, and gave it a share.
func (k *knowledge) newlyRetired(ap int32) bool {
	active := k.snapshot.Active
	if active == nil || int(ap) >= len(active.Planned) || active.Planned[ap].IsEmpty() {
		return false
	}
	_, absent := slices.BinarySearch(k.basis().Absent, ap)
	return !absent
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (k *knowledge) basis() *Basis {
	if active := k.snapshot.State.Active; active != nil {
		return &active.Basis
	}
	return k.idleBasis
}

// unplanned reports whether the last plan was made without an access point. The lanes that it may have
// kept since are no plan: after a large release they are next to nothing.
func (k *knowledge) unplanned(ap int32) bool { return k.basis().without(ap) }

// without reports whether a plan was made without an access point. No basis stands for no plan.
func (b *Basis) without(ap int32) bool {
	return b == nil || int(ap) >= b.APs || listed(b.Absent, ap)
}
