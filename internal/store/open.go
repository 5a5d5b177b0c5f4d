package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/disk"
)

const (
	dataName = "chunks"

	// sampleBytes is how much of the store Open verifies to learn whether the rest can be trusted.
	sampleBytes = 32 << 20
)

// Open opens the store in a folder, or makes an empty one. One process at a time may have it open.
//
// If the index is damaged, or a sample of the chunks shows damage, Open verifies every chunk
// before it returns, and starts a new incarnation. A damaged index also loses the state.
func Open(fs disk.FS, quota int64) (*Store, error) {
	if quota <= 0 || quota > MaxQuota {
		return nil, fmt.Errorf("a storage quota of %d bytes is not between 1 byte and %d GB", quota, int64(MaxQuota/1e9))
	}
	s, damaged, err := load(fs)
	if err != nil {
		return nil, err
	}
	s.quota, s.usage.Quota = quota, quota
	if damaged {
		s.header.state = nil
	}
	if damaged || s.header.incarnation == 0 || !s.sampleIsSound() {
		for _, id := range s.Copies() {
			_ = s.Verify(id) // It deletes what fails.
		}
		s.header.incarnation = rand.Uint64() | 1
	}
	// What was just read may be unsynced, if the last process was killed. The commit replaces it.
	s.headerDirty = true
	if err = errors.Join(fs.Sync(), s.index.files[s.index.current].Sync()); err == nil {
		err = s.Commit()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// load reads a store without writing to it.
func load(fs disk.FS) (s *Store, damaged bool, err error) {
	s = &Store{tracks: map[chunk.TrackID][]*entry{}}
	if s.index, err = openIndex(fs); err != nil {
		return nil, false, err
	}
	if s.data, err = fs.Open(dataName); err != nil {
		return nil, false, errors.Join(err, s.index.close())
	}
	if damaged, err = s.index.replay(s.apply); err != nil {
		return nil, false, errors.Join(err, s.Close())
	}
	for track, entries := range s.tracks {
		s.tracks[track] = slices.Clone(entries) // Replaying left room to spare.
	}
	var used []extent
	s.eachIndexed(nil, func(e *entry) { used = append(used, e.extents()...) })
	s.space, s.usage.Used = spaceAround(used), s.usage.Copies
	return s, damaged, nil
}

// sampleIsSound catches a chunk file that was cut short, or that is not the one the index describes.
func (s *Store) sampleIsSound() bool {
	if size, err := s.data.Size(); err != nil || size <= (int64(s.space.top)-1)*blockBytes {
		return false
	}
	ids := s.Copies()
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for left := int64(sampleBytes); left > 0 && len(ids) > 0; ids = ids[1:] {
		left -= s.Size(ids[0])
		if s.Verify(ids[0]) != nil {
			return false
		}
	}
	return true
}
