package fetch

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/model/bidding"
)

// Each link has a few places, and a view that finds none leaves a claim. A place goes to the chunk that is due first among
// those that are due soon, and otherwise to the highest bid. A seat that has had far more than its rivals waits for them.
const (
	// An access point sends one chunk at a time to a tablet, so more open requests would only take the choice from the
	// tablet. Of its quota, aheadPlaces may go to chunks that are not due soon, and placesAtOneBid to those of one way and bid.
	// sparePlaces are left for previews, and for requests that it has yet to hear are cancelled.
	aheadPlaces, placesAtOneBid, sparePlaces = 7, 3, 2
	// The modem brings one chunk at a time, so that the most urgent has all of it. The next is asked for overlapSeconds
	// before that should end, or once it has been silent for silentSeconds. With less, a low guess at the rate keeps itself true.
	modemPlaces, overlapSeconds, silentSeconds = 4, 3 * cellularRoundTrip, 1.0
	// Small chunks are asked for leastApart of their time apart, or they would all end at once, and leave the link idle.
	leastApart = 0.75
	// Looks, and the guides and stagings that follow, stay well within an access point's limits on calls.
	looksPerSecond, lookBurst = 60.0, 16.0

	// A seat's use of a link is the seconds of film that it has asked for, and is forgotten over useMemory seconds.
	// It may be useAllowed, which covers a few seeks, and timesRivals the mean of the other seats that want the link.
	useMemory, useAllowed, timesRivals = 20.0, 60.0, 2.0
	// Sound counts asideUse as much as a picture.
	asideUse = 0.25
	// A seat may begin mostBegun views at once, and a twentieth of that each second.
	mostBegun = 100.0
	// A view that waits for more than a place tries again after recheck seconds.
	recheck = 0.25
)

// A claim is a view's wish for a place.
type claim struct {
	rank rank
	due  float64
	bid  float32
}

type rank uint8

const (
	noClaim rank = iota
	doubtful
	ahead
	soon
)

func (c claim) beats(other claim) bool {
	switch {
	case c.rank != other.rank:
		return c.rank > other.rank
	case c.rank == ahead && c.bid != other.bid:
		return c.bid > other.bid
	}
	return c.due < other.due
}

// A seat outlasts its views, since a seek ends one.
type seat struct {
	id        Seat
	playbacks int64
	// used is its use of each way, and hurried the part of that for chunks which were due soon. begun counts
	// the views that have looked for the first time. All are as of the time at.
	used, hurried [ways]float64
	begun, at     float64
	wants         bool    // scratch of isOver
	counted       float64 // scratch of sum
}

func (s *scheduler) seat(now float64, id Seat) *seat {
	at := slices.IndexFunc(s.seats, func(known *seat) bool { return known.id == id })
	if at >= 0 {
		return s.seats[at]
	}
	s.seats = append(s.seats, &seat{id: id, at: now})
	return s.seats[len(s.seats)-1]
}

func (s *seat) isGone(now float64) bool { return s.playbacks == 0 && now > s.at+5*useMemory }

func (s *seat) forget(now float64) {
	if now < s.at+recheck {
		return
	}
	kept := math.Exp((s.at - now) / useMemory)
	for by := range ways {
		s.used[by] *= kept
		s.hurried[by] *= kept
	}
	s.begun, s.at = s.begun*kept, now
}

// charge adds a get to its seat's use, or with -1 takes a refused one off.
func (s *shared) charge(now float64, g get, times float64) {
	seat, use := s.playback.seat, times*s.Clock.track.Seconds
	if s.IsAside {
		use *= asideUse
	}
	seat.forget(now)
	seat.used[g.way] = max(seat.used[g.way]+use, 0)
	if g.isSoon {
		seat.hurried[g.way] = max(seat.hurried[g.way]+use, 0)
	}
}

// order places a get, for which the view has had its turn.
func (s *shared) order(now float64, p Part, by way, r bidding.Request) *Get {
	isSoon := s.claimFor(now, p.Index, 0).rank == soon
	order := s.desk.order(p, by, r, isSoon)
	s.charge(now, s.desk.open[len(s.desk.open)-1], 1)
	return order
}

func (s *shared) claimFor(now float64, i int32, bid float32) claim {
	c := claim{rank: ahead, due: s.Clock.Due(i), bid: bid}
	switch {
	case s.doubted:
		c.rank = doubtful
	case c.due <= now+rescueLead && !s.Buffer.playable.Has(i):
		c.rank = soon
	}
	return c
}

// takeTurn reports whether the view may ask for a part now. If not, it is called when it may.
func (s *shared) takeTurn(now float64, p Part, by way, bid float32) bool {
	all := &s.Trip.scheduler
	if !s.doubted && (len(all.playbacks) == 1 || all.playing() == 1) {
		return true
	}
	c := s.claimFor(now, p.Index, bid)
	if s.doubted && by != looking && (by != take || c.due > now+doubtedSeconds) {
		return false
	}
	if by != looking && s.comesForAnother(p, c.due+s.Clock.track.Seconds/2) {
		s.desk.wakeBy(now, now+recheck)
		return false
	}
	earlier := s.claims[by]
	if c.beats(earlier) { // It is a rival from now on, as Called will find it.
		s.claims[by] = c
	}
	if all.mayGo(now, s, by, c) && !all.isBeaten(now, s, by, c) {
		s.claims[by] = earlier
		all.makePlace(now, by, c)
		return true
	}
	s.desk.wakeBy(now, now+recheck)
	if by == looking && all.looksLeft(now) < 1 {
		s.desk.wakeBy(now, now)
	}
	return false
}

// awaitsRadio reports a chunk that is due soon, and is in line for a copy that the access point in range has.
func (s *shared) awaitsRadio(i int32) bool {
	return s.claims[take].rank == soon && s.claims[take].due == s.Clock.Due(i)
}

// Called gives a view that is to Step now, because of what another has done, or nil. The caller asks until there is none,
// after each Step, Close, Doubt, Share or NewView.
func (t *Trip) Called(now float64) *View {
	s := &t.scheduler
	var next *View
	var best claim
	for _, v := range s.views {
		if v.called {
			next = v
			break
		}
		for by, c := range v.claims {
			if c.rank != noClaim && c.beats(best) && s.mayGo(now, &v.shared, way(by), c) {
				next, best = v, c
			}
		}
	}
	if next != nil {
		next.called, next.claims = false, [ways]claim{}
	}
	return next
}

func (s *scheduler) mayGo(now float64, v *shared, by way, c claim) bool {
	return s.hasPlace(now, v, by, c) && !s.isOver(now, v, by, c)
}

// isBeaten reports whether another view has a better claim, which it could use now.
func (s *scheduler) isBeaten(now float64, v *shared, by way, c claim) bool {
	return slices.ContainsFunc(s.views, func(other *View) bool {
		return &other.shared != v && other.claims[by].beats(c) && s.mayGo(now, &other.shared, by, other.claims[by])
	})
}

// isOver reports a seat that has had too much of a link. Reading ahead never costs it a chunk that is due soon.
func (s *scheduler) isOver(now float64, v *shared, by way, c claim) bool {
	own := v.playback.seat
	own.forget(now)
	if by == looking {
		return own.begun >= mostBegun && !v.hasLooked
	}
	excess := own.used[by] - useAllowed
	if c.rank == soon {
		excess = own.hurried[by] - useAllowed
	}
	if excess <= 0 {
		return false
	}
	for _, seat := range s.seats {
		seat.wants = false
	}
	var rivals, used float64
	for _, other := range s.views {
		seat := other.playback.seat
		wants := other.claims[by].rank != noClaim || other.desk.count(by, 0) > 0
		if wants && !seat.wants && seat != own && !other.doubted {
			seat.wants = true
			seat.forget(now)
			rivals, used = rivals+1, used+seat.used[by]
		}
	}
	return rivals > 0 && excess > timesRivals*used/rivals
}

func (s *scheduler) hasPlace(now float64, v *shared, by way, c claim) bool {
	switch by {
	case looking:
		return s.looksLeft(now) >= 1
	case overCellular:
		return s.isModemFree(now, v)
	}
	q := s.radioQueue(by, c)
	switch {
	case q.open+q.cancelled >= bidding.MostRequests:
		return false
	case c.rank == doubtful:
		return q.open < openTakes && !q.hasUndoubted
	case c.rank == ahead && q.atBid >= placesAtOneBid:
		return false
	}
	return !q.isFull(c) || q.loser != nil
}

// makePlace follows hasPlace.
func (s *scheduler) makePlace(now float64, by way, c claim) {
	switch by {
	case looking:
		s.looks, s.lookedAt = s.looksLeft(now)-1, now
	case take, relay:
		if q := s.radioQueue(by, c); q.isFull(c) {
			q.loser.desk.cancel(func(g get) bool { return g.id == q.lost.id })
			q.loser.radio.choices(q.lost.way).Add(q.lost.Part, float64(q.lost.bid))
			q.loser.called = true
		}
	default:
	}
}

func (s *scheduler) looksLeft(now float64) float64 {
	return min(s.looks+(now-s.lookedAt)*looksPerSecond, lookBurst)
}

func (s *scheduler) isModemFree(now float64, v *shared) bool {
	open := 0
	for _, other := range s.views {
		if other.cellular.fetching == noPart || other.playback == v.playback {
			continue
		}
		open++
		if now < other.cellular.freeAt || open == modemPlaces {
			return false
		}
	}
	return true
}

// noteFree tells the other views when the get under way leaves them the modem.
func (c *cellular) noteFree(now float64) {
	if c.fetching == noPart || len(c.Trip.scheduler.playbacks) == 1 {
		return
	}
	p := &c.progress
	p.hear(now)
	bytes := c.Buffer.rest(c.fetching)
	end := p.end(max(now, p.running), bytes, p.lastingRate())
	c.freeAt = min(max(end-overlapSeconds, p.started+leastApart*bytes/c.cellularRate()), p.heard+silentSeconds)
	if now < c.freeAt {
		c.desk.wakeBy(now, min(c.freeAt, now+watchEvery))
	}
}

// A radioQueue is the tablet's requests at the access point, as one claim finds them.
type radioQueue struct {
	// Of those that are open, so many are ahead, and atBid are of the claim's way and not far below its bid.
	open, ahead, atBid, cancelled int
	hasUndoubted                  bool
	// lost is the cheapest that the claim may displace, and loser its view.
	lost  get
	loser *View
}

func (s *scheduler) radioQueue(by way, c claim) (q radioQueue) {
	for _, v := range s.views {
		for _, g := range v.desk.open {
			switch {
			case g.way == overCellular:
			case g.cancelled:
				q.cancelled++
			default:
				q.add(v, g, by, c)
			}
		}
	}
	return q
}

func (q *radioQueue) add(v *View, g get, by way, c claim) {
	q.open++
	q.hasUndoubted = q.hasUndoubted || !v.doubted && g.way == take
	if g.isSoon {
		return
	}
	q.ahead++
	isCheap := c.rank == soon || g.bid < c.bid/overtake
	if !isCheap && g.way == by {
		q.atBid++
	}
	if isCheap && (q.loser == nil || g.bid < q.lost.bid) {
		q.lost, q.loser = g, v
	}
}

func (q *radioQueue) isFull(c claim) bool {
	return q.open >= bidding.MostRequests-sparePlaces || c.rank == ahead && q.ahead >= aheadPlaces
}
