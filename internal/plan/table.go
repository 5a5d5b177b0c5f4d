package plan

import (
	"cmp"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// A band is bandGrowth times as late as the last. In the first hour it is at most widestS wide.
	bandGrowth, widestS = 1.25, 300
	// laneShare is a lane's size, as a share of a disk.
	laneShare = 0.03
	// A level in place is kept until the track's value is this many levels away.
	levelSlack = 4

	mostLanes = 40000
	// topLevel is a chunk of mean size that every view plays.
	levelsPerOctave = placement.LevelsPerOctave
	topLevel        = 232
	levels          = 256
)

// bandStarts gives the bands that reach a length. Each is a quarter later than the last, as slack
// goes, but narrower where most viewers leave. One starts where the early chunks usually end.
func bandStarts(length float64) []float64 {
	starts := []float64{0}
	for from := 0.0; ; {
		width := from * (bandGrowth - 1)
		if from < 3600 {
			width = min(width, widestS)
		}
		next := from + max(1, math.Round(width/tickS))*tickS
		if from < placement.EarlyS && next > placement.EarlyS-2*tickS {
			next = placement.EarlyS
		}
		if from = next; from >= length {
			return starts
		}
		starts = append(starts, from)
	}
}

// catalogue looks the input's tracks up by ID.
type catalogue struct {
	in      *Input
	demand  *Demand
	slots   map[chunk.TrackID]int
	stocked Stocked
}

func newCatalogue(in *Input) *catalogue {
	c := &catalogue{in: in, demand: in.Demand(), stocked: in.Stocked(), slots: make(map[chunk.TrackID]int, len(in.Tracks))}
	for i, t := range in.Tracks {
		c.slots[t.ID] = i
	}
	return c
}

// track gives nil for a track that has been withdrawn.
func (c *catalogue) track(id chunk.TrackID) *chunk.Track {
	if i, ok := c.slots[id]; ok {
		return &c.in.Tracks[i].Track
	}
	return nil
}

// value gives the expected plays of each of a track's chunks from one index to another, in seconds
// played for each view.
func (c *catalogue) value(id chunk.TrackID, from, to int32) float64 {
	i, ok := c.slots[id]
	if !ok || from >= to {
		return 0
	}
	t := &c.in.Tracks[i]
	start, end := t.Start(from), t.Start(to-1)+t.Seconds
	return c.stocked.Lacking(t, from, to) * c.demand.Popularity[i] * c.demand.Played(start, end, t.length()) * (end - start) / float64(to-from)
}

// table rounds the values of the catalogue's chunks and cuts them into lanes. What is near enough
// to the table in place, if there is one, stays as it is there.
func (c *catalogue) table(inPlace *placement.Table, stay inertia) (*placement.Table, error) {
	v := c.values(inPlace)
	v.round(inPlace, stay)
	return v.table()
}

// values is a table whose levels are yet to be set.
type values struct {
	bands   []placement.Band
	entries []placement.Entry
	// exact has the value of each entry's spans, in levels.
	exact [][]float64
}

func (v *values) table() (*placement.Table, error) {
	entries := slices.Clone(v.entries)
	slices.SortFunc(entries, func(a, b placement.Entry) int { return cmp.Compare(a.Track, b.Track) })
	return placement.NewTable([][]placement.Band{v.bands}, entries)
}

func (c *catalogue) values(inPlace *placement.Table) *values {
	var longest, bytes, seconds float64
	for _, t := range c.in.Tracks {
		longest = max(longest, t.Start(max(t.Count-1, 0))+t.Seconds)
		bytes, seconds = bytes+float64(t.Bytes)*float64(t.Count), seconds+t.length()
	}
	starts := bandStarts(min(longest, 1e7))
	entries, exact := make([]placement.Entry, len(c.in.Tracks)), make([][]float64, len(c.in.Tracks))
	rungs := c.demand.ladders.rungs
	loads := make([]bandLoad, len(starts)*(1+int(slices.Max(append([]uint8{0}, rungs...)))))
	for i, t := range c.in.Tracks {
		entries[i] = placement.Entry{Track: t.ID, Title: t.Title, Bytes: t.Bytes}
		if inPlace != nil && inPlace.Entry(t.ID) != nil {
			entries[i].Root = inPlace.Entry(t.ID).Root
		}
		for band, from := 0, int32(0); from < t.Count; band++ {
			end := t.Count
			if band+1 < len(starts) {
				end = max(from, t.Before(starts[band+1]))
			}
			size := float64(0)
			for index := from; index < end; index++ {
				size += float64(t.Size(index))
			}
			worth := c.value(t.ID, from, end) * float64(end-from) / max(size, 1) * bytes / max(seconds, 1e-9)
			worth *= c.demand.ladders.need(i)
			entries[i].Spans = append(entries[i].Spans, placement.Span{End: end, Rung: rungs[i]})
			exact[i] = append(exact[i], topLevel+levelsPerOctave*math.Log2(max(worth, 1e-12)))
			load := &loads[int(rungs[i])*len(starts)+band]
			load.bytes += size
			load.chunks += float64(end - from)
			from = end
		}
	}
	return &values{c.bands(starts, loads, inPlace), entries, exact}
}

// bandLoad is all that lies in one band.
type bandLoad struct{ bytes, chunks float64 }

// bands gives each band lanes of a small share of the usual disk. loads has the bands of each rung in turn.
func (c *catalogue) bands(starts []float64, loads []bandLoad, inPlace *placement.Table) []placement.Band {
	var disks []float64
	for _, ap := range c.in.APs {
		if ap.Disk > 0 {
			disks = append(disks, float64(ap.Disk))
		}
	}
	laneBytes := 1.0
	for _, load := range loads {
		laneBytes += load.bytes
	}
	slices.Sort(disks)
	if len(disks) > 0 {
		laneBytes = max(laneBytes/mostLanes, laneShare*disks[len(disks)/2])
	}
	bands := make([]placement.Band, len(loads))
	for i, load := range loads {
		lanes := int32(max(1, min(math.Ceil(load.bytes/laneBytes), load.chunks)))
		bands[i] = placement.Band{From: float32(starts[i%len(starts)]), Lanes: lanes, Rung: uint8(i / len(starts))}
		if inPlace == nil {
			continue
		}
		for _, old := range inPlace.Layers()[0] {
			if old.From == bands[i].From && old.Rung == bands[i].Rung && 2*old.Lanes >= lanes && old.Lanes <= 2*lanes {
				bands[i] = old
			}
		}
	}
	return bands
}

// spansIn gives a track's spans in a table, which may be nil.
func spansIn(table *placement.Table, track chunk.TrackID) []placement.Span {
	if table == nil || table.Entry(track) == nil {
		return nil
	}
	return table.Entry(track).Spans
}

// shiftTo gives the levels that put all values on the scale of the table in place, so that a title
// which comes or goes does not change every other title's level.
func (v *values) shiftTo(inPlace *placement.Table) float64 {
	var shifts []float64
	for i, e := range v.entries {
		if old := spansIn(inPlace, e.Track); len(old) > 0 && len(e.Spans) > 0 {
			shifts = append(shifts, float64(old[0].Level)-v.exact[i][0])
		}
	}
	if len(shifts) == 0 {
		return 0
	}
	slices.Sort(shifts)
	return min(max(shifts[len(shifts)/2], -2*levelsPerOctave), 2*levelsPerOctave)
}

// round sets the entries' levels.
func (v *values) round(inPlace *placement.Table, stay inertia) {
	shift := v.shiftTo(inPlace)
	for i, e := range v.entries {
		old := spansIn(inPlace, e.Track)
		for band := range e.Spans {
			level := stay.level(v.exact[i][band]+shift, old, band)
			e.Spans[band].Level = placement.Level(min(max(math.Round(level), 1), levels-1))
		}
	}
}

// riseSlack is how far a value must be above the level in place for that to rise.
func (stay inertia) riseSlack() float64 {
	if stay.catchUp {
		return 1
	}
	return levelSlack
}

// level gives the level for a band of a track that has so much value, and these spans in place.
func (stay inertia) level(value float64, inPlace []placement.Span, band int) float64 {
	if band >= len(inPlace) {
		return value - stay.discount
	}
	old := float64(inPlace[band].Level)
	switch {
	case value > old+stay.riseSlack():
		return max(value-stay.discount, old)
	case value < old-levelSlack:
		return min(value+stay.discount, old)
	}
	return old
}
