package chunk

import "slices"

// LRU indexes some chunks by track and by their last use, in about 40 bytes each. The zero LRU is empty.
type LRU struct {
	tracks map[TrackID][]lruChunk
	// uses lists each use, oldest first. Only the latest use of a chunk counts.
	uses  []lruUse
	clock uint32
	bytes int64
	count int
}

type lruChunk struct {
	index, size int32
	used        uint32
}

type lruUse struct {
	track TrackID
	index int32
	used  uint32
}

func (l *LRU) find(id ID) *lruChunk {
	chunks := l.tracks[id.Track]
	for i := range chunks {
		if chunks[i].index == id.Index {
			return &chunks[i]
		}
	}
	return nil
}

func (l *LRU) latest(u lruUse) bool {
	c := l.find(ID{u.track, u.index})
	return c != nil && c.used == u.used
}

// Bytes gives the size of all the chunks.
func (l *LRU) Bytes() int64 { return l.bytes }

// Has reports whether the chunk is there.
func (l *LRU) Has(id ID) bool { return l.find(id) != nil }

// Touch counts a use of the chunk, and reports whether it is there.
func (l *LRU) Touch(id ID) bool {
	c := l.find(id)
	if c == nil {
		return false
	}
	l.clock++
	c.used = l.clock
	if l.uses = append(l.uses, lruUse{id.Track, id.Index, c.used}); len(l.uses) > 2*l.count+64 {
		l.uses = slices.DeleteFunc(l.uses, func(u lruUse) bool { return !l.latest(u) })
	}
	return true
}

// Add counts a use of the chunk, and adds it if it is new.
func (l *LRU) Add(id ID, size int64) {
	if l.Touch(id) {
		return
	}
	if l.tracks == nil {
		l.tracks = map[TrackID][]lruChunk{}
	}
	l.clock++
	l.tracks[id.Track] = append(l.tracks[id.Track], lruChunk{id.Index, int32(size), l.clock})
	l.uses = append(l.uses, lruUse{id.Track, id.Index, l.clock})
	l.bytes, l.count = l.bytes+size, l.count+1
}

// Remove takes the chunk out, if it is there.
func (l *LRU) Remove(id ID) {
	c := l.find(id)
	if c == nil {
		return
	}
	l.bytes, l.count = l.bytes-int64(c.size), l.count-1
	chunks := l.tracks[id.Track]
	*c = chunks[len(chunks)-1]
	if l.tracks[id.Track] = chunks[:len(chunks)-1]; len(chunks) == 1 {
		delete(l.tracks, id.Track)
	}
}

// Shrink removes the least recently used chunks until the rest fit in room. It asks evict about
// each, and counts a use of one for which that says no.
func (l *LRU) Shrink(room int64, evict func(ID) bool) {
	for tries := len(l.uses); l.bytes > max(room, 0) && tries > 0; tries-- {
		u := l.uses[0]
		l.uses = l.uses[1:]
		switch id := (ID{u.track, u.index}); {
		case !l.latest(u):
		case evict(id):
			l.Remove(id)
		default:
			l.uses = append(l.uses, u)
		}
	}
}

// Of gives the chunks of one track.
func (l *LRU) Of(track TrackID) Set {
	chunks, last := l.tracks[track], int32(-1)
	for _, c := range chunks {
		last = max(last, c.index)
	}
	set := NewSet(last + 1)
	for _, c := range chunks {
		set.Add(c.index)
	}
	return set
}
