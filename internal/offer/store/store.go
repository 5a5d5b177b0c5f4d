// Package store keeps an access point's chunks, within a byte quota and safe from power cuts.
//
// All chunks live in one file, and an index says where. Two rules give the order of every write:
// a chunk's bytes are synced before the index names it, and its space is not used again until
// the index durably no longer does. Spare chunks are never in the index, so they cost no sync and
// a restart forgets them. A stamp in the chunk file shows if either file has been rolled back.
package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/disk"
)

// Errors that callers tell apart.
var (
	ErrNoRoom   = errors.New("no room within the storage quota")
	ErrMismatch = errors.New("the bytes do not match the chunk's hash")
	ErrAbsent   = errors.New("the chunk is not stored")
	ErrDamaged  = errors.New("the stored chunk is damaged")
	// ErrUnreadable leaves a copy in the store, since the disk may read it again later.
	ErrUnreadable = errors.New("the disk failed a read")
)

// Chunk describes a chunk as its manifest does.
type Chunk struct {
	ID     chunk.ID
	Size   int32
	Digest [sha256.Size]byte
}

// Kind says how the store holds a chunk.
type Kind uint8

// The kinds, from the weakest hold to the strongest.
const (
	Absent  Kind = iota
	Spare        // verified, for viewers; may be evicted, and is lost in a restart
	Written      // verified, for a placement; becomes Copy at the next Commit
	Copy         // verified and durable
)

// Store is an open chunk store. Its methods may be called concurrently.
type Store struct {
	data disk.File
	// tags is nil if that file could not be opened.
	tags   disk.File
	writes *diskcall.Guard
	quota  int64
	// withdraw is as OnDamage has set it, or nil.
	withdraw func(id chunk.ID, cause error)

	commitMu   sync.Mutex // guards the next five, and is taken before mu
	index      *index
	stamped    bool // no chunk lies in the stamp's block
	stamp      stamp
	stampDoubt *suspect // nil unless the stamp's block may be dead
	lastSynced uint64   // the newest commit that the stamp is known to have begun

	mu          sync.Mutex
	tracks      map[chunk.TrackID][]*entry // each sorted by index
	space       space
	suspects    suspects
	links       links
	passing     passing
	usage       Usage
	written     []*entry // to be added to the index
	deleted     []*entry // to be taken out of it
	header      header
	headerDirty bool
	replaced    bool
	failedSyncs uint16
	syncErr     error // of the last that failed
	refusals    Refusals
}

// Usage says what the quota is spent on, in bytes.
type Usage struct {
	Quota  int64 // less the blocks that are set aside after a failed write
	Used   int64 // all chunks, also those still arriving or awaiting deletion
	Copies int64
	Spare  int64
	// Deleted is copies that are gone, and whose space comes back at the next Commit.
	Deleted int64
	// Lingering is chunks that are gone, and whose space comes back when their last reader closes.
	Lingering int64
}

// Usage reports the present use of the quota.
func (s *Store) Usage() Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	usage := s.links.once(s.usage)
	usage.Quota -= s.suspects.bytes
	return usage
}

// Refusals counts the chunks whose writes the disk has failed since it last took one. A Commit may succeed all the while.
type Refusals struct {
	InARow int
	Last   error
}

// Refusals reports those. A disk that is only full or read-only has none.
func (s *Store) Refusals() Refusals {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.refusals
}

// Kind says how the store holds a chunk.
func (s *Store) Kind(id chunk.ID) Kind {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.find(id); e != nil {
		return e.kind
	}
	return Absent
}

// Size gives a chunk's length, or 0 if it is absent.
func (s *Store) Size(id chunk.ID) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.find(id); e != nil {
		return int64(e.size)
	}
	return 0
}

// Copies lists the durable chunks, in order.
func (s *Store) Copies() []chunk.ID {
	s.mu.Lock()
	most := 0
	for _, entries := range s.tracks {
		most += len(entries)
	}
	ids := make([]chunk.ID, 0, most)
	for _, entries := range s.tracks {
		for _, e := range entries {
			if e.kind == Copy {
				ids = append(ids, e.id())
			}
		}
	}
	s.mu.Unlock()
	slices.SortFunc(ids, func(a, b chunk.ID) int { return cmp.Or(cmp.Compare(a.Track, b.Track), cmp.Compare(a.Index, b.Index)) })
	return ids
}

// Put reads exactly c.Size bytes from r and, if they match c.Digest, holds them as Spare or
// Written. It returns ErrNoRoom before it reads anything, and diskcall.ErrHung if a write hangs. A chunk that is already held keeps
// its bytes, and the stronger of the two kinds.
func (s *Store) Put(c Chunk, kind Kind, r io.Reader) error { return s.put(c, kind, false, r) }

func (s *Store) put(c Chunk, kind Kind, inMemory bool, r io.Reader) error {
	e, err := s.reserve(c, kind, inMemory)
	if err != nil {
		return err
	}
	err = s.write(e, r)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && s.passing.find(e) == nil {
		s.refusals = Refusals{}
	}
	old := s.find(c.ID)
	if err != nil || old != nil && old.kind >= kind {
		s.release(e)
		return err
	}
	if old != nil {
		s.remove(old)
	}
	s.insert(e)
	return nil
}

// Keep turns a spare chunk into a Written one, so that a fill need not fetch it again. It
// reports whether the chunk is now Written or a Copy.
func (s *Store) Keep(id chunk.ID) bool {
	r, err := s.Open(id)
	if err != nil {
		return false
	}
	if r.memory != nil {
		return s.moveToDisk(r)
	}
	defer r.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	e := r.entry
	if e.kind == Spare && e.syncs == s.failedSyncs {
		s.setKind(e, Written)
	}
	return e.kind >= Written
}

// Evict forgets a chunk if it is spare.
func (s *Store) Evict(id chunk.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.find(id); e != nil && e.kind == Spare {
		s.remove(e)
	}
}

// Delete forgets a chunk at once. A copy's space comes back at the next Commit, and a power cut
// before then brings the copy back whole.
func (s *Store) Delete(id chunk.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.find(id); e != nil {
		s.remove(e)
	}
}

// Close releases the files. It commits nothing. It waits for a write that hangs, which might land among a later run's.
func (s *Store) Close() error {
	s.writes.Wait()
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	if s.tags != nil {
		_ = s.tags.Close()
	}
	return errors.Join(s.data.Close(), s.index.close())
}

func (s *Store) reserve(c Chunk, kind Kind, inMemory bool) (*entry, error) {
	if c.Size <= 0 {
		return nil, fmt.Errorf("a chunk of %d bytes cannot be stored", c.Size)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.usage.Used+int64(c.Size) > s.quota-s.suspects.bytes {
		return nil, ErrNoRoom
	}
	s.usage.Used += int64(c.Size)
	s.reuseRefused()
	var e *entry
	if inMemory {
		e = s.passing.add(c)
	}
	if e == nil {
		e = newEntry(c, kind, s.space.take(blocksFor(c.Size)))
	}
	e.syncs = s.failedSyncs
	return e, nil
}

func (s *Store) position(id chunk.ID) (int, bool) {
	return slices.BinarySearchFunc(s.tracks[id.Track], id.Index, func(e *entry, i int32) int { return cmp.Compare(e.index, i) })
}

func (s *Store) find(id chunk.ID) *entry {
	if at, ok := s.position(id); ok {
		return s.tracks[id.Track][at]
	}
	return nil
}

func (s *Store) insert(e *entry) {
	at, _ := s.position(e.id())
	s.tracks[e.track] = slices.Insert(s.tracks[e.track], at, e)
	kind := e.kind
	e.kind = Absent
	s.setKind(e, kind)
}

func (s *Store) unlink(e *entry) {
	at, _ := s.position(e.id())
	if s.tracks[e.track] = slices.Delete(s.tracks[e.track], at, at+1); len(s.tracks[e.track]) == 0 {
		delete(s.tracks, e.track)
	}
	s.setKind(e, Absent)
}

func (s *Store) remove(e *entry) {
	if e.kind == Spare {
		s.disown(e)
	} else {
		s.deleted = append(s.deleted, e)
		s.usage.Deleted += int64(e.size)
	}
	s.unlink(e)
}

func (s *Store) setKind(e *entry, kind Kind) {
	s.count(e, -1)
	e.kind = kind
	s.count(e, +1)
	if kind == Written {
		s.written = append(s.written, e)
	}
}

func (s *Store) count(e *entry, sign int64) {
	switch e.kind {
	case Spare:
		s.usage.Spare += sign * int64(e.size)
	case Written, Copy:
		s.usage.Copies += sign * int64(e.size)
	case Absent:
	}
}

// disown ends the store's own use of an entry.
func (s *Store) disown(e *entry) {
	if e.users > 1 {
		s.usage.Lingering += int64(e.size)
	}
	s.release(e)
}

func (s *Store) release(e *entry) {
	e.users--
	if e.users > 0 || s.links.drop(e) {
		return
	}
	s.usage.Used -= int64(e.size)
	switch {
	case s.passing.drop(e):
	case e.refused:
		s.suspects.putLast(e.extents())
	case e.suspect:
		s.suspects.add(0, e.extents()...)
	default:
		s.space.give(e.extents())
	}
}
