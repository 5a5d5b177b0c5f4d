package control

// idleness measures what the downlinks leave unused.
type idleness struct {
	// carried has the bytes of each downlink, up to the last step.
	carried      []int64
	all, wanting downlinks
}

type downlinks struct{ offered, carried float64 }

func (d *downlinks) add(offered, carried float64) {
	d.offered += offered
	d.carried += carried
}

func (d *downlinks) idleShare() float64 { return max(d.offered-d.carried, 0) / max(d.offered, 1) }

// step accounts for the step that has just ended, and gives Figures.IdleShare and IdleWantingShare.
func (m *idleness) step(p *Plane) (all, wanting float64) {
	first := m.carried == nil
	if first {
		m.carried = make([]int64, len(p.aps))
	}
	for i := range p.aps {
		a := &p.aps[i]
		total := a.viewerBytes + a.filled
		for t := range a.transfers {
			total += a.transfers[t].got
		}
		carried := float64(total - m.carried[i])
		m.carried[i] = total
		if first || !a.powered {
			continue
		}
		m.all.add(a.rate*p.Step, carried)
		if a.incoming < a.parcelBytes {
			m.wanting.add(a.rate*p.Step, carried)
		}
	}
	return m.all.idleShare(), m.wanting.idleShare()
}
