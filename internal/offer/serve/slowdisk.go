package serve

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

// slowDiskSeconds is how long no pull goes to a disk after a write of one has lagged. The first to try again may lose a second.
const slowDiskSeconds = 60

// slowDisk keeps relays from waiting for a disk whose writes lag. They all pass through memory meanwhile, and nothing is staged or prefetched.
type slowDisk struct {
	// held is the spare room of the writes that lag, and have yet to end.
	held int64
	// shunned lasts from the first of those until the given time after the last.
	shunned bool
	until   float64
}

// WriteLags reports that the disk holds up a pull of so many bytes. Every pull to the disk is abandoned, and starts again in memory
// if a tablet waits for it and it fits. Call WriteEnded once the disk has let go.
func (s *Scheduler) WriteLags(size int64) {
	s.disk.held += size
	s.disk.shunned = true
	for _, p := range slices.Clone(s.pulls) {
		if p.started && !p.passes {
			s.restart(p)
		}
		p.stagedWorth = 0
		s.rebid(p)
		if p.size > chunk.PassingBytes {
			s.endPull(p, bidding.NoRoom)
		}
	}
}

// WriteEnded reports the end of a write that lagged.
func (s *Scheduler) WriteEnded(now float64, size int64) {
	s.disk.held -= size
	s.disk.until = now + slowDiskSeconds
}

func (d *slowDisk) advance(now float64) {
	d.shunned = d.held > 0 || d.shunned && now < d.until
}

// waitsForMemory reports whether a pull can't start until a chunk in memory has been sent.
func (s *Scheduler) waitsForMemory(p *pull) bool {
	if !s.disk.shunned {
		return false
	}
	needed := chunk.MemoryFor(int64(p.size))
	for _, c := range s.passing {
		if s.holds(c.id) && !s.unwanted(c.id) {
			needed += c.memory
		}
	}
	return needed > chunk.PassingBytes
}
