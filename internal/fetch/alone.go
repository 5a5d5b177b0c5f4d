package fetch

import "math"

// A view that has met no access point for a while is alone with its cellular link. The radio is then
// unlikely to bring what it waits for, so it does as a player does by itself, whatever the price: it fetches
// in order, ahead of time, in the best rung that the link keeps up with. That is its cushion against tunnels.

func (c *cellular) alone(now float64) bool {
	return !c.Trip.inRange && c.CellularRate > 0 && now >= c.aloneFrom()
}

// aloneFrom gives the time at which the view will be alone, if it meets no access point until then.
func (c *cellular) aloneFrom() float64 {
	if len(c.Ladder) == 1 {
		return c.Trip.lastMet + oneRungAloneAfter
	}
	if c.amongMany() {
		return c.Trip.lastMet + strandedAfter
	}
	return c.Trip.lastMet + aloneAfter
}

// stepAlone fetches a missing chunk if it is within the cushion, or if the player is to have it next.
func (c *cellular) stepAlone(now float64, i int32) {
	start := c.Clock.Due(i) - c.readAhead(now)
	if i == c.Clock.Next {
		start = now
	} else if len(c.Ladder) > 1 && c.playing == NoRung { // The start will set the clock.
		start = c.startBy(i)
	}
	start = min(start, c.startBy(i))
	if now < start {
		c.desk.wakeBy(now, min(start, now+c.Clock.track.Seconds))
		return
	}
	p := c.orResort(now, c.sustained(now, i), c.Clock.Due(i))
	if c.isResort(p.Rung) && c.Clock.Due(i) > now+resortAhead {
		c.desk.wakeBy(now, now+c.Clock.track.Seconds)
		return
	}
	isPaced := i != c.Clock.Next && now < c.startBy(i) && !c.isResort(p.Rung)
	if (!isPaced || c.hasTurn(now, i)) && c.takeTurn(now, p, overCellular, 0) && c.Buffer.makeUrgentRoom(p, c.Clock.Next) {
		c.rung = p.Rung
		c.fetch(now, p)
	}
}

// readAhead gives the seconds of cushion that the view aims at.
func (c *cellular) readAhead(now float64) float64 {
	districtHasRoom := c.load(c.Ladder.Lowest()) < strandedLoad
	if c.stranded(now) && districtHasRoom {
		return strandedMost
	}
	if c.stranded(now) && c.hasResort() {
		return resortAhead
	}
	return min(aloneLeast+now-c.aloneFrom(), c.Trip.modem.swing.fullCushion())
}

// sustained gives a chunk in the best rung that the link brings in time and keeps up with.
func (c *cellular) sustained(now float64, i int32) Part {
	due := c.Clock.Due(i)
	if c.stranded(now) && due-now < strandedKept {
		return Part{i, c.Ladder.Lowest()}
	}
	for p := (Part{i, 0}); p.Rung < c.Ladder.Lowest(); p.Rung++ {
		if c.load(p.Rung) <= c.allowedLoad(now, p) && !c.barred(now, p.Rung) && c.fits(now, p, due) {
			return p
		}
	}
	return Part{i, c.Ladder.Lowest()}
}

// allowedLoad gives the share of the link that a chunk's rung may need. The rest fills the cushion, whose top is spent on
// staying in a rung through a dip, but never on a step up.
func (c *cellular) allowedLoad(now float64, p Part) float64 {
	cushion := c.Clock.Due(p.Index) - now
	unsaved := 1 - c.Trip.modem.swing.saving(cushion)
	switch {
	case c.inOutage(now):
		return outageShare
	case p.Rung >= c.rung:
		spare := max(cushion-aloneKept, 0)
		return unsaved * min(stayLoad+spare/spendOver, mostLoad)
	case cushion < thinCushion:
		return unsaved * thinLoad
	}
	return unsaved * stepUpLoad
}

// feelsSwing reports whether a get's rate tells of the signal, and not of what else shares the link.
func (c *cellular) feelsSwing(now float64) bool {
	return c.alone(now) && !c.IsAside && !c.inOutage(now)
}

// inOutage reports a view that is alone where the origin had access points on its road.
func (c *cellular) inOutage(now float64) bool {
	return now > c.Trip.overdue && now < c.Trip.overdue+longestCrossing
}

// amongMany reports a view with a ladder that was last in a crowd, with more access points to come.
func (c *cellular) amongMany() bool {
	return len(c.Ladder) > 1 && c.Trip.modem.crowd >= strandedCrowd && !math.IsInf(c.Trip.overdue, 1)
}

// stranded reports a view that is alone, together with more than their district can carry. Its cellular
// is free until the others have played what they hold, and every byte of that time should go to the lowest rung.
func (c *cellular) stranded(now float64) bool {
	return c.amongMany() && now < c.Trip.overdue+longestCrossing
}

// ridesOut reports a get that is left to run however slow it is, since the cushion may outlast a tunnel.
func (c *cellular) ridesOut(now float64, p Part) bool {
	return c.alone(now) && c.Clock.Due(p.Index) > now+aloneLeast/2
}
