package serve

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

// A pulled chunk that nobody else is likely to want passes through memory, and is soon forgotten, so that it does
// not wear the disk out. journal/relays-in-memory.md has the rules that were tried.

// rememberedTracks is about an hour of a busy site's. A longer memory would spare the disk less.
const rememberedTracks = 1024

// A passingChunk is spare, or being pulled, and is held in memory alone.
type passingChunk struct {
	id     chunk.ID
	memory int64
}

// start marks a pull as under way, and settles where its bytes go.
func (s *Scheduler) start(p *pull) {
	if p.started {
		return
	}
	s.passing = slices.DeleteFunc(s.passing, func(c passingChunk) bool { return !s.holds(c.id) })
	p.started = true
	memory := chunk.MemoryFor(int64(p.size))
	alone := s.relayers.alone(p.chunk.Track, s.askers(p.chunk))
	if s.relayers.crowded && !s.disk.shunned {
		s.freeMemory(chunk.PassingBytes)
		return
	}
	p.passes = (alone || s.disk.shunned) && s.freeMemory(memory)
	if p.passes {
		s.passing = append(s.passing, passingChunk{p.chunk, memory})
	}
}

// SetCrowded says whether a crowd's connections need the memory. Pulls then go to the disk, unless that lags.
func (s *Scheduler) SetCrowded(crowded bool) { s.relayers.crowded = crowded }

// holds reports whether a chunk is spare, or on its way to be.
func (s *Scheduler) holds(id chunk.ID) bool {
	p := s.pull(id)
	return s.spare.Has(id) || p != nil && p.started
}

// unwanted reports whether a chunk is spare, and nobody waits for it.
func (s *Scheduler) unwanted(id chunk.ID) bool { return s.spare.Has(id) && len(s.askers(id)) == 0 }

// askers gives the tablets that a chunk has yet to be sent to.
func (s *Scheduler) askers(id chunk.ID) (tablets []bidding.Tablet) {
	for _, j := range s.jobs {
		if j.chunk == id {
			tablets = append(tablets, j.guest.tablet)
		}
	}
	return tablets
}

// freeMemory evicts the oldest chunks that nobody waits for until so many bytes fit. If they can't, it evicts none.
func (s *Scheduler) freeMemory(bytes int64) bool {
	short := bytes - chunk.PassingBytes
	for _, c := range s.passing {
		short += c.memory
	}
	var inTheWay []chunk.ID
	for _, c := range s.passing {
		if short > 0 && s.unwanted(c.id) {
			inTheWay = append(inTheWay, c.id)
			short -= c.memory
		}
	}
	if short > 0 {
		return false
	}
	for _, id := range inTheWay {
		s.spare.Remove(id)
	}
	s.next.Evicted = append(s.next.Evicted, inTheWay...)
	return true
}

// relayers remembers for whom each track was lately relayed.
type relayers struct {
	crowded bool
	// newer replaces older once it is full.
	newer, older map[chunk.TrackID]relayer
}

type relayer struct {
	tablet  bidding.Tablet
	several bool
}

// alone notes the tablets that wait for a pull, and reports whether one viewer alone has had the track
// relayed here. Its chunks are then seldom asked for again. A staged chunk has no tablet yet, and must last.
func (r *relayers) alone(track chunk.TrackID, waiting []bidding.Tablet) bool {
	if len(waiting) == 0 {
		return false
	}
	last, known := r.newer[track]
	if !known {
		last, known = r.older[track]
	}
	if !known {
		last.tablet = waiting[0]
	}
	last.several = last.several || slices.ContainsFunc(waiting, func(t bidding.Tablet) bool { return t != last.tablet })
	if r.newer == nil || len(r.newer) >= rememberedTracks/2 {
		r.older, r.newer = r.newer, map[chunk.TrackID]relayer{}
	}
	r.newer[track] = last
	return !last.several
}
