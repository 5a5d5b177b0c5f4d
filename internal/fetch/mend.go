package fetch

// A spare copy in a low rung makes a chunk playable, so the fallback leaves it alone. If the roadside
// then fails to bring the planned rung, the picture drops though cellular stands idle.

// mend fetches the next such chunk over cellular, shortly before it must go to the player.
func (v *View) mend(now float64) {
	f := &v.fallback
	if !v.choosesRungs() || f.fetching != noPart || !v.cellularHasRoom() {
		return
	}
	for i := max(v.next, v.first+1); i < v.track.Count; i++ {
		if v.HandBy(i) > now+mendLead {
			v.wakeBy(now, v.HandBy(i)-mendLead)
			return
		}
		p, wanted := v.mendedPart(i)
		if !wanted || now+v.cellularTime(p)+cellularMargin > v.HandBy(i) {
			continue
		}
		if now < f.retry {
			v.wakeBy(now, f.retry)
			return
		}
		missing := v.missing(v.next)
		if (missing == v.track.Count || now+v.cellularTime(p) < v.fallBackAt(missing)) && v.makeRoom(p) {
			v.orderCellular(now, p, true)
			return
		}
	}
}

// mendedPart gives a chunk in the best rung, from the planned one down, that cellular keeps up with. It
// reports whether the chunk is whole only in a worse one, with nothing else on its way.
func (v *View) mendedPart(i int32) (p Part, wanted bool) {
	p = v.plannedPart(i)
	for p.Rung < v.lowest() && v.load(p.Rung) > stepUpLoad {
		p.Rung++
	}
	return p, v.bestWhole(i) > p.Rung && !v.asked.Has(i)
}
