package rollout

import (
	"maps"
	"math"
	"slices"
)

// leastPrepareSeconds is the time that a plan for a crowd or a closure has to be rolled out, however late the announcement.
const leastPrepareSeconds = 900

// SetNotices gives what announcements ask for now. Call it about once a second.
func (k *knowledge) SetNotices(n Notices) {
	if n.away > 0 {
		// The rest of the fleet could not stand in for most of it.
		n.keepSoonest(k.inService()/2, k.isCountedOn)
	}
	isSame := maps.EqualFunc(n.absences, k.notices.absences, func(a, b absence) bool { return a.away == b.away })
	k.census.stale = k.census.stale || !isSame
	k.notices = n
}

// inService counts the access points that are not retired, less those that have neither reported nor been given a share.
func (k *knowledge) inService() (n int) {
	active := k.snapshot.Active
	for i := range k.registered {
		ap, m := int32(i), &k.members.all[i]
		isUnused := active != nil && m.Report == nil && !active.Requires(ap) && !active.uses(ap)
		n += count(!m.retired && !isUnused)
	}
	return n
}

func (k *knowledge) isCountedOn(ap int32) bool {
	active := k.snapshot.Active
	return active != nil && active.Requires(ap) && !k.members.all[ap].retired
}

// usable reports whether new placements may count on an access point. One that is to be away counts as lost
// beforehand, so its early chunks are repaired while it still serves them.
func (k *knowledge) usable(ap int32) bool {
	isExcused := k.snapshot.Active != nil && k.notices.Away(ap)
	return !isExcused && k.sound(ap)
}

// awayGraceLeft gives the time for which an access point's later chunks have yet to wait for its announced return.
// A run of absences must not put their repair off for good.
func (a *agenda) awayGraceLeft(now float64, ap int32) float64 {
	if !a.hasGrace() || int(ap) >= a.registered || a.members.all[ap].counted.out == 0 {
		return 0
	}
	until := a.notices.absences[ap].graceEnds
	if since := a.snapshot.State.Active.LostSince; since != 0 {
		until = min(until, since+2*LongestAwaySeconds)
	}
	return max(until-now, 0)
}

// awaited lists, in rising order, the access points that have such time left.
func (a *agenda) awaited(now float64) (aps []int32) {
	for ap := range a.notices.absences {
		if a.awayGraceLeft(now, ap) > 0 {
			aps = append(aps, ap)
		}
	}
	slices.Sort(aps)
	return aps
}

// holdPlans reports whether plans that can wait do so, for the return of any that are away. One without them would move their copies.
func (n *Notices) holdPlans() bool { return n.away > 0 }

// soonestAfter gives the first start of the crowds and closures that came into view after a plan, or infinity.
func (n *Notices) soonestAfter(b *Basis) float64 {
	soonest := math.Inf(1)
	for i, a := range n.Traffic {
		if b.At < n.inView[i] {
			soonest = min(soonest, a.From)
		}
	}
	return soonest
}

// areNewsTo reports whether a plan is due for a crowd or a closure that the given one did not allow for.
func (n *Notices) areNewsTo(b *Basis) bool {
	return b != nil && !math.IsInf(n.soonestAfter(b), 1)
}

// scheduled gives the time between plans from measured traffic. They too wait for those that are away, but not for good.
func (n *Notices) scheduled(replanSeconds float64) float64 {
	if n.holdPlans() {
		return replanSeconds + LongestAwaySeconds
	}
	return replanSeconds
}

// timeFor shortens the time of a plan that follows the given one, so that it is in place for a crowd or a closure.
func (n *Notices) timeFor(now float64, last *Basis, usual float64) float64 {
	if !n.areNewsTo(last) {
		return usual
	}
	return min(max(n.soonestAfter(last)-now, leastPrepareSeconds), usual)
}
