package rollout

import "slices"

// A placement counts on an unheard access point, so it must also be planned as for a sound one: as it
// last reported, or as a usual one if this leader has had no report. A wrong guess costs only time,
// since one that doesn't answer is let off, and keeps its last share.

// intact reports whether a member can be taken to have all of its active share.
func (m *member) intact() bool {
	return m.Health != Down && (m.Report == nil || m.Report.ActiveMissing == 0)
}

// usualIdle gives the median idle backhaul of the access points that are up.
func (k *knowledge) usualIdle() int64 {
	var rates []int64
	for ap := range k.members.all {
		if m := &k.members.all[ap]; m.Health == Up && !m.retired {
			rates = append(rates, m.Report.Idle)
		}
	}
	if len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	return rates[len(rates)/2]
}
