package serve

import (
	"slices"

	"velmora.example/roadside.git/internal/chunk"
)

// Keep adds a stored, verified chunk to the spare ones. PullEnded does this for a pull.
func (s *Scheduler) Keep(id chunk.ID, size int64) { s.spare.Add(id, size) }

// Forget reports that a spare chunk is gone, or has become a placed copy.
func (s *Scheduler) Forget(id chunk.ID) { s.spare.Remove(id) }

// SetSpareRoom gives the disk space that placed and incoming copies leave free.
func (s *Scheduler) SetSpareRoom(bytes int64) { s.cfg.SpareRoom = bytes }

// SpareBytes gives the size of all spare chunks.
func (s *Scheduler) SpareBytes() int64 { return s.spare.Bytes() }

// evict makes room for the pulls under way. It passes over a chunk that a job has yet to send.
func (s *Scheduler) evict() {
	room := s.cfg.SpareRoom
	for _, p := range s.pulls {
		if p.started {
			room -= int64(p.size)
		}
	}
	s.spare.Shrink(room, func(id chunk.ID) bool {
		if slices.ContainsFunc(s.jobs, func(j *job) bool { return j.chunk == id }) {
			return false
		}
		s.next.Evicted = append(s.next.Evicted, id)
		return true
	})
}
