package fetch

import (
	"math"
	"slices"
)

// A tablet that serves a vehicle has one radio, one modem and one disk for all its playbacks. This file says what part of
// them each view may count on, and turns.go who goes next. Neither changes anything for a lone playback.
// journal/seats-share-links.md has what each rule gains.

// A Seat names one passenger among a tablet's.
type Seat uint64

// A Playback names one of the titles that a seat has open. The views of its picture and its sound have the same.
type Playback uint64

const (
	// Playbacks of one track within togetherChunks of each other fetch each chunk once, and count as one.
	togetherChunks = 30
	// In the road's supply, each further playback counts as sharerCounts of a rival. A view's caution is fitted to its own luck,
	// and that of many evens out. More leaves the links idle under small pictures, and less has a full bus stall.
	sharerCounts = 0.3
	// A doubted view takes only the next doubtedSeconds, and bids at most doubtedBid.
	doubtedSeconds, doubtedBid = 60.0, leastRelay
)

// A scheduler has the open views of a trip.
type scheduler struct {
	views     []*View
	playbacks []*playback
	seats     []*seat
	// looks is how many more may be sent at once, as of lookedAt.
	looks, lookedAt float64
	// greeted is the last contact in which a view has looked.
	greeted int
}

type playback struct {
	id    Playback
	seat  *seat
	views []*View
}

// member is a view's place in its trip's scheduler.
type member struct {
	playback *playback
	// wholeRoom is its room while it has the tablet to itself.
	wholeRoom int64
	doubted   bool
	// sharers is the number of playbacks that the road must supply, as of the last plan, and weight what this view adds
	// to it. contenders are those that need the modem by the time that this one does, as of the last step.
	sharers, weight, contenders float64
	// plannedAmong is how many playbacks there were at that plan.
	plannedAmong float64
	// modemDue is when its first chunk is due that nothing has brought, and the radio has not promised.
	modemDue float64
	claims   [ways]claim
	// called is set if it has orders that another view has caused.
	called bool
}

func (s *scheduler) join(now float64, v *View) {
	s.seats = slices.DeleteFunc(s.seats, func(old *seat) bool { return old.isGone(now) })
	at := slices.IndexFunc(s.playbacks, func(p *playback) bool { return p.id == v.Playback && p.seat.id == v.Seat })
	if at < 0 {
		at = len(s.playbacks)
		s.playbacks = append(s.playbacks, &playback{id: v.Playback, seat: s.seat(now, v.Seat)})
		s.playbacks[at].seat.playbacks++
	}
	p := s.playbacks[at]
	v.member = member{playback: p, wholeRoom: v.Room, sharers: 1, weight: 1, contenders: 1, modemDue: math.Inf(1)}
	p.views, s.views = append(p.views, v), append(s.views, v)
	s.divideRoom()
}

// Close takes a view out of its trip. The caller ends its gets, and reports nothing more.
func (v *View) Close(now float64) {
	if v.cellular.fetching != noPart {
		v.Trip.modem.spell.end(now, v.cellular.progress.received)
	}
	s, p := &v.Trip.scheduler, v.playback
	isIt := func(other *View) bool { return other == v }
	s.views, p.views = slices.DeleteFunc(s.views, isIt), slices.DeleteFunc(p.views, isIt)
	if len(p.views) == 0 {
		s.playbacks = slices.DeleteFunc(s.playbacks, func(other *playback) bool { return other == p })
		p.seat.playbacks--
		s.divideRoom()
	}
}

// divideRoom gives each seat an equal part of the disk, and each of its playbacks an equal part of that.
func (s *scheduler) divideRoom() {
	var taken int64
	for _, seat := range s.seats {
		taken += min(seat.playbacks, 1)
	}
	for _, v := range s.views {
		room := v.wholeRoom / (taken * v.playback.seat.playbacks)
		if room > v.Room {
			v.radio.replan()
		}
		v.Room = room
		v.Buffer.resize(room, v.Clock.Next)
		v.called = v.called || len(v.Buffer.dropped) > 0
	}
}

// Doubt says whether the view's player has probably gone. Such a view takes only what the access point in range has
// of its next minute, while no other wants the radio. It pulls nothing over a backhaul or cellular.
func (v *View) Doubt(doubted bool) {
	if v.doubted == doubted {
		return
	}
	v.doubted, v.called = doubted, true
	v.radio.replan()
	if doubted {
		v.desk.cancel(func(g get) bool { return g.way != take || g.bid > doubtedBid })
	}
}

// IsSated reports a doubted view that has all that it would take.
func (v *View) IsSated(now float64) bool {
	missing := v.Buffer.Missing(v.Clock.Next)
	return v.doubted && (missing == v.Clock.Count() || v.Clock.Due(missing) > now+doubtedSeconds)
}

func (p *playback) isDoubted() bool {
	return !slices.ContainsFunc(p.views, func(v *View) bool { return !v.doubted })
}

// playing counts the playbacks that are not doubted.
func (s *scheduler) playing() (n int) {
	for _, p := range s.playbacks {
		if !p.isDoubted() {
			n++
		}
	}
	return n
}

// sum adds up the playbacks that have a view which counts, by its weight. Another seat's count for no more
// than it can take of a link. It gives at least 1.
func (s *shared) sum(counts func(*View) bool) (n float64) {
	all := &s.Trip.scheduler
	for _, seat := range all.seats {
		seat.counted = 0
	}
	for _, p := range all.playbacks {
		most := 0.0
		for _, v := range p.views {
			if !v.doubted && counts(v) {
				most = max(most, v.weight)
			}
		}
		if p.seat != s.playback.seat {
			most = min(most, timesRivals-p.seat.counted)
		}
		p.seat.counted += most
		n += most
	}
	return max(n, 1)
}

func (s *shared) weigh() {
	together := 0.0
	for _, other := range s.Trip.scheduler.views {
		gap := other.Clock.Next - s.Clock.Next
		if max(gap, -gap) <= togetherChunks && !other.doubted && s.sharesTrack(other, Part{}) == 0 {
			together++
		}
	}
	s.weight = 1 / (1 + together)
}

// countSharers comes before a plan.
func (s *shared) countSharers() {
	s.weigh()
	s.plannedAmong = float64(s.Trip.scheduler.playing())
	s.sharers = s.sum(func(v *View) bool { return v.Buffer.imperfect(v.Clock.Next) < v.Clock.Count() })
}

// isCrowdedOut reports a plan that was made among far fewer playbacks. Its bids would lose to all of theirs.
func (s *shared) isCrowdedOut() bool {
	const farMore = 1.25
	return float64(s.Trip.scheduler.playing()) > farMore*max(s.plannedAmong, 1)
}

// countContenders comes before a step of the modem. Views that are alone all fetch at once.
func (c *cellular) countContenders(now float64, missing int32) {
	c.contenders = 1
	if len(c.Trip.scheduler.playbacks) == 1 || missing == c.Clock.Count() {
		return
	}
	by := c.Clock.Due(missing) + c.Clock.track.Seconds
	if c.alone(now) {
		by = math.Inf(1)
	}
	c.weigh()
	c.contenders = c.sum(func(v *View) bool { return v.playback == c.playback || v.modemDue < by })
}

func (c *cellular) noteNeed() {
	i := c.Buffer.Missing(c.Clock.Next)
	for i < c.Clock.Count() && c.desk.asked.Has(i) {
		i = c.Buffer.Missing(i + 1)
	}
	c.modemDue = math.Inf(1)
	if i < c.Clock.Count() {
		c.modemDue = c.Clock.Due(i)
	}
}

// sharesTrack gives the rung in which another playback's view has the track of one of this view's parts, or NoRung.
func (s *shared) sharesTrack(other *View, p Part) int {
	if other.playback == s.playback {
		return NoRung
	}
	return slices.IndexFunc(other.rungs, func(r Rung) bool { return r.Track.ID == s.rungs[p.Rung].Track.ID })
}

// comesForAnother reports a part that another playback has asked for by a time.
func (s *shared) comesForAnother(p Part, by float64) bool {
	for _, other := range s.Trip.scheduler.views {
		if len(other.desk.open) == 0 || other.doubted {
			continue
		}
		theirs := Part{p.Index, s.sharesTrack(other, p)}
		isOpen := func(g get) bool { return g.Part == theirs && !g.cancelled }
		if slices.ContainsFunc(other.desk.open, isOpen) && other.Clock.Due(p.Index) <= by {
			return true
		}
	}
	return false
}

// Share offers the view a whole, verified chunk that has just come for another. It reports whether the view has taken
// it, in which case it counts on it as on its own.
func (v *View) Share(p Part) bool {
	best := v.Buffer.best(p.Index)
	isBetter := best == NoRung || p.Rung < best
	if p.Index < v.Clock.Next || !isBetter || !v.Buffer.makeUrgentRoom(p, v.Clock.Next) {
		return false
	}
	v.Buffer.add(p)
	v.desk.cancel(func(g get) bool { return g.Index == p.Index && g.Rung >= p.Rung })
	v.called = true
	return true
}
