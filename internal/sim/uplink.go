package sim

import (
	"math"
	"sync/atomic"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/scenario"
)

// A neighbourly Plane lets access points relay from each other. The peers' planes are not.
type neighbourly interface {
	// Index gives the active placement's. It is a new one for each placement.
	Index() *placement.Index
	// Offers reports whether an access point offers a placed copy. Any may be asked about at any time in a step.
	Offers(ap int32, id chunk.ID) bool
	// Uploaded takes bytes that an uplink has sent for viewers from what it has left for filling.
	Uploaded(ap int32, bytes int64)
}

// An uplink is what other stations see of one during a step. It serves one neighbour's viewers at a time.
//
// Stations run side by side, so none can see who else has taken it in the same step. All that find it free
// are served, and it is then busy for the sum of their times. It so carries what it really can, and is
// busy as often.
type uplink struct {
	// rate is 0 if it can't be reached, as it can't from lostAt on.
	rate, lostAt float64
	busyUntil    float64
	// taken is the microseconds that have been booked in this step, less those given back.
	taken atomic.Int64
}

func (u *uplink) alive(now float64) bool { return u.rate > 0 && now < u.lostAt }

// take books so many seconds, or gives them back.
func (u *uplink) take(seconds float64) { u.taken.Add(int64(seconds * 1e6)) }

// showUplinks sets what stations see of each other in the coming step.
func (w *world) showUplinks() {
	for i := range w.stations {
		s, u := &w.stations[i], &w.uplinks[i]
		u.busyUntil = max(u.busyUntil, w.now) + float64(u.taken.Swap(0))/1e6
		u.rate, u.lostAt = 0, math.Inf(1)
		if s.powered {
			u.rate = s.backhaul.rate
		}
		for _, e := range s.events {
			if e.Kind != scenario.APUp {
				u.lostAt = min(u.lostAt, e.At)
			}
		}
	}
}
