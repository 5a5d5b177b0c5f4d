package store

import (
	"errors"
	"fmt"
	"slices"
)

// Incarnation names this life of the disk. It is new whenever the store is opened and found
// empty, damaged, or short of copies that it had.
func (s *Store) Incarnation() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.header.incarnation
}

// State returns the last value given to SetState, which the caller must not change.
func (s *Store) State() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.header.state
}

// SetState replaces the caller's own record. The next Commit makes it durable, in one step with
// every Put and Delete that came before.
func (s *Store) SetState(state []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.header.state, s.headerDirty = state, true
}

// Commit makes all changes so far durable, with two syncs on a sound disk. After an error, Kind tells what
// became of each Written chunk: one that is still Written is tried again by the next Commit.
func (s *Store) Commit() error {
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.commit()
	if err == nil {
		s.tryStamp()
		s.trySuspects()
	}
	return err
}

func (s *Store) commit() error {
	s.watchStamp()
	s.watchIndex()
	if len(s.written) == 0 && len(s.deleted) == 0 && !s.headerDirty {
		return nil
	}
	batch := slices.Clone(s.written)
	err := s.noteSync(s.unlocked(s.syncChunks))
	if err != nil {
		err = fmt.Errorf("syncing chunks: %w", err)
	}
	need := s.snapshotBytes(batch)
	growErr := s.unlocked(func() error { return s.index.reserve(need) })
	noRoom := !s.index.fits(0, need)
	for _, e := range batch {
		if e.kind == Written && (noRoom || e.syncs != s.failedSyncs) {
			e.suspect = e.syncs != s.failedSyncs && blamesBlocks(s.syncErr)
			s.remove(e)
		}
	}
	if noRoom {
		err = errors.Join(err, growErr)
	}
	if writeErr := s.record(batch); writeErr != nil {
		return errors.Join(err, writeErr)
	}
	for _, e := range batch {
		if e.kind == Written {
			s.setKind(e, Copy)
		}
	}
	s.written = slices.Delete(s.written, 0, len(batch))
	return err
}

// watchIndex has all of the index written again if an older copy has been put over it. Copying a
// folder takes time, so that may come after the chunk file's turn has been noticed.
func (s *Store) watchIndex() {
	var overwritten bool
	_ = s.unlocked(func() error {
		overwritten = s.index.overwritten()
		return nil
	})
	if overwritten {
		s.headerDirty = true
		s.index.end = 0
	}
}

// syncChunks makes the chunks durable, with the stamp of the commit that follows.
func (s *Store) syncChunks() error {
	next := stamp{begun: s.index.number + 1, ended: s.stamp.ended}
	stampErr := s.writeStamp(next) // If it fails, the next start verifies every chunk.
	err := s.data.Sync()
	s.doubtStamp(err)
	if err == nil && stampErr == nil {
		s.lastSynced = next.begun
	}
	return err
}

// record writes one frame: the header, the deletions, and what is left of the synced batch.
func (s *Store) record(batch []*entry) error {
	deleted := len(s.deleted)
	var p payload
	if s.index.end == 0 || !s.index.fits(s.index.end, s.changeBytes(batch)) {
		p = s.snapshot(batch)
	} else {
		p = s.change(batch)
	}
	s.headerDirty = false
	if err := s.unlocked(func() error { return s.index.write(p) }); err != nil {
		s.headerDirty = true
		return err
	}
	// The stamp goes first, since the space that is freed below is soon overwritten. It is only a witness.
	ended := stamp{begun: s.index.number, ended: s.index.number}
	_ = s.unlocked(func() error { return s.writeStamp(ended) })
	for _, e := range s.deleted[:deleted] {
		s.usage.Deleted -= int64(e.size)
		s.disown(e)
	}
	s.deleted = slices.Delete(s.deleted, 0, deleted)
	return nil
}

func (s *Store) changeBytes(batch []*entry) int {
	n := len(s.deleted) * idRecordBytes
	if s.headerDirty {
		n += s.header.recordBytes()
	}
	for _, e := range batch {
		if e.kind == Written {
			n += e.recordBytes()
		}
	}
	return n
}

func (s *Store) change(batch []*entry) payload {
	p := payload{kind: frameChange, size: s.changeBytes(batch), deleted: slices.Clone(s.deleted)}
	if s.headerDirty {
		p.header = new(s.header)
	}
	for _, e := range batch {
		if e.kind == Written {
			p.put = append(p.put, e)
		}
	}
	return p
}

func (s *Store) snapshot(batch []*entry) payload {
	count := 0
	s.eachIndexed(batch, func(*entry) { count++ })
	p := payload{kind: frameSnapshot, size: s.snapshotBytes(batch), header: new(s.header), put: make([]*entry, 0, count)}
	s.eachIndexed(batch, func(e *entry) { p.put = append(p.put, e) })
	return p
}

func (s *Store) snapshotBytes(batch []*entry) int {
	n := s.header.recordBytes()
	s.eachIndexed(batch, func(e *entry) { n += e.recordBytes() })
	return n
}

// eachIndexed visits the chunks that the index will name once the batch is in it.
func (s *Store) eachIndexed(batch []*entry, visit func(*entry)) {
	for _, entries := range s.tracks {
		for _, e := range entries {
			if e.kind == Copy {
				visit(e)
			}
		}
	}
	for _, e := range batch {
		if e.kind == Written {
			visit(e)
		}
	}
}

// unlocked makes a disk call while chunks go on being read and written.
func (s *Store) unlocked(call func() error) error {
	s.mu.Unlock()
	defer s.mu.Lock()
	return call()
}
