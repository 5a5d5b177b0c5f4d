package check

import (
	"slices"

	"velmora.example/roadside.git/internal/model/history"
)

type track struct {
	title   string
	version uint64
	hashes  []history.Hash
	// acked is when the origin acknowledged it, if it did.
	acked   float64
	isAcked bool
	purged  bool
}

type title struct {
	tracks []*track
}

func (c *Checker) attempted(e *history.Event) {
	if t := c.tracks[e.Track]; t != nil {
		c.expect(RightBytes, slices.Equal(t.hashes, e.Hashes), e, "track %d was published again with other bytes", e.Track)
		return
	}
	t, title := &track{title: e.Title, version: e.Version, hashes: e.Hashes}, entry(c.titles, e.Title)
	c.tracks[e.Track], title.tracks = t, append(title.tracks, t)
}

func (c *Checker) published(e *history.Event) {
	c.attempted(e)
	if t := c.tracks[e.Track]; !t.isAcked {
		t.acked, t.isAcked = e.At, true
	}
}

func (c *Checker) purged(e *history.Event) {
	for _, t := range entry(c.titles, e.Title).tracks {
		t.purged = t.purged || e.Version == 0 || e.Version == t.version
	}
}

// ackedBefore reports whether the acknowledgement surely came before the request of e was sent.
func (c *Checker) ackedBefore(t *track, e *history.Event) bool {
	return t.isAcked && t.acked < e.At-e.Took-c.slack
}

func (c *Checker) originAudited(e *history.Event) {
	c.afterSlack(e, func() {
		t := c.tracks[e.Track]
		if t == nil || t.purged || !c.ackedBefore(t, e) {
			return
		}
		missing := 0
		for i := range t.hashes {
			if !e.Chunks.Has(int32(i)) {
				missing++
			}
		}
		c.expect(NothingLost, missing == 0, e, "the origin has lost %d chunks of %q version %d, which it acknowledged", missing, t.title, t.version)
	})
}

// rightBytes judges the hash of a chunk that was served or played.
func (c *Checker) rightBytes(e *history.Event) {
	c.once(e, c.tracks[e.Track] != nil, func() {
		t := c.tracks[e.Track]
		right := t != nil && e.Index >= 0 && int(e.Index) < len(t.hashes) && t.hashes[e.Index] == e.Hash
		c.expect(RightBytes, right, e, "chunk %d of track %d was %s with bytes that were never published as it", e.Index, e.Track, e.Kind)
	})
}
