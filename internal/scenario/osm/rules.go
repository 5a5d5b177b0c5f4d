package osm

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A mode of transport is the keys that rule it, the most specific first.
type mode []string

var (
	car = mode{"motorcar", "motor_vehicle", "vehicle"}
	bus = mode{"bus", "psv", "motor_vehicle", "vehicle"}

	// roads are open unless a tag closes them, and paths are closed unless a tag opens them.
	roads = []string{
		"motorway", "trunk", "primary", "secondary", "tertiary", "motorway_link", "trunk_link", "primary_link", "secondary_link", "tertiary_link",
		"unclassified", "residential", "road", "living_street", "service", "busway", "bus_guideway",
	}
	paths = []string{"pedestrian", "track", "path", "cycleway", "footway"}

	// yards are the kinds of service road that lead nowhere.
	yards = []string{"driveway", "parking_aisle", "parking", "drive-through", "emergency_access", "slipway", "yard"}

	opening = []string{"yes", "designated", "permissive", "official"}
	closing = []string{"no", "private", "agricultural", "forestry", "agricultural;forestry", "emergency", "military", "delivery", "permit"}
)

// IsRoad reports whether the way is of a kind that is built for vehicles.
func (w Way) IsRoad() bool {
	return slices.Contains(roads, w.Tags["highway"]) && w.Tags["area"] != "yes"
}

// Directions reports whether a car or a bus may go along the way, and against it.
func (w Way) Directions() (forward, backward bool) {
	for _, m := range []mode{car, bus} {
		if w.opensTo(m) {
			along, against := w.directionsOf(m)
			forward = forward || along && !w.bans(m, "forward")
			backward = backward || against && !w.bans(m, "backward")
		}
	}
	return forward, backward
}

// rule gives the value of the mode's most specific key that the way has, with the prefix before it.
func (w Way) rule(prefix string, m mode) string {
	for _, key := range m {
		if value := w.Tags[prefix+key]; value != "" {
			return value
		}
	}
	return ""
}

func (w Way) opensTo(m mode) bool {
	rule := w.rule("", m)
	if !w.IsRoad() {
		// On a platform, bus=yes says what stops there.
		isPath := slices.Contains(paths, w.Tags["highway"]) && w.Tags["area"] != "yes" && w.Tags["public_transport"] == ""
		return isPath && slices.Contains(opening, rule)
	}
	if m[0] == "bus" && slices.Contains(opening, w.rule("", m[:2])) {
		return true
	}
	if m[0] == "bus" && strings.HasPrefix(w.Tags["highway"], "bus") && w.rule("", m[:2]) == "" {
		return true
	}
	if rule == "" {
		rule = w.Tags["access"]
	}
	return !slices.Contains(yards, w.Tags["service"]) && !slices.Contains(closing, rule)
}

// bans reports whether a tag closes one direction to a mode, and none that is more specific opens it.
func (w Way) bans(m mode, direction string) bool {
	if m[0] == "bus" && w.hasLaneTag(direction) {
		return false
	}
	keys := slices.Concat(m, mode{"access"})
	if m[0] == "bus" && (w.hasBusLane(direction) || w.rule("oneway:", bus[:2]) == "no") {
		keys = bus[:2] // Buses are excepted from the others' bans.
	}
	for _, key := range keys {
		if value := w.Tags[key+":"+direction]; value != "" {
			return slices.Contains(closing, value)
		}
		if slices.Contains(opening, w.Tags[key]) {
			return false
		}
	}
	return false
}

func (w Way) directionsOf(m mode) (forward, backward bool) {
	oneway := w.rule("oneway:", m)
	if oneway == "" {
		oneway = w.Tags["oneway"]
	}
	switch oneway {
	case "yes", "true", "1":
		return true, m[0] == "bus" && w.hasBusLane("backward")
	case "-1", "reverse":
		return m[0] == "bus" && w.hasBusLane("forward"), true
	case "":
		return true, w.Tags["junction"] != "roundabout" && w.Tags["junction"] != "circular" && w.Tags["highway"] != "motorway"
	}
	return true, true
}

// hasBusLane reports whether buses have a lane against a one-way street, in any of the ways in which that is tagged.
func (w Way) hasBusLane(direction string) bool {
	for _, key := range []string{"busway", "busway:left", "busway:right"} {
		if w.Tags[key] == "opposite_lane" {
			return true
		}
	}
	return w.hasLaneTag(direction)
}

// hasLaneTag reports whether a tag that names a direction gives buses a lane in it.
func (w Way) hasLaneTag(direction string) bool {
	for _, key := range bus[:2] {
		lanes := w.Tags["lanes:"+key+":"+direction]
		designated := slices.Contains(strings.Split(w.Tags[key+":lanes:"+direction], "|"), "designated")
		if lanes != "" && lanes != "0" || slices.Contains(opening, w.Tags[key+":"+direction]) || designated {
			return true
		}
	}
	return false
}

var speed = regexp.MustCompile(`(\d+(?:\.\d+)?) *(mph)?`)

// LimitKmh reads "50", "30 mph" or "DE:zone30". Words such as "none" and "signals" set no limit.
func (w Way) LimitKmh() float64 {
	const kmPerMile = 1.609
	parts := speed.FindStringSubmatch(w.Tags["maxspeed"])
	if parts == nil {
		return math.Inf(1)
	}
	limit, err := strconv.ParseFloat(parts[1], 64)
	switch {
	case err != nil || limit < 1:
		return math.Inf(1)
	case parts[2] != "":
		return math.Round(limit * kmPerMile)
	}
	return limit
}
