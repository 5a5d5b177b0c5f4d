package tablet

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/flow"
)

// Unknown stands for an access point whose index is not known.
const Unknown = flow.None

// Locator tells a tablet which access point is in range.
type Locator interface {
	// Locate calls visit for each contact, one at a time, and returns when ctx ends or there are
	// no more. It ends the context that it gives to visit when the contact ends, and visit
	// returns only then.
	Locate(ctx context.Context, visit func(context.Context, Contact))
}

// Contact is a time in which the Wi-Fi is joined and can carry bytes.
type Contact struct {
	// Address is the access point's host and port, and Link the way to it.
	Address string
	Link    Link
	// AP is the access point's index. With Unknown, the tablet keeps asking the address who is
	// there, so one such contact can span many access points.
	AP int32
	// Route, unless it is nil, lists the access points after this one, as for Tablet.SetRoute.
	Route []int32
}

// Replay is the Locator of a recorded trip.
type Replay struct {
	// Start is the moment that the stops' times count from. Stops are in order, and don't overlap.
	Start time.Time
	Stops []Stop
	// RouteKnown tells the tablet the order of the access points ahead, though not their times.
	RouteKnown bool
	// Join connects to an access point as the vehicle enters its range, and may take time to do
	// so. Its context ends when the vehicle leaves. With an error, the vehicle drives past.
	Join func(ctx context.Context, ap int32) (address string, link Link, err error)
}

// Stop is the time for which a vehicle is in range of one access point.
type Stop struct {
	AP           int32
	Enter, Leave time.Duration
}

// Locate implements Locator.
func (r Replay) Locate(ctx context.Context, visit func(context.Context, Contact)) {
	route := make([]int32, len(r.Stops))
	for i, stop := range r.Stops {
		route[i] = stop.AP
	}
	for i, stop := range r.Stops {
		if !pause.For(ctx, time.Until(r.Start.Add(stop.Enter))) {
			return
		}
		c := Contact{AP: stop.AP}
		if r.RouteKnown {
			c.Route = route[i+1:]
		}
		inRange, leave := context.WithDeadline(ctx, r.Start.Add(stop.Leave))
		var err error
		if inRange.Err() == nil {
			if c.Address, c.Link, err = r.Join(inRange, stop.AP); err == nil {
				visit(inRange, c)
			}
		}
		leave()
	}
}
