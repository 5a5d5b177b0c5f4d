package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/text/unicode/norm"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/table"
	"velmora.example/roadside.git/internal/scenario/traffic"
)

const (
	// longestGapS is the most time between two fixes that a straight line may stand for.
	longestGapS = 180
	fastestKmh  = 250
	jitterM     = 50 // how far off a good fix may be
	// fastestTurnKmh is more than a vehicle makes that drives out and straight back between three fixes.
	fastestTurnKmh = 70
	// mostWildFixes in a row may be a receiver's bad spell. More are taken for a true drive.
	mostWildFixes = 10
	// A vehicle that stands for longer than longestWaitS is parked, and has nobody aboard.
	longestWaitS = 30 * 60
)

// fixRow is a row of a trace, apart from its vehicle and position.
type fixRow struct {
	at         float64
	line       int32
	routeKnown bool
}

func (j *job) readTraces(path string) ([]*recording, error) {
	const tracker, at, lon, lat, date, routeKnown = 0, 1, 2, 3, 4, 5
	columns := table.Columns(trackerHeadings, timeHeadings, lonHeadings, latHeadings, "date?", "route_known?")
	names := newLabels(&columns, trackerHeadings)
	clock := clock{date: date, order: j.DateOrder}
	var rows []fixRow
	check := survey{job: j, file: path, things: "fixes", name: func(i int) string { return lineName(int(rows[i].line)) }}
	err := j.tableReader(path).ReadFile(path, columns, func(row *table.Row) {
		position := readPosition(row, lon, lat)
		fix := fixRow{at: clock.read(row, at), line: int32(row.Line()), routeKnown: row.Given(routeKnown) && row.Bool(routeKnown)}
		names.read(row)
		if row.Err() == nil {
			names.keep()
			rows = append(rows, fix)
			check.positions = append(check.positions, position)
		}
	})
	if err = cmp.Or(err, clock.check(path)); err != nil {
		return nil, err
	}
	wild, err := check.wild()
	if err != nil {
		return nil, err
	}
	vehicles, err := names.choose(j, path, "vehicles", mostlyFilled)
	if err != nil {
		return nil, err
	}
	fixes, known := map[string]traffic.Path{}, map[string]bool{}
	for i, vehicle := range vehicles {
		vehicle = norm.NFC.String(vehicle)
		if vehicle == "" && !wild[i] {
			j.count(path, "fixes dropped: they name no vehicle", check.name(i))
		} else if !wild[i] {
			fixes[vehicle] = append(fixes[vehicle], traffic.Fix{Point: j.point(check.positions[i]), At: rows[i].at})
			known[vehicle] = known[vehicle] || rows[i].routeKnown
		}
	}
	shifts, err := j.localTime(path, &clock)
	if err != nil {
		return nil, err
	}
	r := &recording{file: path, shifts: shifts}
	for _, name := range slices.Sorted(maps.Keys(fixes)) {
		cleaner := traceCleaner{job: j, file: path, vehicle: name}
		if legs := cleaner.clean(fixes[name]); legs != nil {
			r.vehicles = append(r.vehicles, recorded{name: name, routeKnown: known[name], legs: legs})
		}
	}
	return []*recording{r}, j.checkSameCity(path, without(check.positions, wild))
}

// traceCleaner turns one vehicle's fixes into drives.
type traceCleaner struct {
	job           *job
	file, vehicle string
	legs          []leg
}

var tooFast = fmt.Sprintf("they imply over %d km/h", fastestKmh)

// clean drops the fixes that can't be true, and breaks the trace at long gaps and at jumps that last.
func (c *traceCleaner) clean(fixes traffic.Path) []leg {
	pieces := cutAtJumps(c.withoutParking(c.withoutSpikes(c.ordered(fixes))))
	path, afterJump := pieces[0], false
	for i := 1; i < len(pieces); i++ {
		piece := pieces[i]
		switch {
		case follows(path, piece):
			path = append(slices.Clip(path), piece...)
		case i+1 < len(pieces) && isExcursion(path, piece, pieces[i+1]):
			c.drop(tooFast, piece...)
		default:
			jump := piece[0].At-path[len(path)-1].At <= longestGapS
			c.finish(path, afterJump || jump)
			path, afterJump = piece, jump
		}
	}
	c.finish(path, afterJump)
	return c.legs
}

// ordered puts the fixes in order of time, and keeps one for each time.
func (c *traceCleaner) ordered(fixes traffic.Path) traffic.Path {
	slices.SortFunc(fixes, func(a, b traffic.Fix) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.X, b.X), cmp.Compare(a.Y, b.Y))
	})
	kept := fixes[:1]
	for _, fix := range fixes[1:] {
		last := len(kept) - 1
		if fix.At != kept[last].At {
			kept = append(kept, fix)
			continue
		}
		c.drop("they repeat a time", fix)
		if last > 0 && fix.Distance(kept[last-1].Point) < kept[last].Distance(kept[last-1].Point) {
			kept[last] = fix
		}
	}
	return kept
}

// withoutParking keeps only the first and the last fix of each long stand. The gap then ends the drive.
func (c *traceCleaner) withoutParking(fixes traffic.Path) (kept traffic.Path) {
	for len(fixes) > 0 {
		count := slices.IndexFunc(fixes, func(fix traffic.Fix) bool { return !fix.Within(fixes[0].Point, 2*jitterM) })
		if count < 0 {
			count = len(fixes)
		}
		stand, last := fixes[:count], count-1
		fixes = fixes[count:]
		if stand[last].At-stand[0].At > longestWaitS {
			c.drop(fmt.Sprintf("the vehicle is parked, for over %d minutes", longestWaitS/60), stand[1:last]...)
			stand = traffic.Path{stand[0], stand[last]}
		}
		kept = append(kept, stand...)
	}
	return kept
}

// cutAtJumps cuts a trace wherever a fix can't follow the one before.
func cutAtJumps(fixes traffic.Path) (pieces []traffic.Path) {
	start := 0
	for i := 1; i <= len(fixes); i++ {
		if i == len(fixes) || !follows(fixes[:i], fixes[i:]) {
			pieces = append(pieces, fixes[start:i])
			start = i
		}
	}
	return pieces
}

func follows(before, after traffic.Path) bool {
	from, to := before[len(before)-1], after[0]
	return to.At-from.At <= longestGapS && reachable(from, to, fastestKmh)
}

func reachable(from, to traffic.Fix, kmh float64) bool {
	return from.Within(to.Point, jitterM+(to.At-from.At)*kmh/3.6)
}

// isExcursion reports whether a short piece jumps away from a drive that then goes on without it.
func isExcursion(before, piece, after traffic.Path) bool {
	return len(piece) <= min(mostWildFixes, len(before)+len(after)) && follows(before, after) &&
		after[0].Distance(before[len(before)-1].Point) < after[0].Distance(piece[len(piece)-1].Point)
}

// finish makes a drive of a path. One that only stands beside a jump is where a receiver had stuck.
func (c *traceCleaner) finish(path traffic.Path, besideJump bool) {
	moves := slices.ContainsFunc(path, func(fix traffic.Fix) bool { return !fix.Within(path[0].Point, jitterM) })
	switch {
	case besideJump && !moves:
		c.drop(tooFast, path...)
	case len(path) == 1:
		c.drop(fmt.Sprintf("no other of the vehicle fits with them within %d s", longestGapS), path...)
	default:
		c.legs = append(c.legs, driveAlong(c.withoutWildEnds(path)))
	}
}

func (c *traceCleaner) withoutSpikes(path traffic.Path) traffic.Path {
	line := make([]geo.Point, len(path))
	for i, fix := range path {
		line[i] = fix.Point
	}
	wild := geo.Spikes(line, func(from, i int) bool {
		return path[i+1].At-path[i].At <= longestGapS && !reachable(path[from], path[i], fastestTurnKmh)
	})
	var last traffic.Fix // The first is never a spike.
	for i, fix := range path {
		switch {
		case !wild[i]:
			last = fix
		case reachable(last, fix, fastestKmh):
			c.drop("they leap far away and straight back", fix)
		default:
			c.drop(tooFast, fix)
		}
	}
	return without(path, wild)
}

// withoutWildEnds drops a first or last fix that takes a speed which nothing beside it comes near.
func (c *traceCleaner) withoutWildEnds(path traffic.Path) traffic.Path {
	const (
		roadKmh, slowKmh = 130, 60 // No road vehicle goes from under the one to over the other between two fixes.
		why              = "they begin or end a drive with a leap"
	)
	if len(path) > 2 && !reachable(path[0], path[1], roadKmh) && reachable(path[1], path[2], slowKmh) {
		c.drop(why, path[0])
		path = path[1:]
	}
	last := len(path) - 1
	if last > 1 && !reachable(path[last-1], path[last], roadKmh) && reachable(path[last-2], path[last-1], slowKmh) {
		c.drop(why, path[last])
		path = path[:last]
	}
	return path
}

func (c *traceCleaner) drop(why string, fixes ...traffic.Fix) {
	for _, fix := range fixes {
		c.job.count(c.file, "fixes dropped: "+why, c.vehicle+" at "+wallClock(fix.At))
	}
}
