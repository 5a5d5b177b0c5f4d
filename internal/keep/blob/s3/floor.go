package s3

import (
	"bytes"
	"cmp"
	"context"
	"errors"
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

// keysBelow lists the keys of an object or a pack that are below the floor, and says whether it saw any key at all.
func (s *Store) keysBelow(ctx context.Context, name title.Hash) (below []string, listed bool, err error) {
	floor := s.floor()
	if floor == 0 {
		return nil, false, nil
	}
	for key, err := range s.keys(ctx, s.firstKey(name)) {
		if err != nil {
			return nil, false, err
		}
		listed = true
		if s.generationOf(key) < floor {
			below = append(below, key)
		}
	}
	return below, listed, nil
}

// readBelow reads an object whose present key had no good copy, with that failure. It gives the keys below the floor too.
func (s *Store) readBelow(ctx context.Context, hash title.Hash, readKey keyReader, failure error) (data []byte, below []string, err error) {
	below, listed, err := s.keysBelow(ctx, hash)
	if !listed {
		return nil, nil, cmp.Or(err, failure)
	}
	for _, key := range append(below, s.key(hash)) { // Another node may just have moved it.
		data, err := readKey(ctx, key, hash)
		if !blob.Lost(err) {
			return data, below, err
		}
		if errors.Is(err, title.ErrWrongBytes) {
			failure = err
		}
	}
	return nil, below, failure
}

// moveUp gives the size of an object that does not count under its present key, once it has been put there from below.
func (s *Store) moveUp(ctx context.Context, hash title.Hash) (int64, error) {
	data, below, err := s.readBelow(ctx, hash, s.readKey, blob.ErrNotFound)
	if blob.Lost(err) {
		return blob.Absent, nil
	}
	if err != nil {
		return 0, err
	}
	return int64(len(data)), s.replace(ctx, s.key(hash), data, below)
}

// replace puts checked bytes under a key, and deletes some earlier keys once it has read them back.
func (s *Store) replace(ctx context.Context, key string, data []byte, earlier []string) error {
	err := s.put(ctx, key, data)
	if err != nil {
		return fmt.Errorf("S3: write %s: %w", key, err)
	}
	if len(earlier) == 0 {
		return nil
	}
	stored, err := s.get(ctx, key)
	if err != nil {
		return fmt.Errorf("S3: read %s back: %w", key, err)
	}
	if !bytes.Equal(stored, data) {
		return fmt.Errorf("S3: %s reads back with other bytes than it was given", key)
	}
	s.deleteEarlier(ctx, earlier)
	return nil
}

func (s *Store) deleteEarlier(ctx context.Context, keys []string) {
	for _, key := range keys {
		_, _ = s.deleteKey(ctx, key) // One that stays goes when its object is purged.
	}
}
