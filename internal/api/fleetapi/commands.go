package fleetapi

import (
	"fmt"

	"velmora.example/roadside.git/internal/model/atlas"
)

// Names lists access points by name.
type Names struct {
	Names []string `json:"names" wire:"required"`
}

// TokenRequest asks for a token for each of some access points.
type TokenRequest struct {
	Names []string `json:"names" wire:"required"`
	// Replace voids their unused tokens.
	Replace bool `json:"replace,omitempty"`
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
	// DeadlineSeconds, when a hold ends, is as in Replan.
	DeadlineSeconds float64 `json:"deadline_seconds,omitzero"`
}

// CheckDeadline refuses a time that no rollout could keep, or that is no deadline at all.
func CheckDeadline(seconds float64) error {
	const minute, month = 60, 30 * 24 * 3600
	if seconds >= minute && seconds <= month {
		return nil
	}
	return fmt.Errorf("a deadline is from 1 minute to 30 days, not %g s", seconds)
}

// Replan asks for a new plan from the traffic and views measured so far.
type Replan struct {
	DryRun       bool `json:"dry_run"`
	SingleSwitch bool `json:"single_switch"`
	// DeadlineSeconds is the time in which the plan is to be rolled out. Zero means the origin's --release-deadline.
	DeadlineSeconds float64 `json:"deadline_seconds,omitzero"`
}

// Preview is what a new plan would gain and cost.
type Preview struct {
	// MissBefore and MissAfter estimate the share of played chunks with no copy within reach.
	MissBefore float64 `json:"miss_before"`
	MissAfter  float64 `json:"miss_after"`
	Bytes      int64   `json:"bytes"`
	Seconds    float64 `json:"seconds"`
	Links      []Link  `json:"links"`
	// To end within DeadlineSeconds, the plan leaves about DeferredBytes more to later idle hours.
	// The first placement and a rollback have no deadline.
	DeadlineSeconds float64 `json:"deadline_seconds,omitzero"`
	DeferredBytes   int64   `json:"deferred_bytes"`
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
