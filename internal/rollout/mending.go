package rollout

import "cmp"

// A restored origin may have lost a chunk that only a later placement gave to any disk. The switch deletes those copies,
// so it waits until the origin has asked the unknown disks for all that it has lost.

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
	return k.unknownDisks()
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
