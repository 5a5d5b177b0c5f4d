package sim

import (
	"math/rand/v2"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// pullThrough is the plane of the lru peer: each disk is a cache of what was pulled through it.
//
// A list of every cached chunk in the city would not fit in memory. So the warm start is a map,
// older than anything that the run has used, and it is evicted a track at a time in mixed order.
type pullThrough struct {
	*Fixed
	caches []cache
	order  []int32 // the tracks, mixed
	place  []int32 // each track's place in order
}

type cache struct {
	used      chunk.LRU
	warmBytes int64 // left of the warm start, and not used since; -1 until first needed
	warmGone  int32 // tracks evicted from the warm start
	pending   []chunk.ID
	version   uint64

	// On an audited access point: since when each used chunk is held, and what was held before.
	since map[chunk.ID]float64
	ended []score.Row
}

func newPullThrough(city *scenario.City, warm placement.Map) *pullThrough {
	p := &pullThrough{Fixed: NewFixed(city, warm, 0), caches: make([]cache, len(city.APs)), place: make([]int32, len(city.Titles)*city.Rungs())}
	for at, slot := range rand.New(rand.NewPCG(1, 1)).Perm(len(city.Titles) * city.Rungs()) {
		p.order, p.place[slot] = append(p.order, int32(slot)), int32(at)
	}
	for ap := range p.caches {
		p.caches[ap].warmBytes = -1
		if score.Audited(city.Row(int32(ap))) {
			p.caches[ap].since = map[chunk.ID]float64{}
		}
	}
	return p
}

func (p *pullThrough) Advance(now float64, events []scenario.Event, rows *score.Shard) error {
	for _, e := range events {
		if e.Kind == scenario.APWiped {
			c := &p.caches[e.Target]
			p.endAll(e.Target, now)
			clear(c.since)
			*c = cache{warmGone: int32(len(p.order)), version: c.version + 1, since: c.since, ended: c.ended}
		}
	}
	return p.Fixed.Advance(now, events, rows)
}

// use notes a hit or a pull. It takes effect at the start of the next step.
func (p *pullThrough) use(ap int32, id chunk.ID) {
	p.caches[ap].pending = append(p.caches[ap].pending, id)
}

// turn gives a track's place in the order in which an access point evicts its warm start.
func (p *pullThrough) turn(ap, slot int32) int32 {
	return int32((int64(p.place[slot]) + p.offset(ap)) % int64(len(p.order)))
}

func (p *pullThrough) offset(ap int32) int64 { return int64(ap) * 7919 % int64(len(p.order)) }

func (p *pullThrough) warm(ap int32, track *chunk.Track, into chunk.Set) {
	if p.turn(ap, p.slot(track.ID)) < p.caches[ap].warmGone {
		clear(into)
	} else {
		p.Fixed.Held(ap, track, into)
	}
}

func (p *pullThrough) Held(ap int32, track *chunk.Track, into chunk.Set) {
	p.warm(ap, track, into)
	for w, used := range p.caches[ap].used.Of(track.ID) {
		into[w] |= used
	}
}

func (p *pullThrough) Version(ap int32) uint64 { return p.caches[ap].version + p.Fixed.Version(ap) }

func (p *pullThrough) Disk(ap int32) (int64, serve.FillClass, int64) {
	if c := &p.caches[ap]; len(c.pending) > 0 {
		p.admit(ap, c)
		p.evict(ap, c)
	}
	return p.Fixed.Disk(ap)
}

func (p *pullThrough) admit(ap int32, c *cache) {
	if c.warmBytes < 0 {
		c.warmBytes = 0
		for slot := range p.tracks {
			c.warmBytes += int64(p.warmSet(ap, int32(slot)).Len()) * p.tracks[slot].Bytes
		}
	}
	for _, id := range c.pending {
		if c.used.Touch(id) {
			continue
		}
		since, size := p.now, p.tracks[p.slot(id.Track)].Bytes
		if p.warmSet(ap, p.slot(id.Track)).Has(id.Index) {
			c.warmBytes, since = c.warmBytes-size, 0
		} else {
			c.version++
		}
		if c.used.Add(id, size); c.since != nil {
			c.since[id] = since
		}
	}
	c.pending = c.pending[:0]
}

func (p *pullThrough) warmSet(ap, slot int32) chunk.Set {
	set := chunk.NewSet(p.tracks[slot].Count)
	p.warm(ap, p.tracks[slot], set)
	return set
}

func (p *pullThrough) evict(ap int32, c *cache) {
	disk, tracks := int64(p.city.APs[ap].StorageGB*1e9), int64(len(p.order))
	for c.warmBytes+c.used.Bytes() > disk && int64(c.warmGone) < tracks {
		c.warmBytes -= p.endWarm(ap, p.order[(int64(c.warmGone)+tracks-p.offset(ap))%tracks], p.now)
		c.warmGone++
		c.version++
	}
	c.used.Shrink(disk, func(id chunk.ID) bool {
		c.ended = p.audit(c.ended, ap, id, c.since[id], p.now)
		delete(c.since, id)
		c.version++
		return true
	})
}

// endWarm closes the record of a track's unused warm chunks, and gives their size.
func (p *pullThrough) endWarm(ap, slot int32, now float64) (bytes int64) {
	c := &p.caches[ap]
	used := c.used.Of(p.tracks[slot].ID)
	for index := range p.warmSet(ap, slot).All() {
		if !used.Has(index) {
			c.ended = p.audit(c.ended, ap, chunk.ID{Track: p.tracks[slot].ID, Index: index}, 0, now)
			bytes += p.tracks[slot].Bytes
		}
	}
	return bytes
}

// endAll closes the record of all that an audited access point holds.
func (p *pullThrough) endAll(ap int32, now float64) {
	if !score.Audited(p.city.Row(ap)) {
		return
	}
	c := &p.caches[ap]
	for slot := range p.tracks {
		p.endWarm(ap, int32(slot), now)
	}
	for id, since := range c.since {
		c.ended = p.audit(c.ended, ap, id, since, now)
	}
}

func (p *pullThrough) Finish(now float64, rows *score.Shard) (score.Control, error) {
	for ap := range int32(len(p.caches)) {
		p.endAll(ap, now)
		for _, row := range p.caches[ap].ended {
			rows.Add(row)
		}
	}
	return score.Control{}, nil
}
