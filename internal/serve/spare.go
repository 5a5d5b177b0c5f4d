package serve

import (
	"slices"

	"velmora.example/roadside.git/internal/chunk"
)

// spare indexes the chunks that were pulled for viewers, and evicts the least recently used.
type spare struct {
	tracks map[chunk.TrackID][]spareChunk
	// uses lists each use, oldest first. Only the latest use of a chunk counts.
	uses         []spareUse
	clock        uint32
	bytes, count int64
}

type spareChunk struct {
	index, size int32
	used        uint32
}

type spareUse struct {
	track chunk.TrackID
	index int32
	used  uint32
}

func newSpare() spare { return spare{tracks: map[chunk.TrackID][]spareChunk{}} }

func (sp *spare) find(id chunk.ID) *spareChunk {
	chunks := sp.tracks[id.Track]
	for i := range chunks {
		if chunks[i].index == id.Index {
			return &chunks[i]
		}
	}
	return nil
}

func (sp *spare) has(id chunk.ID) bool { return sp.find(id) != nil }

// touch counts a use of the chunk, and reports whether it is there.
func (sp *spare) touch(id chunk.ID) bool {
	c := sp.find(id)
	if c == nil {
		return false
	}
	sp.clock++
	c.used = sp.clock
	sp.uses = append(sp.uses, spareUse{id.Track, id.Index, c.used})
	if int64(len(sp.uses)) > 2*sp.count+64 {
		sp.uses = slices.DeleteFunc(sp.uses, func(u spareUse) bool { return !sp.latest(u) })
	}
	return true
}

func (sp *spare) latest(u spareUse) bool {
	c := sp.find(chunk.ID{Track: u.track, Index: u.index})
	return c != nil && c.used == u.used
}

func (sp *spare) of(track chunk.TrackID) chunk.Set {
	chunks, last := sp.tracks[track], int32(-1)
	for _, c := range chunks {
		last = max(last, c.index)
	}
	set := chunk.NewSet(last + 1)
	for _, c := range chunks {
		set.Add(c.index)
	}
	return set
}

// Keep adds a stored, verified chunk to the spare ones. PullEnded does this for a pull.
func (s *Scheduler) Keep(id chunk.ID, size int64) {
	sp := &s.spare
	if !sp.has(id) {
		sp.tracks[id.Track] = append(sp.tracks[id.Track], spareChunk{index: id.Index, size: int32(size)})
		sp.bytes, sp.count = sp.bytes+size, sp.count+1
	}
	sp.touch(id)
}

// Forget reports that a spare chunk is gone, or has become a placed copy.
func (s *Scheduler) Forget(id chunk.ID) {
	sp := &s.spare
	c := sp.find(id)
	if c == nil {
		return
	}
	sp.bytes, sp.count = sp.bytes-int64(c.size), sp.count-1
	chunks := sp.tracks[id.Track]
	*c = chunks[len(chunks)-1]
	if sp.tracks[id.Track] = chunks[:len(chunks)-1]; len(chunks) == 1 {
		delete(sp.tracks, id.Track)
	}
}

// SetSpareRoom gives the disk space that placed and incoming copies leave free.
func (s *Scheduler) SetSpareRoom(bytes int64) { s.cfg.SpareRoom = bytes }

// SpareBytes gives the size of all spare chunks.
func (s *Scheduler) SpareBytes() int64 { return s.spare.bytes }

// evict makes room for the pulls under way. It passes over a chunk that a job has yet to send.
func (s *Scheduler) evict() {
	sp, room := &s.spare, s.cfg.SpareRoom
	for _, p := range s.pulls {
		if p.started {
			room -= int64(p.size)
		}
	}
	for tries := len(sp.uses); sp.bytes > max(room, 0) && tries > 0 && len(sp.uses) > 0; tries-- {
		u := sp.uses[0]
		sp.uses = sp.uses[1:]
		id := chunk.ID{Track: u.track, Index: u.index}
		switch {
		case !sp.latest(u):
		case slices.ContainsFunc(s.jobs, func(j *job) bool { return j.chunk == id }):
			sp.uses = append(sp.uses, u)
		default:
			s.Forget(id)
			s.next.Evicted = append(s.next.Evicted, id)
		}
	}
}
