package rollout

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/holder"
)

const (
	// An access point is behind if it will need over lateness times as long as a placement should take.
	// Chance and viewers account for up to that much.
	lateness = 1.5
	// At most mostBehind of a fleet can be. More than that is the fleet's pace, and no exception to it.
	mostBehind = 0.25
)

// due gives the time by which an access point that is not behind has filled the pending placement.
func (l *Leader) due(patience float64) float64 {
	entry := l.snapshot.State.Pending
	return entry.Since + lateness*cmp.Or(entry.UsualSeconds, entry.Seconds) + patience
}

// noteOverdue remembers the access points that are being let off a link which should have ended by now.
func (l *Leader) noteOverdue(now float64, p *progress) {
	if !l.snapshot.Pending.Table.InChain() || l.snapshot.State.Pending.Reason.Repair() || now < l.due(linkPatienceSeconds) {
		return
	}
	for _, ap := range slices.Concat(p.moving, p.stuck) {
		if m := &l.members.all[ap]; m.Report != nil {
			m.overdue, m.filledThen = now, m.Report.Filled
		}
	}
}

// spareOverdue has a link ask nothing of those that were lately overdue, whatever rate they report. Else
// each of a chain's short links would wait for them again. They go on filling ahead.
func (l *Leader) spareOverdue(now float64, j *Job) {
	var overdue []int32
	for ap := range l.registered {
		m := &l.members.all[ap]
		if m.overdue == 0 || now-m.overdue >= stallSeconds {
			continue
		}
		// One that has since filled more than it had under way was only waiting for a slow peer.
		if m.Report.Filled-m.filledThen <= holder.MostFills*l.snapshot.Active.chunkBytes {
			overdue = append(overdue, int32(ap))
		}
	}
	if float64(len(overdue)) > mostBehind*float64(l.registered) {
		return
	}
	for _, ap := range overdue {
		j.idle[ap] = 0
	}
	j.slow = slices.Compact(slices.Sorted(slices.Values(slices.Concat(j.slow, overdue))))
	j.entry.Slow = j.slow
}
