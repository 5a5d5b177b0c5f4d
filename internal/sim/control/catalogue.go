package control

import (
	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
)

// catalogue has the versions of a scenario's titles. Publishing takes no time.
type catalogue struct {
	current []*chunk.Track
	// tracks has every version, in order of ID, and titles the title of each.
	tracks   []*chunk.Track
	titles   map[chunk.TrackID]int32
	released bool
	// digest changes with the set of tracks to place.
	digest uint64
}

func newCatalogue(city *scenario.City, released bool) catalogue {
	c := catalogue{current: make([]*chunk.Track, len(city.Titles)), titles: map[chunk.TrackID]int32{}, released: released, digest: 1}
	for title := range int32(len(city.Titles)) {
		c.publish(title, plan.CityTrack(city, title))
	}
	return c
}

func (c *catalogue) publish(title int32, track chunk.Track) {
	c.current[title], c.titles[track.ID], c.tracks = &track, title, append(c.tracks, &track)
}

func (c *catalogue) republish(title int32) {
	track := *c.current[title]
	track.ID = c.tracks[len(c.tracks)-1].ID + 1
	c.publish(title, track)
	c.digest++
}

func (c *catalogue) release() {
	c.released = true
	c.digest++
}
