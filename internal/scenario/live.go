package scenario

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/base/table"
)

// LoadLive reads the live/ folder of the scenario that the city was read from. It doesn't use the city's history.
func LoadLive(dir string, city *City) (*Live, error) {
	if city.ScoreToS <= city.ScoreFromS {
		return nil, fmt.Errorf("%s: a run needs a scored window, but score_to_s (%v) is not after score_from_s (%v)",
			filepath.Join(dir, physicsFile), city.ScoreToS, city.ScoreFromS)
	}
	dir = filepath.Join(dir, liveDir)
	events, err := city.loadEvents(dir)
	if err != nil {
		return nil, err
	}
	period, err := city.loadPeriod(dir)
	if err != nil {
		return nil, err
	}
	return &Live{Period: period, Events: events}, nil
}

func (c *City) loadEvents(dir string) (events []Event, err error) {
	if len(eventsTable.paths(dir)) == 0 {
		return nil, nil
	}
	aps, titles := c.apNames(), c.titleNames()
	err = eventsTable.read(dir, func(row *table.Row) {
		event := Event{
			At:   seconds(row, 0),
			Kind: choose(row, 1, APDown, APUp, APWiped, Backhaul, Corrupt, OriginDown, OriginUp, Republish, Release),
		}
		switch event.Kind {
		case APDown, APUp, APWiped:
			event.Target = aps.find(row, 2, apsTable)
		case Backhaul, Corrupt:
			event.Target, event.Value = aps.find(row, 2, apsTable), row.Float(3, 0, maxAmount)
		case OriginDown, OriginUp:
			event.Target = row.Int(2, 0, math.MaxInt16)
		case Republish:
			event.Target = titles.find(row, 2, titlesTable)
		case Release:
		}
		events = append(events, event)
	})
	SortEvents(events)
	return events, err
}

// SortEvents puts events in order of time, and keeps the order of those that happen together.
func SortEvents(events []Event) {
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
}
