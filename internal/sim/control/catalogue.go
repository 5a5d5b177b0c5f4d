package control

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
)

// catalogue has the versions of a scenario's titles. Publishing takes no time.
type catalogue struct {
	current [][]*chunk.Track
	// tracks has every version, in order of ID, and titles the title of each.
	tracks   []*chunk.Track
	titles   map[chunk.TrackID]int32
	released bool
	// digest changes with the set of tracks to place.
	digest uint64
}

func newCatalogue(city *scenario.City, released bool) catalogue {
	c := catalogue{current: make([][]*chunk.Track, len(city.Titles)), titles: map[chunk.TrackID]int32{}, released: released, digest: 1}
	for title := range int32(len(city.Titles)) {
		c.publish(title, plan.CityLadder(city, title))
	}
	return c
}

func (c *catalogue) publish(title int32, ladder []*chunk.Track) {
	c.current[title] = ladder
	c.tracks = append(c.tracks, ladder...)
	for _, track := range ladder {
		c.titles[track.ID] = title
	}
}

func (c *catalogue) republish(title int32) {
	var ladder []*chunk.Track
	for rung, old := range c.current[title] {
		track := *old
		track.ID = chunk.TrackID(len(c.tracks) + rung + 1)
		ladder = append(ladder, &track)
	}
	c.publish(title, ladder)
	c.digest++
}

func (c *catalogue) release() {
	c.released = true
	c.digest++
}
