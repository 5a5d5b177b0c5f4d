package fleetapi

import "velmora.example/roadside.git/internal/atlas"

// Names lists access points by name.
type Names struct {
	Names []string `json:"names" wire:"required"`
}

// Token is an access point's one-time enrolment token.
type Token struct {
	Name  string `json:"name"`
	Index int32  `json:"index"`
	Token string `json:"token"`
}

// Forecast is a title's expected views, in any unit. It may be set before the title is published.
type Forecast struct {
	Title string  `json:"title" wire:"required"`
	Views float64 `json:"views" wire:"required"`
}

// Line is one way of a line in the timetable, and its course as an encoded polyline.
type Line struct {
	atlas.Line
	Polyline string `json:"polyline" wire:"required"`
}

// LinesSet answers a list of lines.
type LinesSet struct {
	// Passing counts those that pass an access point.
	Passing int `json:"passing"`
	// AtlasBytes is what a tablet downloads to follow routes.
	AtlasBytes int `json:"atlas_bytes"`
}

// Hold stops or resumes the planning of changes to the catalogue. Repair goes on regardless.
type Hold struct {
	Held bool `json:"held" wire:"required"`
	// SingleSwitch, when a hold ends, rolls out all that it held back as one placement. If the disks
	// have no room for that, the request is refused and the hold stays.
	SingleSwitch bool `json:"single_switch"`
}

// Replan asks for a new plan from the traffic and views measured so far.
type Replan struct {
	DryRun       bool `json:"dry_run"`
	SingleSwitch bool `json:"single_switch"`
}

// Preview is what a new plan would gain and cost.
type Preview struct {
	// MissBefore and MissAfter estimate the share of played chunks with no copy within reach.
	MissBefore float64 `json:"miss_before"`
	MissAfter  float64 `json:"miss_after"`
	Bytes      int64   `json:"bytes"`
	Seconds    float64 `json:"seconds"`
	Links      []Link  `json:"links"`
}

// Link is one placement of a chain. Only the first has been planned: the rest share the remainder evenly.
type Link struct {
	Bytes   int64   `json:"bytes"`
	Seconds float64 `json:"seconds"`
}

// Rollback asks for an earlier placement to be rolled out again, under a new number.
type Rollback struct {
	// To is a number from Status.Earlier. Without one, it is the newest there.
	To     string `json:"to"`
	DryRun bool   `json:"dry_run"`
}
