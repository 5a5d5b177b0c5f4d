package fleet

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	// These bound the events, and the access points of them all together, since the leader goes through those each second.
	mostEvents, mostEventSites = 5000, 50_000
	// furthestEvent is how far from now an event's times may lie. More is a slip of the pen.
	furthestEvent = 2 * 365 * 24 * time.Hour
	// shownEvents is the most that the status lists.
	shownEvents = 5
)

// A calendar has the events that operators have announced, in the order in which they begin. It is one value in etcd, and never changes.
type calendar struct {
	LastID int64   `cbor:"1,keyasint"`
	Events []event `cbor:"2,keyasint"`
}

// An event has its times in seconds of the wall clock.
type event struct {
	ID       int64                     `cbor:"1,keyasint"`
	Kind     scenario.AnnouncementKind `cbor:"2,keyasint"`
	Made     float64                   `cbor:"3,keyasint"`
	From     float64                   `cbor:"4,keyasint"`
	To       float64                   `cbor:"5,keyasint"`
	APs      []int32                   `cbor:"6,keyasint"`
	Tablets  float64                   `cbor:"7,keyasint,omitempty"`
	Note     string                    `cbor:"8,keyasint,omitempty"`
	District string                    `cbor:"9,keyasint,omitempty"`
	Near     *fleetapi.Circle          `cbor:"10,keyasint,omitempty"`
}

// with gives the calendar with further events, and their numbers.
func (c calendar) with(at time.Time, r *roster, events []fleetapi.Event) (_ calendar, ids []int64, err error) {
	c.Events, ids = slices.Clone(c.Events), []int64{}
	sites := 0
	for i := range c.Events {
		sites += len(c.Events[i].APs)
	}
	for i := range events {
		e, err := newEvent(at, r, &events[i])
		if err != nil {
			return c, nil, err
		}
		sites += len(e.APs)
		if sites > mostEventSites || len(c.Events) >= mostEvents {
			return c, nil, errCalendarFull
		}
		c.LastID++
		e.ID = c.LastID
		c.Events, ids = append(c.Events, e), append(ids, e.ID)
	}
	slices.SortStableFunc(c.Events, func(a, b event) int { return cmp.Compare(a.From, b.From) })
	return c, ids, nil
}

var errCalendarFull = wire.Errorf(http.StatusConflict, "the origin has no room for so many events: cancel some, or announce the later ones nearer their time")

func newEvent(at time.Time, r *roster, e *fleetapi.Event) (event, error) {
	const longestAway = rollout.LongestAwaySeconds * time.Second
	err := e.Check()
	switch {
	case err != nil:
		return event{}, wire.Errorf(http.StatusBadRequest, "%v", err)
	case !e.To.After(at):
		return event{}, wire.Errorf(http.StatusBadRequest, "the event is over: it ends at %s, and the origin's clock says %s", e.To.Format(time.RFC3339), at.In(e.To.Location()).Format(time.RFC3339))
	case e.To.Sub(at) > furthestEvent || at.Sub(e.From) > furthestEvent:
		return event{}, wire.Errorf(http.StatusBadRequest, "an event's times must be within two years of now")
	case e.Kind == scenario.Away && e.To.Sub(e.From) > longestAway:
		return event{}, wire.Errorf(http.StatusBadRequest, "access points can be away for %g hours at most: for longer, retire them and add them again", longestAway.Hours())
	}
	aps, err := r.placeOf(e)
	return event{
		Kind: e.Kind, Made: secondsOf(at), From: secondsOf(e.From), To: secondsOf(e.To),
		APs: aps, Tablets: e.Tablets, Note: e.Note, District: e.District, Near: e.Near,
	}, err
}

// placeOf gives the access points in an event's place, in rising order.
func (r *roster) placeOf(e *fleetapi.Event) (aps []int32, err error) {
	if len(e.Sites) > 0 {
		aps, err = r.indexes(e.Sites)
		slices.Sort(aps)
		return slices.Compact(aps), err
	}
	isThere := func(m *member) bool { return m.District == e.District }
	none := wire.Errorf(http.StatusNotFound, "no access point is in a district named %.140q", e.District)
	if near := e.Near; near != nil {
		plane := geo.PlaneAt(near.Lon, near.Lat)
		isThere = func(m *member) bool { return plane.Point(m.Lon, m.Lat).Within(geo.Point{}, near.Metres) }
		none = wire.Errorf(http.StatusNotFound, "no access point is within %g m of longitude %g, latitude %g", near.Metres, near.Lon, near.Lat)
	}
	for ap := range r.members {
		if m := &r.members[ap]; !m.Retired && isThere(m) {
			aps = append(aps, int32(ap))
		}
	}
	if len(aps) == 0 {
		return nil, none
	}
	return aps, nil
}

// without gives the calendar with some events cancelled.
func (c calendar) without(ids []int64) (calendar, error) {
	cancelled := map[int64]bool{}
	for i := range c.Events {
		cancelled[c.Events[i].ID] = false
	}
	for _, id := range ids {
		if _, known := cancelled[id]; !known {
			return c, wire.Errorf(http.StatusNotFound, "there is no event %d", id)
		}
		cancelled[id] = true
	}
	c.Events = slices.DeleteFunc(slices.Clone(c.Events), func(e event) bool { return cancelled[e.ID] })
	return c, nil
}

// from gives the calendar without the events that were over at a time.
func (c calendar) from(at time.Time) calendar {
	c.Events = slices.DeleteFunc(slices.Clone(c.Events), func(e event) bool { return e.To <= secondsOf(at) })
	return c
}

// announcements gives the events as the leader takes them.
func (c calendar) announcements(offset wallOffset) (all []rollout.Announcement) {
	for i := range c.Events {
		a := c.Events[i].announcement(offset)
		for _, a.AP = range c.Events[i].APs {
			all = append(all, a)
		}
	}
	return all
}

// announcement leaves the access point to the caller.
func (e *event) announcement(offset wallOffset) rollout.Announcement {
	ahead := float64(offset)
	a := scenario.Announcement{From: e.From - ahead, To: e.To - ahead, Kind: e.Kind, Tablets: e.Tablets}
	return rollout.Announcement{Announcement: a, Made: e.Made - ahead}
}

func (c calendar) list(v *survey) []fleetapi.Announced {
	list := make([]fleetapi.Announced, len(c.Events))
	for i := range c.Events {
		list[i] = c.Events[i].describe(v.roster)
		announcement := c.Events[i].announcement(v.offset)
		list[i].AwaitsPlan = announcement.AwaitsPlan(v.at, v.leader.Snapshot())
	}
	return list
}

func (c calendar) summary(v *survey) fleetapi.Events {
	next := calendar{Events: c.Events[:min(len(c.Events), shownEvents)]}.list(v)
	for i := range next {
		next[i].Sites = nil
	}
	return fleetapi.Events{Count: len(c.Events), Next: next}
}

func (e *event) describe(r *roster) fleetapi.Announced {
	const onTheWall wallOffset = 0
	a := fleetapi.Announced{ID: e.ID, Event: fleetapi.Event{
		Kind: e.Kind, From: onTheWall.timeOf(e.From), To: onTheWall.timeOf(e.To), Tablets: e.Tablets, Note: e.Note, District: e.District, Near: e.Near,
	}}
	for _, ap := range e.APs {
		a.APs.Add(r.members[ap].Name)
		if e.District == "" && e.Near == nil {
			a.Sites = append(a.Sites, r.members[ap].Name)
		}
	}
	return a
}
