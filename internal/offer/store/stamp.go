package store

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
)

// stampBlock is the block of the chunk file that holds its stamp.
var stampBlock = extent{first: 0, count: 1}

const (
	stampMagic = "RSST"
	stampBytes = len(stampMagic) + 8 + 8 + 4
)

var errNoStamp = errors.New("the chunk file has no stamp")

// A stamp gives the chunk file's age in commits of the index. Each file is sound by itself when an
// older copy of it is put back, so only their ages show that they no longer belong together.
type stamp struct {
	// begun is the last commit whose chunks are in the file. It is synced with them.
	begun uint64
	// ended is the last commit whose deleted chunks may have been overwritten.
	ended uint64
}

// matches reports whether the chunk file can be the one that an index with that last commit describes.
func (t stamp) matches(commit uint64) bool { return t.ended <= commit && commit <= t.begun }

func (t stamp) encode() []byte {
	b := le.AppendUint64([]byte(stampMagic), t.begun)
	b = le.AppendUint64(b, t.ended)
	return le.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// readStamp fails if the stamp is missing or damaged, which says nothing about the chunks.
func (s *Store) readStamp() (stamp, error) {
	if !s.stamped {
		return stamp{}, errNoStamp
	}
	b := make([]byte, stampBytes)
	_, err := s.data.ReadAt(b, 0)
	if err != nil {
		return stamp{}, err
	}
	fields := b[len(stampMagic):]
	found := stamp{begun: le.Uint64(fields), ended: le.Uint64(fields[8:])}
	if !bytes.Equal(b, found.encode()) {
		return stamp{}, errNoStamp
	}
	return found, nil
}

// writeStamp needs commitMu.
func (s *Store) writeStamp(next stamp) error {
	if !s.stamped {
		return nil
	}
	s.stamp = next
	if s.stampDoubt != nil {
		return errNoStamp
	}
	_, err := s.data.WriteAt(next.encode(), 0)
	return err
}

// doubtStamp follows a sync of chunks. One that fails doesn't say where, so the stamp is left out of the next ones,
// or a dead sector under it would fail them all. It needs commitMu.
func (s *Store) doubtStamp(syncErr error) {
	if s.stamped && s.stampDoubt == nil && blamesBlocks(syncErr) {
		s.stampDoubt = &suspect{extent: stampBlock}
	}
}

// tryStamp writes a stamp that is in doubt by itself. It needs both locks, and a disk that has taken the last commit.
func (s *Store) tryStamp() {
	doubt := s.stampDoubt
	if doubt == nil {
		return
	}
	doubt.rested++
	if doubt.rested <= doubt.rest {
		return
	}
	s.stampDoubt = nil
	err := s.unlocked(func() error { return s.writeStamp(s.stamp) })
	if err == nil {
		err = s.noteSync(s.unlocked(s.data.Sync))
	}
	if blamesBlocks(err) {
		s.stampDoubt = &suspect{extent: stampBlock, rest: doubt.nextRest()}
	}
}

// watchStamp notices that an older chunk file has been written over the open one. The index may
// have been overwritten too, so all of it is written again. It needs both locks.
func (s *Store) watchStamp() {
	var found stamp
	err := s.unlocked(func() (err error) {
		found, err = s.readStamp()
		return err
	})
	if err == nil && found.begun < s.lastSynced {
		s.replaced = true
		s.headerDirty = true
		s.index.end = 0
	}
}

// Replaced reports whether a Commit since the last call found the chunk file rolled back under the
// open store. Any copy may then be damaged.
func (s *Store) Replaced() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	replaced := s.replaced
	s.replaced = false
	return replaced
}

// inStampBlock finds the copy that lies where the stamp belongs, as in a store from before stamps.
func (s *Store) inStampBlock() (found *entry) {
	s.eachIndexed(nil, func(e *entry) {
		if slices.ContainsFunc(e.extents(), extent.startsFile) {
			found = e
		}
	})
	return found
}

func (x extent) startsFile() bool { return x.first == stampBlock.first }

// beginStamping is for Open, once all that it has dropped is committed.
func (s *Store) beginStamping() error {
	old := s.inStampBlock()
	if old != nil {
		err := s.moveStampBlock(old)
		if err != nil {
			return err
		}
	}
	s.layOut()
	s.headerDirty = true
	return s.Commit()
}

// moveStampBlock moves the one block of a copy that is in the stamp's way.
func (s *Store) moveStampBlock(old *entry) error {
	block := make([]byte, blockBytes)
	at := slices.IndexFunc(old.extents(), extent.startsFile)
	last := at == len(old.extents())-1 && old.extents()[at].count == 1
	if last {
		block = block[:(old.size-1)%blockBytes+1] // The file may end with the chunk.
	}
	_, err := s.data.ReadAt(block, 0)
	if err != nil {
		return err
	}
	moved := s.space.take(stampBlock.count)
	err = transfer(s.data.WriteAt, moved, block, 0)
	if err == nil {
		err = s.data.Sync()
	}
	if err != nil {
		s.space.give(moved)
		return err
	}
	rest := extent{first: stampBlock.end(), count: old.extents()[at].count - stampBlock.count}
	if rest.count > 0 {
		moved = append(moved, rest)
	}
	extents := slices.Replace(slices.Clone(old.extents()), at, at+1, moved...)
	s.unlink(old)
	s.insert(newEntry(old.chunk(), Copy, extents))

	// The block keeps its bytes until a whole index durably says that they have moved.
	s.index.end = 0
	s.headerDirty = true
	return s.Commit()
}
