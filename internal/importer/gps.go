package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/table"
	"velmora.example/roadside.git/internal/traffic"
)

const (
	// longestGapS is the most time between two fixes that a straight line may stand for.
	longestGapS = 180
	fastestKmh  = 250
	jitterM     = 50 // how far off a good fix may be
)

func (j *job) readTraces(path string) (*recording, error) {
	fixes, known := map[string]traffic.Path{}, map[string]bool{}
	check := survey{job: j, file: path, things: "fixes"}
	var clock clock
	columns := table.Columns(vehicleHeadings+"|taxi_id|trip_id|track_id", timeHeadings, lonHeadings, latHeadings, "route_known?")
	err := table.ReadFile(path, columns, func(row *table.Row) {
		var lon, lat float64
		if row.Has(2) || row.Has(3) {
			lon, lat = scenario.Position(row, 2, 3)
		}
		vehicle, at := row.Text(0), clock.read(row, 1)
		if row.Err() != nil {
			return
		}
		if lon == 0 && lat == 0 {
			j.count(path, "fixes dropped: they have no position", fmt.Sprint("line ", row.Line()))
			return
		}
		point, err := check.place(vehicle, lon, lat)
		if err != nil {
			row.Fail(0, "can't be placed: %v", err)
		}
		fixes[vehicle] = append(fixes[vehicle], traffic.Fix{Point: point, At: at})
		known[vehicle] = known[vehicle] || row.Has(4) && row.Bool(4)
	})
	if err != nil {
		return nil, err
	}
	r := &recording{file: path}
	for _, name := range slices.Sorted(maps.Keys(fixes)) {
		if legs := j.cleanTrace(path, name, fixes[name]); legs != nil {
			r.vehicles = append(r.vehicles, recorded{name: name, routeKnown: known[name], legs: legs})
		}
	}
	return r, check.finish()
}

// cleanTrace puts a vehicle's fixes in order, drops those that can't be true, and breaks the trace at long gaps.
func (j *job) cleanTrace(file, vehicle string, fixes traffic.Path) (legs []leg) {
	slices.SortFunc(fixes, func(a, b traffic.Fix) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.X, b.X), cmp.Compare(a.Y, b.Y))
	})
	drop := func(why string, fix traffic.Fix) {
		j.count(file, "fixes dropped: "+why, vehicle+" at "+wallClock(fix.At))
	}
	path := traffic.Path{fixes[0]}
	finish := func() {
		if len(path) > 1 {
			legs = append(legs, driveAlong(path))
		} else {
			drop(fmt.Sprintf("no other of the vehicle fits with them within %d s", longestGapS), path[0])
		}
	}
	for i := 1; i < len(fixes); i++ {
		fix, next, last := fixes[i], fixes[min(i+1, len(fixes)-1)], path[len(path)-1]
		jump := !reachable(last, fix)
		// A path's first fix has nothing to vouch for it, so the fix after a jump says which of the two is wild.
		badStart := jump && len(path) == 1 && next.Distance(fix.Point) < next.Distance(last.Point)
		switch {
		case fix.At == last.At:
			drop("they repeat a time", fix)
		case fix.At-last.At > longestGapS || badStart:
			finish()
			path = traffic.Path{fix}
		case jump:
			drop(fmt.Sprintf("they imply over %d km/h", fastestKmh), fix)
		default:
			path = append(path, fix)
		}
	}
	finish()
	return legs
}

func reachable(from, to traffic.Fix) bool {
	return from.Within(to.Point, jitterM+(to.At-from.At)*fastestKmh/3.6)
}
