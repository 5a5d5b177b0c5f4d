package rollout

import "cmp"

// stallSeconds is the longest that repair does without an access point that was stuck. It is less
// than recheckSeconds, so that each further look asks it again.
const stallSeconds = 240

// stall records that an access point was given up for filling nothing. Repair then asks nothing of it, or
// each round would wait for it again. That is a guess about the present, so it ends with any reason to try afresh.
type stall struct {
	// at is 0 if there is none.
	at float64
	// filled is its count of bytes filled at that time, and catalogue is that of the placement.
	filled    int64
	catalogue uint64
}

// noteStalls marks the stuck access points of a placement that is being superseded.
func (l *Leader) noteStalls(now float64, stuck []int32) {
	for _, ap := range stuck {
		if m := &l.members.all[ap]; m.Report != nil {
			m.stall = stall{at: now, filled: m.Report.Filled, catalogue: l.snapshot.State.Pending.Basis.Catalogue}
		}
	}
}

// reviewStalls ends the stalls that no longer say anything, and reports whether an access point has filled again.
// A further loss ends them all, since its repair needs every disk that works.
func (l *Leader) reviewStalls(now float64, furtherLoss bool) (recovered bool) {
	newest := cmp.Or(l.snapshot.State.Pending, l.snapshot.State.Active)
	for ap := range l.members.all {
		m := &l.members.all[ap]
		if !m.stalled() {
			continue
		}
		fills := m.Report.Filled != m.stall.filled
		// The fault may have been a title's: nobody can fill one that has been purged.
		otherTitles := newest == nil || newest.Basis.Catalogue != m.stall.catalogue
		if fills || otherTitles || furtherLoss || now-m.stall.at >= stallSeconds {
			m.stall = stall{}
		}
		recovered = recovered || fills
	}
	return recovered
}

func (m *member) stalled() bool { return m.stall.at != 0 }
