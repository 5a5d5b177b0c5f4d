package serve

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// Keep adds a stored, verified chunk to the spare ones. PullEnded does this for a pull.
func (s *Scheduler) Keep(id chunk.ID, size int64) { s.spare.Add(id, size) }

// Forget reports that a spare chunk is gone, or has become a placed copy.
func (s *Scheduler) Forget(id chunk.ID) { s.spare.Remove(id) }

// SetSpareRoom gives the disk space that placed and incoming copies leave free.
func (s *Scheduler) SetSpareRoom(bytes int64) { s.cfg.SpareRoom = bytes - s.disk.held }

// SpareBytes gives the size of all spare chunks.
func (s *Scheduler) SpareBytes() int64 { return s.spare.Bytes() }

// roomFor gives the pull that can run toward p. That is p itself if the disk has room for it, beside the
// pulls under way and the chunks that wait for the radio. Otherwise it is the one under way that is
// nearest its end, or nil.
func (s *Scheduler) roomFor(p *pull) (nearest *pull) {
	if p.started {
		return p
	}
	// Admitted relays keep one chunk's room, even if it has since been set aside for copies to come.
	room := max(float64(s.cfg.SpareRoom), p.size) - s.pulling() - p.size
	for _, j := range s.jobs {
		if j.pull == nil && s.spare.Has(j.chunk) {
			room -= j.size
		}
	}
	if room >= 0 && !s.waitsForMemory(p) {
		return p
	}
	for _, q := range s.pulls {
		if q.started && (nearest == nil || q.left < nearest.left) {
			nearest = q
		}
	}
	return nearest
}

// crowdedOut reports a waiting pull whose room has gone to placed copies.
func (s *Scheduler) crowdedOut(p *pull) bool { return !p.started && p.size > float64(s.cfg.SpareRoom) }

// yieldsToOpening gives the pull under way that loses least by starting again, or nil.
func (s *Scheduler) yieldsToOpening() (least *pull) {
	for _, q := range s.pulls {
		if q.started && !q.opening && q.left > q.size/2 && (least == nil || q.left > least.left) {
			least = q
		}
	}
	return least
}

// makeRoomFor is roomFor, but an opening takes the room of a pull that has hardly begun. If it must wait for more, keepsRoom
// says that no other pull may begin meanwhile. That would only have to yield again.
func (s *Scheduler) makeRoomFor(p *pull) (toward *pull, keepsRoom bool) {
	if p.opening && s.roomFor(p) != p {
		if q := s.yieldsToOpening(); q != nil {
			s.restart(q)
		}
	}
	toward = s.roomFor(p)
	return toward, p.opening && toward != p
}

// restart abandons what a pull has fetched, and leaves it in line.
func (s *Scheduler) restart(p *pull) {
	p.started, p.left, p.ready = false, p.size, false
	s.next.Abandoned = append(s.next.Abandoned, p.chunk)
}

// pulling gives the disk space that the pulls under way have taken.
func (s *Scheduler) pulling() (bytes float64) {
	for _, p := range s.pulls {
		if p.started {
			bytes += p.size
		}
	}
	return bytes
}

// evict makes room for the pulls under way. It passes over a chunk that a job has yet to send.
func (s *Scheduler) evict() {
	s.spare.Shrink(s.cfg.SpareRoom-int64(s.pulling()), func(id chunk.ID) bool {
		if slices.ContainsFunc(s.jobs, func(j *job) bool { return j.chunk == id }) {
			return false
		}
		s.next.Evicted = append(s.next.Evicted, id)
		return true
	})
}
