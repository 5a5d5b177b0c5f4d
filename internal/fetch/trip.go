package fetch

import (
	"cmp"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
)

// Trip is what a tablet knows of its own journey. It outlives views.
type Trip struct {
	// The last three access points entered, latest first, and when the first two were.
	ap, from, before     int32
	entered, fromEntered float64
	inRange              bool
	contacts             int // changes with every Enter and Leave
	entries              int
	// earlier are the access points before those three, oldest first.
	earlier []int32
	// lastMet is the last time at which an access point was known to be in range.
	lastMet float64

	// overdue is when the last guide had it past several more access points.
	overdue float64

	route     []int32
	modem     modem
	scheduler scheduler
	// audience says how long this city's passengers watch.
	audience flow.Audience

	// pace is this vehicle's usual time over the model's, and lately the same for its last hops.
	pace, lately float64
	timed        int // the entry whose hop they include
}

// NewTrip returns a trip that has met no access point.
func NewTrip() *Trip {
	return &Trip{scheduler: scheduler{lookedAt: math.Inf(-1)}, ap: flow.None, from: flow.None, before: flow.None, pace: 1, lately: 1, lastMet: math.Inf(-1), overdue: math.Inf(1), modem: modem{price: flow.UsualCellularPrice}}
}

// Enter reports that the tablet has joined an access point. If the caller learns which one only
// from the answer to a Look, it passes flow.None here and calls Identify then.
func (t *Trip) Enter(now float64, ap int32) {
	const rejoinWithin = 10
	t.lastMet = now
	if ap != flow.None && ap == t.ap && now < t.entered+rejoinWithin && (len(t.route) == 0 || t.route[0] != ap) {
		t.inRange = true
		t.contacts++
		return
	}
	t.remember(t.before)
	t.before, t.from, t.fromEntered = t.from, t.ap, t.entered
	t.entered, t.inRange = now, true
	t.contacts++
	t.entries++
	t.Identify(ap)
}

// remember adds to the earlier access points, and forgets those that no guide goes by.
func (t *Trip) remember(ap int32) {
	if ap == flow.None {
		return
	}
	if len(t.earlier) == guide.MostEarlier {
		t.earlier = slices.Delete(t.earlier, 0, 1)
	}
	t.earlier = append(t.earlier, ap)
}

// Identify names the access point in range.
func (t *Trip) Identify(ap int32) {
	t.ap = ap
	const mostSkipped = 8
	for i, next := range t.route[:min(len(t.route), mostSkipped)] {
		if next == ap {
			t.route = t.route[i+1:]
			break
		}
	}
}

// Leave reports that the access point is out of range, or has gone silent. The caller then ends
// its radio gets as Cut.
func (t *Trip) Leave() {
	t.inRange = false
	t.contacts++
}

// SetRoute gives the access points ahead, in order, or nil if they are not known. The trip keeps
// the slice, and moves along it by itself.
func (t *Trip) SetRoute(ahead []int32) { t.route = ahead }

// learn takes in what a guide says of more than one view.
func (t *Trip) learn(a *guide.Answer) {
	t.time(float64(a.LastHop))
	if len(a.Audience) > 0 {
		t.audience = append(t.audience[:0], a.Audience...)
	}
	t.modem.pace.district = cmp.Or(a.District, t.modem.pace.district)
	const several = 2
	t.overdue = math.Inf(1)
	if len(a.Likely) > several {
		t.overdue = t.entered
		for _, turn := range a.Likely[:several] {
			t.overdue += float64(turn.Hop)
		}
	}
	if len(a.Ways[0].Loads) > 0 {
		t.modem.learn(a.Ways[0].Loads[0].Load())
	}
}

// time compares the last hop with its usual seconds, once.
func (t *Trip) time(usual float64) {
	if t.timed == t.entries || t.from == flow.None || t.ap == flow.None {
		return
	}
	t.timed = t.entries
	ratio := (t.entered - t.fromEntered) / max(usual, 1)
	ratio = min(max(ratio, 0.3), 4)
	t.pace += (ratio - t.pace) / float64(min(t.entries, 24))
	t.lately += (ratio - t.lately) / float64(min(t.entries, 4))
}

// Route gives the access points ahead, if they are known.
func (t *Trip) Route() []int32 { return t.route }
