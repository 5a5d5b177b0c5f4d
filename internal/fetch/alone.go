package fetch

// A view that has met no access point for a while is alone with its cellular link. The radio is then
// unlikely to bring what it waits for, so it does as a player does by itself: it fetches in order,
// ahead of time, in the best rung that the link keeps up with. That is its cushion against tunnels.

// aloneFor gives the seconds for which the view has been alone, which are negative if it is not.
func (v *View) aloneFor(now float64) float64 {
	if v.trip.inRange || v.cfg.Policy != Full || v.cfg.CellularRate <= 0 {
		return -1
	}
	return now - v.aloneFrom()
}

// aloneFrom gives the time at which the view will be alone, if it meets no access point until then.
func (v *View) aloneFrom() float64 {
	if v.choosesRungs() {
		return v.trip.lastMet + aloneAfter
	}
	return v.trip.lastMet + aloneAfterOneRung
}

// Alone reports a view that counts on no access point. Nothing is gained by keeping its player waiting.
func (v *View) Alone(now float64) bool { return v.aloneFor(now) >= 0 }

// stepAlone fetches a missing chunk if it is within the cushion, or if the player is to have it next.
func (v *View) stepAlone(now float64, i int32) {
	reach := min(aloneLeast+v.aloneFor(now), aloneMost)
	start, p := v.due(i)-reach, v.sustainedPart(now, i)
	if i == v.next {
		start = now
	} else if v.choosesRungs() && v.playing == noRung { // The start will set the clock.
		start = v.fallBackAt(i)
	}
	start = max(min(start, v.fallBackAt(i)), v.fallback.retry)
	if now < start {
		v.wakeBy(now, min(start, now+v.track.Seconds))
		return
	}
	if v.makeRoomBeside(p, 0) {
		v.fallback.rung = p.Rung
		v.orderCellular(now, p, false)
	}
}

// sustainedPart gives a chunk in the best rung that cellular brings in time and keeps up with. A
// cushion is spent on staying in a rung through a dip, but never on a step up.
func (v *View) sustainedPart(now float64, i int32) Part {
	spare := max(v.due(i)-now-keptCushion, 0)
	for p := (Part{i, 0}); p.Rung < v.lowest(); p.Rung++ {
		allowed := stepUpLoad
		if p.Rung >= v.fallback.rung {
			allowed = min(stayLoad+spare/spendOver, mostLoad)
		}
		if v.load(p.Rung) <= allowed && v.cellularFits(now, p) {
			return p
		}
	}
	return Part{i, v.lowest()}
}

// ridesOut reports a get that is left to run however slow it is, since the cushion may outlast a tunnel.
func (v *View) ridesOut(now float64, p Part) bool {
	return v.Alone(now) && v.due(p.Index) > now+rideOutLead
}

// measureCellular takes in a cellular get that has ended.
func (v *View) measureCellular(now float64, g get, bytes int64, outcome Outcome) {
	f, m := &v.fallback, &v.trip.modem
	if outcome == Cut && !g.cancelled && v.ridesOut(now, g.Part) { // A tunnel says nothing of the road after it.
		return
	}
	m.measure(bytes, now-f.started)
	switch {
	case f.checkedBytes == 0:
	case g.cancelled: // It may have been given up because the link has just slowed.
		m.rate = min(m.rate, f.rate)
	case v.Alone(now): // It may have come through a tunnel.
		m.rate = max(m.rate, f.rate)
	}
}
