// Package atlas turns a vehicle's route into the access points that it will pass.
//
// The origin makes one Atlas for the city, and a tablet that is given a route downloads it once. After that,
// a new route needs no network.
package atlas

import (
	"errors"
	"fmt"
	"math"

	"velmora.example/roadside.git/internal/base/geo"
)

const (
	// reachM is how far from a route an access point may stand. It is the radio range that an import assumes.
	reachM = 100
	// stepM is the way between two looks at which access point is in range: about a second of driving.
	stepM = 10
	// loopGapM is the most between a loop's ends, as between two bays of one terminus.
	loopGapM = 200
	// longestM bounds the work for one course, at a long day's driving.
	longestM = 1000e3
)

// ErrNoAccessPoint means that a course comes near none.
var ErrNoAccessPoint = errors.New("the route passes no access point")

// Atlas says where the access points stand, and which of them each line of the timetable passes.
// It is safe for concurrent use.
type Atlas struct {
	sites []Site
	lines []passingLine

	plane geo.Plane
	// near lists the sites in their order.
	near *geo.Index
}

// Site is where an access point stands.
type Site struct {
	AP int32
	geo.Position
}

// New makes an atlas with no lines. Sites are in order of index.
func New(sites []Site) *Atlas {
	a := &Atlas{sites: sites, near: geo.NewIndex(reachM)}
	if len(sites) > 0 {
		positions := make([]geo.Position, len(sites))
		for i, site := range sites {
			positions[i] = site.Position
		}
		centre := geo.AreaOf(positions).Centre
		a.plane = geo.PlaneAt(centre.Lon, centre.Lat)
	}
	for _, site := range sites {
		a.near.Add(a.plane.Point(site.Lon, site.Lat))
	}
	return a
}

// CheckCourse refuses what can't be a vehicle's way.
func CheckCourse(course []geo.Position) error {
	if len(course) < 2 {
		return errors.New("a route needs at least two positions")
	}
	var metres float64
	for i, at := range course {
		if !at.OnEarth() {
			return fmt.Errorf("position %d, at longitude %g and latitude %g, is not on the globe", i+1, at.Lon, at.Lat)
		}
		metres += at.Distance(course[max(i-1, 0)])
		if metres > longestM {
			return fmt.Errorf("the route is over %.0f km long by position %d, at longitude %g and latitude %g", longestM/1e3, i+1, at.Lon, at.Lat)
		}
	}
	return nil
}

// Along gives the access points that a vehicle joins on a course, which has passed CheckCourse. As
// Wi-Fi clients do, it stays with one until that is out of reach, and then joins the nearest.
// A course that ends where it began is a loop, and its last access point is then its first.
func (a *Atlas) Along(course []geo.Position) ([]int32, error) {
	var passed []int32
	var site int32
	var joined bool
	for i := 1; i < len(course); i++ {
		from := a.plane.Point(course[i-1].Lon, course[i-1].Lat)
		to := a.plane.Point(course[i].Lon, course[i].Lat)
		steps := math.Ceil(course[i-1].Distance(course[i])/stepM) + 1
		for step := range int(steps) + 1 {
			here := from.Toward(to, float64(step)/steps)
			if joined && a.near.Reaches(site, here) {
				continue
			}
			site, joined = a.near.Nearest(here)
			if joined && (len(passed) == 0 || passed[len(passed)-1] != a.sites[site].AP) {
				passed = append(passed, a.sites[site].AP)
			}
		}
	}
	if len(passed) == 0 {
		first := course[0]
		return nil, fmt.Errorf("%w within %d m: it begins at longitude %g and latitude %g", ErrNoAccessPoint, reachM, first.Lon, first.Lat)
	}
	if course[0].Distance(course[len(course)-1]) <= loopGapM && passed[len(passed)-1] != passed[0] && farthest(course) > 2*loopGapM {
		passed = append(passed, passed[0])
	}
	return passed, nil
}

// farthest gives how far a course gets from its start, in metres.
func farthest(course []geo.Position) (metres float64) {
	for _, at := range course {
		metres = max(metres, at.Distance(course[0]))
	}
	return metres
}
