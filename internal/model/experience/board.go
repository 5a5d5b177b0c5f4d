package experience

import (
	"maps"
	"slices"
)

const (
	// mostVehicles and mostLines bound memory, at four times the reference city's vehicles.
	mostVehicles, mostLines = 1 << 18, 1 << 11
	// The access points that are remembered of each: more than either passes within the window.
	vehicleSites, lineSites = 24, 1024
	// overdueSeconds is more than a tablet with a viewer leaves between reports, even over cellular.
	overdueSeconds = 60
)

// A Board holds the figures of a whole fleet.
type Board struct {
	// Total has all that was ever reported.
	Total  Figures
	Radios Radios
	// Excessive has those that have lately reported far more than could have happened, as of the last Review.
	Excessive []Source

	seats, backlog  seats
	names           names
	heard           heardIDs
	fleet           window
	faults          faults
	lines, vehicles map[string]*Group
}

// A Group is a line or a vehicle.
type Group struct {
	// Line and Version are from the last report.
	Line, Version string

	heard float64
	// told is when a vehicle made its latest report, and viewed when it made the latest that told of a viewer.
	told, viewed float64
	// cappedUntil outlasts the reports of a vehicle's other tablets.
	cappedUntil float64
	figures     window
	sites       []visit
}

// NewBoard returns a board with nothing reported.
func NewBoard() *Board {
	return &Board{
		seats: newSeats(firstSeconds, WindowSeconds), backlog: newSeats(backlogSeconds, backlogSeconds),
		names: newNames(), faults: faults{}, lines: map[string]*Group{}, vehicles: map[string]*Group{},
	}
}

// Heard is what counts of a report.
type Heard struct {
	Figures Figures
	// Passes has those too that a tablet without a route must have missed.
	Passes    []Pass
	Incidents []Dated
	// LeftOut counts the incidents beyond what their source may tell of.
	LeftOut int
	// IsCut marks a report that did not count in full.
	IsCut bool
}

// Hear takes a report that is Tidy, unless it has had that one. It counts as far as it could have happened, and loses a name
// that is one too many.
func (b *Board) Hear(now float64, r *Report) (heard Heard, isNew bool) {
	if !b.heard.add(now, r.ID) {
		return heard, false
	}
	r.Vehicle, r.Line = b.names.admit(now, r.Vehicle, r.From), b.names.admit(now, r.Line, r.From)
	var figures Figures
	for figure, value := range r.Figures {
		figures[figure] = float64(value)
	}
	seats, isBacklog := b.seats, r.Age > backlogAge || r.Covers > firstSeconds
	if isBacklog {
		seats = b.backlog
	}
	share := seats.admit(now, r, &figures)
	for figure := range figures {
		figures[figure] *= share
	}
	passes := b.Radios.hear(now, r)
	figures[Misses] += float64(len(passes) - len(r.Passes))
	for figure, value := range figures {
		b.Total[figure] += value
	}
	if r.Age < WindowSeconds && !r.IsLoss {
		b.addToWindows(now, r, &figures, passes)
	}
	incidents := date(now, r, share)
	kept := seats.admitIncidents(now, r, len(incidents), share)
	return Heard{figures, passes, incidents[:kept], len(incidents) - kept, share < 1 || isBacklog && kept < len(incidents)}, true
}

// addToWindows takes a report of the last few minutes.
func (b *Board) addToWindows(now float64, r *Report, figures *Figures, passes []Pass) {
	b.fleet.add(now, figures)
	since := b.tellsSince(now, r.Vehicle, figures)
	hear := func(g *Group, mostSites int) {
		g.heard = now
		g.figures.add(now, figures)
		for _, pass := range passes {
			g.pass(b.faults, pass.AP, since, now, mostSites)
		}
	}
	line := groupOf(b.lines, r.Line, mostLines)
	if line != nil {
		hear(line, lineSites)
	}
	vehicle := groupOf(b.vehicles, r.Vehicle, mostVehicles)
	if vehicle != nil {
		hear(vehicle, vehicleSites)
		vehicle.Line, vehicle.Version = r.Line, r.Version
		vehicle.told = max(vehicle.told, now-float64(r.Age))
		if figures[PlayedSeconds]+figures[StalledSeconds]+figures[Starts] > 0 {
			vehicle.viewed = max(vehicle.viewed, now-float64(r.Age))
		}
		if r.Capped {
			vehicle.cappedUntil = now + WindowSeconds
		}
	}
}

// groupOf gives nil for no name, or if there is no room for another.
func groupOf(groups map[string]*Group, name string, most int) *Group {
	if name != "" && groups[name] == nil && len(groups) < most {
		groups[name] = &Group{}
	}
	return groups[name]
}

// Fleet gives the figures of all tablets, over the window.
func (b *Board) Fleet(now float64) Figures { return b.fleet.total(now) }

// Lines gives the lines by name. Don't change the map.
func (b *Board) Lines() map[string]*Group { return b.lines }

// Vehicles gives the vehicles by name. Don't change the map.
func (b *Board) Vehicles() map[string]*Group { return b.vehicles }

// Review forgets the groups that have fallen silent, and judges the radios' rates anew.
func (b *Board) Review(now float64) {
	silent := func(_ string, g *Group) bool { return now > g.heard+WindowSeconds }
	maps.DeleteFunc(b.lines, silent)
	maps.DeleteFunc(b.vehicles, silent)
	b.Excessive = b.seats.review(now)
	for _, way := range append(b.backlog.review(now), b.names.review(now)...) {
		if !slices.Contains(b.Excessive, way) {
			b.Excessive = append(b.Excessive, way)
		}
	}
	b.Radios.review()
}

// Figures gives the group's figures over the window.
func (g *Group) Figures(now float64) Figures { return g.figures.total(now) }

// IsCapped reports a vehicle with a tablet that has said, within the window, that its cellular is spent.
func (g *Group) IsCapped(now float64) bool { return now < g.cappedUntil }

// Unheard gives the seconds since a vehicle's latest report, if that told of a viewer and the next is overdue. Either the
// film has ended, or the vehicle has no link, and may be stalled. It is 0 otherwise.
func (g *Group) Unheard(now float64) float64 {
	if g.viewed == 0 || g.viewed < g.told || now < g.told+overdueSeconds {
		return 0
	}
	return now - g.told
}
