package check

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
)

type tablet struct {
	// number is the highest that it has worked under, since the given time on its own clock.
	number placement.Number
	since  float64
	views  map[uint64]playback
	// begun counts the playbacks that it began, and addresses says that it records their addresses.
	begun     map[playback]int
	addresses bool
	// file holds its events. first and last are the times of those that are about playbacks.
	file        string
	first, last float64
}

type playback struct {
	title   string
	version uint64
}

// addressed holds a playback to the version that its address first had, through any restart.
func (c *Checker) addressed(e *history.Event) {
	run := c.run(e)
	run.views[e.View], run.addresses = playback{e.Title, e.Version}, true
	first := c.addresses[e.Digest]
	if first == nil {
		c.addresses[e.Digest] = e
		return
	}
	c.expect(RightBytes, first.Title == e.Title && first.Version == e.Version, e,
		"a playback of %q version %d went on with %q version %d", first.Title, first.Version, e.Title, e.Version)
}

func (c *Checker) began(e *history.Event) {
	run := c.run(e)
	run.views[e.View] = playback{e.Title, e.Version}
	run.begun[run.views[e.View]]++
	for _, track := range entry(c.titles, e.Title).tracks {
		if c.ackedBefore(track, e) && !track.purged {
			c.expect(RightBytes, track.version <= e.Version, e,
				"a playback of %q began on version %d after version %d was acknowledged", e.Title, e.Version, track.version)
		}
	}
}

func (c *Checker) played(e *history.Event) {
	c.rightBytes(e)
	run := c.run(e)
	view, known := run.views[e.View]
	c.once(e, c.tracks[e.Track] != nil, func() {
		t := c.tracks[e.Track]
		if t == nil {
			return
		}
		if !known {
			view = c.resume(run, e, playback{t.title, t.version})
		}
		c.expect(RightBytes, t.title == view.title && t.version == view.version, e,
			"a playback of %q version %d got a chunk of %q version %d", view.title, view.version, t.title, t.version)
	})
}

func (c *Checker) served(e *history.Event) {
	c.rightBytes(e)
	c.requested(e)
	if !e.Number.IsZero() && e.Index >= 0 && e.Index < maxIndex {
		e.Chunks = chunk.NewSet(e.Index + 1)
		e.Chunks.Add(e.Index)
		c.offered(e)
	}
}

// maxIndex is beyond the last chunk of any track.
const maxIndex = 1 << 22

func (c *Checker) offered(e *history.Event) {
	if e.Chunks.Len() == 0 {
		return
	}
	if t := entry(c.tablets, e.Tablet); t.number.Less(e.Number) {
		t.number, t.since = e.Number, e.At
	} else {
		// The answer to a request that was already on its way may be older.
		c.expect(OnePlacement, e.Number == t.number || e.At-e.Took <= t.since, e,
			"tablet %d went back from placement %s to %s", e.Tablet, t.number, e.Number)
	}
	c.afterSlack(e, func() {
		ap := entry(c.aps, e.AP)
		index, found := firstOutside(e.Chunks, ap.heldSince(e.Track, e.At-e.Took-c.slack))
		c.expect(HonestOffers, !found, e, "access point %d %s chunk %d of track %d, which it did not hold", e.AP, e.Kind, index, e.Track)
	})
	c.onceActive(e, func() {
		a := c.active[e.Number]
		if !c.expect(OnePlacement, a != nil, e, "access point %d %s copies under %s, which was not active", e.AP, e.Kind, e.Number) || a.placement == nil {
			return
		}
		share := make(chunk.Set, len(e.Chunks))
		a.placement.Share(e.AP).Held(e.Track, share)
		index, found := firstOutside(e.Chunks, share)
		c.expect(OnePlacement, !found, e,
			"access point %d %s chunk %d of track %d under %s, which doesn't put it there", e.AP, e.Kind, index, e.Track, e.Number)
	})
}

func firstOutside(s, outer chunk.Set) (int32, bool) {
	for index := range s.All() {
		if !outer.Has(index) {
			return index, true
		}
	}
	return 0, false
}
