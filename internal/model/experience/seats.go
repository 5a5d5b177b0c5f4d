package experience

import (
	"maps"

	"velmora.example/roadside.git/internal/model/viewing"
)

// A report counts only as far as its vehicle's seats could have lived through it since the last, so that one faulty
// tablet can't outweigh a city. All figures are weighed in seat-seconds, which are one passenger's time.
const (
	// waySeats is for all that come one way, since a tablet may give no vehicle, or any. It is more than an access point can have.
	waySeats = 512
	// firstSeconds is what each seat is credited with when it is first heard of. It is twice the longest time between a viewer's reports.
	firstSeconds = 90
	// A report that has waited for over backlogAge, or covers more than firstSeconds, has a credit of its own, for backlogSeconds.
	// So what a site or a tablet has kept while it was cut off counts in full, and takes nothing from the present.
	backlogAge, backlogSeconds = firstSeconds / 2, 3600
	// incidentRate is for each seat and second. A full vehicle may tell of three in each report, and of 18 at first.
	incidentRate = 0.005
	// excessSeconds is how much must have been left out for a source to be named. The backlog of a vehicle that was cut off is less.
	excessSeconds = 3 * viewing.MostSeats * WindowSeconds
)

// perSecond is the most of a figure that one seat can have in a second.
func (f Figure) perSecond() float64 {
	switch {
	case f == CellularBytes || f == WatchedBytes:
		return viewing.SeatRate
	case f == PlayedSeconds || f >= rungSeconds:
		return 2
	}
	return 1
}

// most is more than any vehicle has credit for. So whatever Tidy cuts, Board.Hear cuts too, and says so.
func (f Figure) most() float32 {
	return float32(2 * viewing.MostSeats * backlogSeconds * f.perSecond())
}

// A Source is a vehicle, or else a Report's From.
type Source struct{ Vehicle, From string }

// seats has the credit of each source, which begins as first seconds' and grows to most seconds'.
type seats struct {
	credits     map[Source]*credit
	first, most float64
}

func newSeats(first, most float64) seats { return seats{map[Source]*credit{}, first, most} }

type credit struct {
	// left is the seat-seconds that may still be reported at the time at, and excess those that have been left out.
	left, at, excess float64
	exceededAt       float64
	// incidents is how many more may be told of.
	incidents float64
}

// admit gives the share of a report's figures that could have happened.
func (s seats) admit(now float64, r *Report, figures *Figures) (share float64) {
	var claimed float64
	for figure, value := range figures {
		claimed = max(claimed, value/Figure(figure).perSecond())
	}
	if claimed == 0 {
		return 1
	}
	vehicle, way := s.earn(now, Source{Vehicle: r.Vehicle}, viewing.MostSeats), s.earn(now, Source{From: r.From}, waySeats)
	possible := claimed
	for _, c := range []*credit{vehicle, way} {
		if possible > c.left {
			c.excess, c.exceededAt = c.excess+possible-c.left, now
			possible = c.left
		}
	}
	vehicle.left -= possible
	way.left -= possible
	return possible / claimed
}

// admitIncidents gives how many of a report's are kept, if a share of its figures was.
func (s seats) admitIncidents(now float64, r *Report, claimed int, share float64) int {
	if claimed == 0 || share == 0 {
		return 0
	}
	vehicle, way := s.earn(now, Source{Vehicle: r.Vehicle}, viewing.MostSeats), s.earn(now, Source{From: r.From}, waySeats)
	kept := min(claimed, int(vehicle.incidents), int(way.incidents))
	vehicle.incidents -= float64(kept)
	way.incidents -= float64(kept)
	return kept
}

// earn gives a credit that is not kept for a source with no name, or if there is no room for another.
func (s seats) earn(now float64, of Source, count float64) *credit {
	c := s.credits[of]
	if c == nil {
		c = &credit{left: count * s.first, incidents: count * s.first * incidentRate, at: now}
	}
	if of != (Source{}) && len(s.credits) < 2*mostVehicles {
		s.credits[of] = c
	}
	if now > c.exceededAt+WindowSeconds {
		c.excess = 0
	}
	c.incidents = min(c.incidents+count*max(now-c.at, 0)*incidentRate, count*s.most*incidentRate)
	c.left, c.at = min(c.left+count*max(now-c.at, 0), count*s.most), now
	return c
}

// review forgets the sources that have fallen silent, and gives those that have reported far more than is possible.
func (s seats) review(now float64) (excessive []Source) {
	maps.DeleteFunc(s.credits, func(of Source, c *credit) bool {
		if c.excess > excessSeconds && now <= c.exceededAt+WindowSeconds {
			excessive = append(excessive, of)
		}
		return now > c.at+s.most
	})
	return excessive
}
