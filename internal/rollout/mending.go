package rollout

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/model/duty"
)

// A restored origin may have lost a chunk that only a later placement gave to any disk. An access point of an earlier release
// deletes those copies at the switch, so that waits until the origin has asked such disks for all that it has lost.

// mendingSeconds bounds that wait, since repair and commands wait too.
const mendingSeconds = 300

// mending is how far the origin has got with that.
type mending struct {
	// unsought is as SetUnsought last gave it.
	unsought float64
	// since is when this leader could first have switched unknown disks, or 0 until then.
	since float64
}

func (m *mending) hasTime(now float64) bool { return m.since == 0 || now-m.since < mendingSeconds }

// SetUnsought gives the seconds since the origin began the last round in which it got, or was denied by every access point
// that it asked, each chunk that it has lost. That is 0 if it has lost none, and very many before such a round.
func (k *knowledge) SetUnsought(seconds float64) { k.mending.unsought = seconds }

// MayHoldAnything lists the access points that are to be asked for any lost chunk. There are none outside a restore.
func (k *knowledge) MayHoldAnything(now float64) []int32 {
	if k.snapshot.Pending == nil || !k.mending.hasTime(now) {
		return nil
	}
	return slices.DeleteFunc(k.unknownDisks(), func(ap int32) bool { return k.members.all[ap].Report.HeedsLosses })
}

// waitsForMending reports whether a complete placement is held back. A round from before it was complete may have missed a disk.
func (st *step) waitsForMending(now float64) bool {
	if len(st.MayHoldAnything(now)) == 0 {
		return false
	}
	st.mending.since = cmp.Or(st.mending.since, now)
	st.completeAt = cmp.Or(st.completeAt, now)
	return st.mending.unsought > now-st.completeAt
}

// onlyWaitsForMending reports whether there is nothing to supersede.
func (st *step) onlyWaitsForMending() bool { return st.completeAt != 0 && st.isComplete() }

// isLatecomer reports whether an access point of an earlier release has missed a restore's switch, and so that asking.
func (s *Snapshot) isLatecomer(ap int32, has *duty.Report) bool {
	if s.Active == nil || has.HeedsLosses || has.Serving.IsZero() {
		return false
	}
	return has.Serving.Era < s.Active.Number.Era && !s.Active.Requires(ap)
}

// Latecomers lists those that are up. They too are to be asked for any lost chunk.
func (k *knowledge) Latecomers() (aps []int32) {
	for ap := range int32(k.registered) {
		if m := &k.members.all[ap]; m.Health == Up && k.snapshot.isLatecomer(ap, m.Report) {
			aps = append(aps, ap)
		}
	}
	return aps
}

// countLateness adds the time since an access point's last report, which is about to be replaced or dropped.
func (d *Desk) countLateness(now float64, ap int32) {
	r := &d.rows[ap]
	if d.snapshot.isLatecomer(ap, r.report) {
		r.lateSeconds += max(now-r.heard, 0)
	}
}

// holdsBack reports whether a latecomer's order waits for that asking, since it would then delete its copies.
func (d *Desk) holdsBack(ap int32) bool {
	r := &d.rows[ap]
	return !d.losses.None() && r.lateSeconds < mendingSeconds && d.snapshot.isLatecomer(ap, r.report)
}
