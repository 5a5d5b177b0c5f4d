package fleetapi

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/scenario"
)

// The paths of events.
const (
	// PathEvents answers GET with the []Announced that are not over, and a POST of []Event with their EventIDs.
	PathEvents = "/v1/events"
	// PathCancelEvents takes a POST of EventIDs.
	PathCancelEvents = "/v1/events/cancel"
)

const mostNoteBytes = 200

// An Event is what an operator announces: a crowd, a closure, or access points that will be away.
type Event struct {
	Kind scenario.AnnouncementKind `json:"kind" wire:"required"`
	From time.Time                 `json:"from" wire:"required"`
	To   time.Time                 `json:"to" wire:"required"`
	// Tablets is how many of a crowd will be in range of each access point together.
	Tablets float64 `json:"tablets,omitzero"`
	Note    string  `json:"note,omitempty"`

	// Exactly one of these gives the place.
	Sites    []string `json:"sites,omitempty"`
	District string   `json:"district,omitempty"`
	Near     *Circle  `json:"near,omitempty"`
}

// A Circle is all that is within so many metres of a position.
type Circle struct {
	Lon    float64 `json:"lon" wire:"required"`
	Lat    float64 `json:"lat" wire:"required"`
	Metres float64 `json:"metres" wire:"required"`
}

// Announced is an Event that the origin keeps.
type Announced struct {
	ID int64 `json:"id"`
	Event
	// APs has the access points that were in its place when it was announced.
	APs Named `json:"access_points"`
	// AwaitsPlan says that a crowd or a closure is under a day off, and that no active placement allows for it yet.
	AwaitsPlan bool `json:"awaits_plan,omitempty"`
}

// Events sums up those that are not over.
type Events struct {
	Count int `json:"count"`
	// Next has the first few, without their Sites.
	Next []Announced `json:"next"`
}

func (e Events) hasMaintenance() bool {
	return slices.ContainsFunc(e.Next, func(a Announced) bool { return a.Kind == scenario.Away })
}

// EventIDs lists events.
type EventIDs struct {
	IDs []int64 `json:"ids" wire:"required"`
}

// Check reports what is wrong with an event at any time and in any city.
func (e *Event) Check() error {
	places := 0
	for _, given := range []bool{len(e.Sites) > 0, e.District != "", e.Near != nil} {
		if given {
			places++
		}
	}
	isCrowd := e.Kind == scenario.Crowd
	switch {
	case !isCrowd && e.Kind != scenario.Closed && e.Kind != scenario.Away:
		return fmt.Errorf("the kind of an event is crowd, closed or away, not %.40q", e.Kind)
	case !isWritable(e.From) || !isWritable(e.To):
		return errors.New("an event's times need a year up to 9999, and an offset of under 24 hours")
	case !e.To.After(e.From):
		return errors.New("an event must end after it begins")
	case isCrowd && !(e.Tablets >= 1 && e.Tablets <= scenario.MaxCrowd):
		return fmt.Errorf("a crowd has from 1 to %d tablets in range of each access point, not %g", scenario.MaxCrowd, e.Tablets)
	case !isCrowd && e.Tablets != 0:
		return errors.New("only a crowd has a number of tablets")
	case len(e.Note) > mostNoteBytes:
		return fmt.Errorf("an event's note has at most %d bytes", mostNoteBytes)
	case places != 1:
		return errors.New("an event needs just one place: sites, a district, or a position that it is near")
	case e.Near != nil && !e.Near.isOnEarth():
		return errors.New("near takes a longitude from -180 to 180, a latitude from -90 to 90, and from 1 to 50,000 metres")
	}
	return nil
}

func isWritable(at time.Time) bool {
	_, err := at.MarshalText()
	return err == nil
}

func (c *Circle) isOnEarth() bool {
	return math.Abs(c.Lon) <= 180 && math.Abs(c.Lat) <= 90 && c.Metres >= 1 && c.Metres <= 50_000
}

// Events lists those that are not over, in the order in which they begin.
func (c *Client) Events(ctx context.Context) (events []Announced, err error) {
	err = c.get(ctx, PathEvents, &events)
	return events, err
}

// Announce adds all of the events, or none, and gives their numbers.
func (c *Client) Announce(ctx context.Context, events ...Event) ([]int64, error) {
	var answer EventIDs
	err := c.post(ctx, PathEvents, append([]Event{}, events...), &answer) // never null
	return answer.IDs, err
}

// CancelEvents takes announcements back.
func (c *Client) CancelEvents(ctx context.Context, ids ...int64) error {
	return c.post(ctx, PathCancelEvents, EventIDs{IDs: ids}, nil)
}
