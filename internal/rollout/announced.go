package rollout

// leastPrepareSeconds is the time that a plan for a crowd or a closure has to be rolled out, however late the announcement.
const leastPrepareSeconds = 900

// SetNotices gives what announcements ask for now. Call it about once a second.
func (k *knowledge) SetNotices(n Notices) {
	// The rest of the fleet could not stand in for most of it.
	if 2*n.away > k.registered-k.retired {
		n.absences, n.away = nil, 0
	}
	k.census.stale = k.census.stale || n.away != k.notices.away
	k.notices = n
}

// usable reports whether new placements may count on an access point. One that is to be away counts as lost
// beforehand, so its early chunks are repaired while it still serves them.
func (k *knowledge) usable(ap int32) bool {
	isExcused := k.snapshot.Active != nil && k.notices.Away(ap)
	return !isExcused && k.sound(ap)
}

// awayGraceLeft gives the time for which the bulk of a repair has yet to wait for access points that are away.
// A run of absences must not put off the repair of other losses for good.
func (k *knowledge) awayGraceLeft(now float64) float64 {
	until := now
	for ap, a := range k.notices.absences {
		if int(ap) < k.registered && k.members.all[ap].counted.out > 0 {
			until = max(until, a.graceEnds)
		}
	}
	if since := k.snapshot.State.Active.LostSince; since != 0 {
		until = min(until, since+2*LongestAwaySeconds)
	}
	return max(until-now, 0)
}

// areNewsTo reports whether a plan was made before a crowd or a closure came into view. That waits for the return
// of any that are away, since a plan without them would move their copies.
func (n *Notices) areNewsTo(b *Basis) bool {
	return b != nil && len(n.Traffic) > 0 && b.At < n.newsAt && n.away == 0
}

// scheduled gives the time between plans from measured traffic. They too wait for those that are away, but not for good.
func (n *Notices) scheduled(replanSeconds float64) float64 {
	if n.away > 0 {
		return replanSeconds + LongestAwaySeconds
	}
	return replanSeconds
}

// timeFor shortens the time of a plan that follows the given one, so that it is in place for a crowd or a closure.
func (n *Notices) timeFor(now float64, last *Basis, usual float64) float64 {
	if !n.areNewsTo(last) {
		return usual
	}
	return min(max(n.beginsAt-now, leastPrepareSeconds), usual)
}
