package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/disk"
)

const (
	// DataName is the file that has the chunks.
	DataName = "chunks"

	// sampleBytes is how much of the store Open verifies to learn whether the rest can be trusted.
	// It is about ten chunks, which keeps a restart under a second on a slow disk.
	sampleBytes = 32 << 20
)

// Open opens the store in a folder, or makes an empty one. One process at a time may have it open.
//
// If the index is damaged, the two are of different ages, or a sample of the chunks shows damage,
// Open verifies every chunk before it returns. It starts a new incarnation if anything was lost.
// An index that is damaged, or older than the chunks, also loses the state.
//
// A disk that takes no writes gives a store that can be read. Its Commit fails until that passes.
func Open(fs disk.FS, quota int64) (*Store, error) {
	if quota <= 0 || quota > MaxQuota {
		return nil, fmt.Errorf("a storage quota of %d bytes is not between 1 byte and %d GB", quota, int64(MaxQuota/1e9))
	}
	s, damaged, err := load(fs)
	if err != nil {
		return nil, err
	}
	s.quota, s.usage.Quota = quota, quota
	s.check(damaged, sampleBytes)

	// What was just read may be unsynced, if the last process was killed.
	err = errors.Join(fs.Sync(), s.index.files[s.index.current].Sync())
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.headerDirty = true
	err = s.Commit() // If it fails, the caller's next Commit tries again and meets the failure.
	if err == nil && !s.stamped {
		_ = s.beginStamping() // The store works without a stamp, and the next start tries again.
	}
	return s, nil
}

// check drops the copies that the chunk file does not hold, if there is a reason to look for them.
func (s *Store) check(indexDamaged bool, sample int64) {
	found, err := s.readStamp()
	apart := err == nil && !found.matches(s.index.number)
	indexOld := found.ended > s.index.number
	s.stamp = found
	if apart {
		s.stamped = false // The old stamp stays until the index has lost what is dropped here.
	}
	if indexDamaged || indexOld {
		s.header.state = nil
		s.header.incarnation = 0
	}
	before := s.usage.Copies
	if apart || s.header.incarnation == 0 || !s.sampleIsSound(sample) {
		for _, id := range s.Copies() {
			_ = s.Verify(id) // It deletes what is damaged.
		}
	}
	if s.header.incarnation == 0 || s.usage.Copies < before {
		s.header.incarnation = rand.Uint64() | 1
	}
}

// load reads a store without writing to it.
func load(fs disk.FS) (s *Store, damaged bool, err error) {
	s = &Store{writes: newWrites(), tracks: map[chunk.TrackID][]*entry{}}
	if s.index, err = openIndex(fs); err != nil {
		return nil, false, err
	}
	if s.data, err = fs.Open(DataName); err != nil {
		return nil, false, errors.Join(err, s.index.close())
	}
	if tags, err := fs.Open(TagsName); err == nil {
		s.tags = tags
	}
	if damaged, err = s.index.replay(s.apply); err != nil {
		return nil, false, errors.Join(err, s.Close())
	}
	for track, entries := range s.tracks {
		s.tracks[track] = slices.Clone(entries) // Replaying left room to spare.
	}
	s.findLinks()
	s.usage.Used = s.usage.Copies - s.links.bytes
	s.layOut()
	return s, damaged, nil
}

// layOut works out the free space from the copies.
func (s *Store) layOut() {
	var used []extent
	s.eachIndexed(nil, func(e *entry) { used = append(used, e.extents()...) })
	s.stamped = s.inStampBlock() == nil
	if s.stamped {
		used = append(used, stampBlock)
	}
	s.space = spaceAround(used)
}

// sampleIsSound catches a chunk file that was cut short, or that is not the one the index describes.
// A chunk that can't be read says neither.
func (s *Store) sampleIsSound(sample int64) bool {
	size, err := s.data.Size()
	if err == nil && size <= (int64(s.space.top)-1)*blockBytes {
		return false
	}
	ids := s.Copies()
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for left := sample; left > 0 && len(ids) > 0; ids = ids[1:] {
		left -= s.Size(ids[0])
		if errors.Is(s.Verify(ids[0]), ErrDamaged) {
			return false
		}
	}
	return true
}
