package s3

import (
	"context"
	"fmt"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// When it is not known which keys a delete may yet hit, all are retired at once: no object's generation is below
// the floor. An object is still read from a key below it, but counts only once it has been moved up.

// RetireAll gives up every copy that has been named so far, by any process.
func (s *Store) RetireAll(ctx context.Context) error {
	err := s.refresh(ctx)
	if err != nil {
		return err
	}
	return s.raiseFloor(ctx, title.Hash{})
}

// raiseFloor writes a record that stands in for a damaged one, if that is named. No record raises the highest
// generation by more than one, so their number bounds what can't be read.
func (s *Store) raiseFloor(ctx context.Context, damaged title.Hash) error {
	g := &s.generations
	g.mu.Lock()
	highest := max(g.floor, g.listed)
	for _, generation := range g.of {
		highest = max(highest, generation)
	}
	g.mu.Unlock()
	return s.writeRecord(ctx, []retirement{{Hash: damaged, Next: highest + 1, All: true}})
}

func (s *Store) floor() int {
	s.generations.mu.Lock()
	defer s.generations.mu.Unlock()
	return s.generations.floor
}

// readBelow reads an object whose present key had no good copy, with that failure. It gives the keys below the floor too.
func (s *Store) readBelow(ctx context.Context, hash title.Hash, readKey keyReader, failure error) (data []byte, below []string, err error) {
	floor := s.floor()
	if floor == 0 {
		return nil, nil, failure
	}
	listed := false
	for key, err := range s.keys(ctx, s.firstKey(hash)) {
		if err != nil {
			return nil, nil, err
		}
		listed = true
		if s.generationOf(key) < floor {
			below = append(below, key)
		}
	}
	if !listed {
		return nil, nil, failure
	}
	for _, key := range below {
		data, err := readKey(ctx, key, hash)
		if !blob.Lost(err) {
			return data, below, err
		}
	}
	data, err = readKey(ctx, s.key(hash), hash) // Another node may just have moved it.
	return data, below, err
}

// moveUp gives the size of an object that does not count under its present key, once it has been put there from below.
func (s *Store) moveUp(ctx context.Context, hash title.Hash) (int64, error) {
	if isPack(hash) {
		s.movingPack.Lock()
		defer s.movingPack.Unlock()
	}
	data, below, err := s.readBelow(ctx, hash, s.readKey, blob.ErrNotFound)
	if blob.Lost(err) {
		return blob.Absent, nil
	}
	if err != nil {
		return 0, err
	}
	err = s.put(ctx, s.key(hash), data)
	if err != nil {
		return 0, fmt.Errorf("move %s to a new key: %w", hash, err)
	}
	for _, key := range below {
		_, _ = s.deleteKey(ctx, key) // One that stays goes when the object is purged.
	}
	return int64(len(data)), nil
}
