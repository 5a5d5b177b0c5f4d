package catalogue

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// A purged title must not get a version number again, nor take a command that was meant for its earlier life. But
// every node reads all of etcd again and again, and half a million titles are purged in a year. So their rows are
// buried: each becomes a grave of 12 bytes, with no name, and one record is a plot of many graves.

const (
	// mostUnburied rows cost little.
	mostUnburied = 1000
	// plotGraves is traded between the number of records, and the bytes that one burial rewrites.
	plotGraves = 2000
)

type grave struct {
	_ struct{} `cbor:",toarray"`
	// Name is the start of the name's hash. Where two share one, a title's numbers skip some.
	Name             uint64
	Version, Changes uint64
}

// graveDates are those of a buried title that had any. They have a table of their own, which is named as the plots are.
type graveDates struct {
	_ struct{} `cbor:",toarray"`
	// Name and Changes are the grave's.
	Name, Changes uint64
	// From and Until are in Unix seconds, rounded inwards, or nil.
	From, Until *int64
}

func secondsOf(date time.Time, roundUp time.Duration) *int64 {
	if date.IsZero() {
		return nil
	}
	return new(date.Add(roundUp).Unix())
}

func dateOf(seconds *int64) time.Time {
	if seconds == nil {
		return time.Time{}
	}
	return time.Unix(*seconds, 0).UTC()
}

func graveName(name string) uint64 {
	sum := title.Sum([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// graveyard is guarded by its mirror's lock.
type graveyard struct {
	// plots are numbered from 0, and only the last is added to.
	plots       *table[[]grave]
	byName      map[uint64]grave
	dates       *table[[]graveDates]
	datesByName map[uint64]graveDates
	// unburied has the names of the purged titles that still have rows.
	unburied map[string]bool
}

func newGraveyard(m *mirror) graveyard {
	y := graveyard{byName: map[uint64]grave{}, datesByName: map[uint64]graveDates{}, unburied: map[string]bool{}}
	y.dates = mirrored(m, "gravedates", func(_ string, plot []graveDates, present bool) {
		for _, d := range plot {
			if present && d.Changes >= y.datesByName[d.Name].Changes {
				y.datesByName[d.Name] = d
			}
		}
	})
	y.plots = mirrored(m, "graves", func(_ string, plot []grave, present bool) {
		if !present {
			return
		}
		for _, g := range plot {
			earlier := y.byName[g.Name]
			y.byName[g.Name] = grave{Name: g.Name, Version: max(g.Version, earlier.Version), Changes: max(g.Changes, earlier.Changes)}
		}
	})
	return y
}

// entry is that of a title with no row.
func (y graveyard) entry(name string) originapi.Title {
	g := y.byName[graveName(name)]
	entry := originapi.Title{Name: name, State: originapi.Unknown, Version: g.Version, Changes: g.Changes}
	dates := y.datesByName[g.Name]
	if dates.Changes == g.Changes { // Otherwise they are of an earlier burial.
		entry.From, entry.Until = dateOf(dates.From), dateOf(dates.Until)
	}
	return entry
}

// openPlot names the plot that the next burial writes.
func (y graveyard) openPlot() string {
	name := func(number int) string { return fmt.Sprintf("%08d", number) }
	last := max(len(y.plots.rows)-1, 0)
	if len(y.plots.rows[name(last)].value) < plotGraves {
		return name(last)
	}
	return name(last + 1)
}

// unchanged holds until the next burial.
func (y graveyard) unchanged() clientv3.Cmp { return y.plots.unchanged(y.openPlot()) }

// BurialDue reports whether so many purged titles have rows that Bury is worth its while.
func (c *library) BurialDue() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return len(c.graves.unburied) > mostUnburied
}

// Bury replaces some purged titles' rows by graves, and reports whether as many more are left. No title's entry
// changes. Every node must be of a release that reads graves.
func (c *library) Bury(ctx context.Context) (more bool, err error) {
	const atOnce = maxOps - 2
	err = c.Update(ctx, func() error {
		c.mu.RLock()
		name := c.graves.openPlot()
		plot := slices.Clone(c.graves.plots.rows[name].value)
		dates := slices.Clone(c.graves.dates.rows[name].value)
		conditions := []clientv3.Cmp{c.graves.unchanged()}
		var removals []clientv3.Op
		for purged := range c.graves.unburied {
			entry := c.title(purged)
			plot = append(plot, grave{Name: graveName(purged), Version: entry.Version, Changes: entry.Changes})
			from, until := secondsOf(entry.From, time.Second-1), secondsOf(entry.Until, 0)
			if from != nil || until != nil {
				dates = append(dates, graveDates{Name: graveName(purged), Changes: entry.Changes, From: from, Until: until})
			}
			conditions, removals = append(conditions, c.titles.unchanged(purged)), append(removals, c.titles.remove(purged))
			if len(removals) == atOnce {
				break
			}
		}
		more = len(c.graves.unburied) >= 2*atOnce
		c.mu.RUnlock()
		if len(removals) == 0 {
			return nil
		}
		writes := append(removals, c.graves.plots.put(name, plot))
		if len(dates) > 0 {
			writes = append(writes, c.graves.dates.put(name, dates))
		}
		return c.write(ctx, conditions, writes...)
	})
	return more, err
}
