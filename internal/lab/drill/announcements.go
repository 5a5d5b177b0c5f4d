package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/scenario"
)

// announceTraffic tells the origin of the scenario's crowds and closures, for the first placement to allow for.
// Time 0 is not known yet, so they are said to begin now, and to outlast any drill.
func (d *Drill) announceTraffic(ctx context.Context) error {
	events := eventsOf(d.options.City, clock{}, scenario.Crowd, scenario.Closed)
	for i := range events {
		events[i].From = time.Now()
		events[i].To = events[i].From.Add(24 * time.Hour)
	}
	return d.announce(ctx, events)
}

// announceAway tells the origin when access points will be away, once time 0 is known.
func (d *Drill) announceAway(ctx context.Context) error {
	const margin = 5 * time.Second // The origin refuses one that is over.
	isOver := func(e fleetapi.Event) bool { return time.Until(e.To) < margin }
	return d.announce(ctx, slices.DeleteFunc(eventsOf(d.options.City, d.clock, scenario.Away), isOver))
}

func (d *Drill) announce(ctx context.Context, events []fleetapi.Event) error {
	if len(events) == 0 || !d.leads() {
		return nil
	}
	if _, err := d.Cluster.Fleet.Announce(ctx, events...); err != nil {
		return fmt.Errorf("announcements.csv: %w", err)
	}
	return nil
}

// eventsOf gives a city's announcements of some kinds, with one event for those that differ only by access point.
func eventsOf(city *scenario.City, c clock, kinds ...scenario.AnnouncementKind) (events []fleetapi.Event) {
	places := map[scenario.Announcement]int{}
	for _, a := range city.Announcements {
		isNobody := a.Kind == scenario.Crowd && a.Tablets < 1
		if isNobody || !slices.Contains(kinds, a.Kind) {
			continue
		}
		name := city.APs[a.AP].Name
		a.AP = 0
		at, known := places[a]
		if !known {
			at, places[a] = len(events), len(events)
			events = append(events, fleetapi.Event{Kind: a.Kind, From: c.at(a.From), To: c.at(a.To), Tablets: a.Tablets})
		}
		events[at].Sites = append(events[at].Sites, name)
	}
	return events
}
