// Package demand follows what the city is watching now. The leader's Census finds the tracks that are
// watched far more than they were placed for, and each access point's Prefetcher chooses which of their
// chunks to keep in spare space. It has no I/O and no clock.
//
// A view is reported only when it has ended, which is too late to follow. But a tablet asks every
// access point that it meets for its track, and those visits are what is counted.
package demand

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// WindowSeconds is how long visits are counted together. A moving tablet makes about three in it.
	WindowSeconds = 60
	// MostHot tracks share an access point's spare space. With more, each would get too little to be met.
	MostHot = 12

	// A track's share is known once it has been asked for at leastSites access points in a window.
	// That takes about ten passengers, whose number is right within a third.
	leastSites = 24
	// mostVisits is the most that one access point adds to a track in a window, so that a stolen one, or
	// a tablet that keeps joining it, decides nothing.
	mostVisits = 8
	// A track is hot at hotFactor times the share that it was placed for. Less is mostly chance, and the
	// placed copies then serve most of its views anyway.
	hotFactor = 4
)

// Hot is a track that is watched far more than it was placed for, with its share of all visits.
type Hot struct {
	Track chunk.TrackID `cbor:"1,keyasint"`
	Share float32       `cbor:"2,keyasint"`
	// Outline is zero from an older leader.
	Outline Outline `cbor:"3,keyasint"`
}

// An Outline says that a track has Count chunks, of Seconds each on average, and whether it has smaller rungs.
type Outline struct {
	Count   int32   `cbor:"1,keyasint"`
	Seconds float32 `cbor:"2,keyasint"`
	Ladder  bool    `cbor:"3,keyasint"`
	// ViewSeconds is how long this city's views last on average, or 0 if that is not known.
	ViewSeconds float32 `cbor:"4,keyasint"`
}

// IsVisit reports whether a look is a tablet's first at this access point, for the largest rung of what it plays. One
// that plays from its own stock needs nothing yet, and no copy was placed for it.
func IsVisit(look bidding.Look) bool { return look.Stay > 0 && !look.FromStock }

// A Census counts the city's visits. The zero Census is ready. It is not safe for concurrent use.
type Census struct {
	// Window, if not zero, takes the place of WindowSeconds.
	Window float64

	began  float64
	visits map[visit]uint8
	hot    []Hot
}

type visit struct {
	ap    int32
	track chunk.TrackID
}

// Visit counts a tablet that has come to an access point while it plays a track of the catalogue.
func (c *Census) Visit(ap int32, track chunk.TrackID) {
	if c.visits != nil {
		v := visit{ap, track}
		c.visits[v] = min(c.visits[v]+1, mostVisits)
	}
}

// Hot gives the hot tracks of the last whole window, the most watched first. Call it every few seconds, with the
// active table or nil. The caller must not change the result.
func (c *Census) Hot(now float64, table *placement.Table, outline func(chunk.TrackID) Outline) []Hot {
	over := now < c.began || now >= c.began+cmp.Or(c.Window, WindowSeconds)
	if c.visits == nil || over {
		c.hot = c.count(table, outline)
		c.began, c.visits = now, map[visit]uint8{}
	}
	return c.hot
}

func (c *Census) count(table *placement.Table, outline func(chunk.TrackID) Outline) (hot []Hot) {
	sites, visits := map[chunk.TrackID]int{}, map[chunk.TrackID]float64{}
	all := 0.0
	for v, n := range c.visits {
		sites[v.track]++
		visits[v.track] += float64(n)
		all += float64(n)
	}
	placedFor := placedShares(table)
	for track, n := range sites {
		share := visits[track] / all
		if n >= leastSites && share > hotFactor*placedFor[track] {
			hot = append(hot, Hot{track, float32(share), outline(track)})
		}
	}
	slices.SortFunc(hot, func(a, b Hot) int { return cmp.Or(cmp.Compare(b.Share, a.Share), cmp.Compare(a.Track, b.Track)) })
	return hot[:min(len(hot), MostHot)]
}

// placedShares gives the share of views that each largest rung was placed for, by the value of its opening.
// A track that has yet to get its copies has none.
func placedShares(table *placement.Table) map[chunk.TrackID]float64 {
	if table == nil {
		return nil
	}
	shares, all := map[chunk.TrackID]float64{}, 0.0
	for _, e := range table.Entries() {
		if len(e.Spans) > 0 && e.Spans[0].Rung == 0 {
			shares[e.Track] = placement.ValueOf(openingLevel(e.Spans)) * float64(e.Bytes)
			all += shares[e.Track]
		}
	}
	for track := range shares {
		shares[track] /= max(all, 1)
	}
	return shares
}

// openingLevel gives that of the first chunks that views need of the roadside. A start that tablets have in their own
// stocks is far below those.
func openingLevel(spans []placement.Span) placement.Level {
	highest := slices.MaxFunc(spans, func(a, b placement.Span) int { return cmp.Compare(a.Level, b.Level) }).Level
	if highest-spans[0].Level > placement.LevelsPerOctave {
		return highest
	}
	return spans[0].Level
}
