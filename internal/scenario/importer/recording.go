package importer

import (
	"fmt"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/traffic"
)

// A recording is the traffic in one file. Its clock is seconds since 1970, in the file's local time.
type recording struct {
	file     string
	vehicles []recorded
	// day is the midnight of the only day on which the run may begin, or nil for any.
	day *float64
	// shifts is empty if its times name no zone.
	shifts shifts
}

// local gives what a clock on the wall showed at one of the recording's times.
func (r *recording) local(at float64) float64 { return at + r.shifts.near(at) }

type recorded struct {
	name       string
	routeKnown bool
	legs       []leg // in order of time
}

// A leg is a drive or, if it has no path, a stay in range of an access point.
type leg struct {
	from, to float64
	path     func() traffic.Path // gives a new slice
	ap       int32
	line     string
}

// period is the traffic of history or of the run, from time 0.
type period struct {
	moving traffic.Fleet
	logged []traffic.Driven
}

// cutPeriods cuts history and the run out of each recording. The run begins where history ends.
func (j *job) cutPeriods() error {
	j.fitToRecordings()
	j.history.moving.Seconds, j.run.moving.Seconds = j.HistoryS, j.WarmupS+j.ScoredS
	for i, r := range j.recordings {
		start, err := j.chooseStart(r)
		if err != nil {
			return err
		}
		// Files may use the same names for different vehicles, and so may made-up traffic.
		prefix := ""
		if len(j.recordings) > 1 || j.Vehicles > 0 {
			prefix = fmt.Sprint(i+1, ":")
		}
		before, during := j.history.add(r, start-j.HistoryS, prefix), j.run.add(r, start, prefix)
		j.tell(r.file, "the run begins at %s, with %d vehicles; history is the %.0f s before, with %d; other times are dropped",
			wallClock(r.local(start)), during, j.HistoryS, before)
	}
	return nil
}

// add adds the vehicles that the recording has from the given time on, and counts them.
func (p *period) add(r *recording, from float64, prefix string) (count int) {
	var moving []traffic.Vehicle
	seconds := p.moving.Seconds
	shift := func(at float64) float32 { return float32(math.Round(100*min(max(at-from, 0), seconds)) / 100) }
	for _, v := range r.vehicles {
		var paths []traffic.Path
		var contacts []scenario.Contact
		var line string
		for _, l := range v.legs {
			switch {
			case l.to <= from || l.from >= from+seconds:
			case l.path == nil:
				contacts = append(contacts, scenario.Contact{AP: l.ap, Enter: shift(l.from), Leave: shift(l.to)})
			default:
				paths = append(paths, shifted(l.path(), -from))
				line = l.line
			}
		}
		if paths != nil {
			moving = append(moving, traffic.Vehicle{Name: prefix + v.name, Line: line, RouteKnown: v.routeKnown, Paths: paths})
		} else if contacts != nil {
			p.logged, count = append(p.logged, loggedVehicle(prefix+v.name, contacts)), count+1
		}
	}
	p.moving = p.moving.With(traffic.FleetOf(moving, seconds))
	return count + len(moving)
}

// loggedVehicle guesses rides from contacts: a vehicle that is unseen for long is taken to be off duty.
func loggedVehicle(name string, contacts []scenario.Contact) traffic.Driven {
	const offDutyS = 600
	v := traffic.Driven{Vehicle: scenario.Vehicle{Name: name, Contacts: contacts}}
	for i, c := range contacts {
		if i == 0 || c.Enter-contacts[i-1].Leave > offDutyS {
			v.Rides = append(v.Rides, traffic.Ride{From: float64(c.Enter)})
		}
		v.Rides[len(v.Rides)-1].To = float64(c.Leave)
	}
	return v
}

func shifted(path traffic.Path, by float64) traffic.Path {
	for i := range path {
		path[i].At += by
	}
	return path
}

func driveAlong(path traffic.Path) leg {
	return leg{from: path[0].At, to: path[len(path)-1].At, path: func() traffic.Path { return slices.Clone(path) }}
}
