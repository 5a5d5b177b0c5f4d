package s3

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// A delete that got no clear answer may be carried out at any later time. So its key is retired: the
// object's next generation has another key, which that delete can't hit. Nearly every object is in
// generation 0, whose key is its hash. The others are listed in records in the bucket, which are
// named by their own hashes, and never changed or deleted.

// ErrUnsettled means that a delete may yet be carried out. The caller must Retire the copies before
// it counts on their objects again.
var ErrUnsettled = errors.New("a delete may still be under way")

// generations is what the records that have been read say.
type generations struct {
	mu sync.Mutex
	// read has the records that need no more reading, and listed counts all that there are.
	read   map[title.Hash]bool
	listed int
	of     map[title.Hash]int
	floor  int
}

// retirement is one entry of a record. With All, Next is a floor, and Hash is that of a record which it stands in for.
type retirement struct {
	Hash title.Hash
	Next int
	All  bool `cbor:",omitempty"`
}

func (g *generations) knows(record title.Hash) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.read[record]
}

func (g *generations) add(name title.Hash, record []retirement) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, entry := range record {
		if entry.All {
			g.floor, g.read[entry.Hash] = max(g.floor, entry.Next), true
		} else {
			g.of[entry.Hash] = max(g.of[entry.Hash], entry.Next)
		}
	}
	g.read[name] = true
}

func (s *Store) generation(hash title.Hash) int {
	s.generations.mu.Lock()
	defer s.generations.mu.Unlock()
	return max(s.generations.of[hash], s.generations.floor)
}

func (s *Store) key(hash title.Hash) string { return s.keyIn(hash, s.generation(hash)) }

func (s *Store) keyIn(hash title.Hash, generation int) string {
	if generation == 0 {
		return s.firstKey(hash)
	}
	return s.firstKey(hash) + "." + strconv.Itoa(generation)
}

// firstKey is that of generation 0, and how all the others begin.
func (s *Store) firstKey(hash title.Hash) string {
	if IsPack(hash) {
		return s.packPrefix() + hash.String()
	}
	return s.prefix + hash.String()
}

func (s *Store) splitKey(key string) (name, generation string) {
	name, generation, _ = strings.Cut(strings.TrimPrefix(strings.TrimPrefix(key, s.packPrefix()), s.prefix), ".")
	return name, generation
}

// hashOf gives the object that a key of any generation is for.
func (s *Store) hashOf(key string) (title.Hash, error) {
	name, _ := s.splitKey(key)
	return title.ParseHash(name)
}

func (s *Store) generationOf(key string) int {
	_, suffix := s.splitKey(key)
	generation, _ := strconv.Atoi(suffix) // Generation 0 has none.
	return generation
}

func (s *Store) recordPrefix() string { return strings.TrimSuffix(s.prefix, "/") + "-retired/" }

// refresh reads the records that other nodes have added.
func (s *Store) refresh(ctx context.Context) error {
	var damaged []title.Hash
	listed := 0
	for key, err := range s.keys(ctx, s.recordPrefix()) {
		if err != nil {
			return err
		}
		name, stray := title.ParseHash(strings.TrimPrefix(key, s.recordPrefix()))
		if stray != nil {
			continue
		}
		listed++
		err = s.readRecord(ctx, name)
		if errors.Is(err, title.ErrWrongBytes) {
			damaged = append(damaged, name)
		} else if err != nil {
			return fmt.Errorf("S3: the record %s: %w", key, err)
		}
	}
	s.generations.mu.Lock()
	s.generations.listed = max(s.generations.listed, listed)
	s.generations.mu.Unlock()
	for _, name := range damaged { // To go on without it, nodes would disagree about the keys of its objects.
		if s.generations.knows(name) {
			continue
		}
		err := s.raiseFloor(ctx, name)
		if err != nil {
			return fmt.Errorf("replace the damaged record %s%s: %w", s.recordPrefix(), name, err)
		}
	}
	return nil
}

func (s *Store) readRecord(ctx context.Context, name title.Hash) error {
	if s.generations.knows(name) {
		return nil
	}
	data, err := s.get(ctx, s.recordPrefix()+name.String())
	if err != nil {
		return err
	}
	if title.Sum(data) != name {
		return title.ErrWrongBytes
	}
	var record []retirement
	err = wire.CBOR.Unmarshal(data, &record)
	if err == nil {
		s.generations.add(name, record)
	}
	return err
}

// Retire gives up copies, so that their objects' next ones are beyond the reach of every Destroy of these.
// It does nothing to a copy that was retired before.
func (s *Store) Retire(ctx context.Context, copies []Copy) error {
	if len(copies) == 0 {
		return nil
	}
	record := make([]retirement, len(copies))
	for i, c := range copies {
		record[i] = retirement{Hash: c.hash, Next: c.generation + 1}
	}
	return s.writeRecord(ctx, record)
}

// Shelter puts objects beyond the reach of every Destroy of these copies.
func (s *Store) Shelter(ctx context.Context, copies []Copy) error {
	err := each(ctx, len(copies), func(ctx context.Context, i int) error {
		c := copies[i]
		data, err := s.read(ctx, c.hash, s.readKey)
		if blob.Lost(err) {
			return nil
		}
		if err != nil {
			return err
		}
		return s.put(ctx, s.keyIn(c.hash, c.generation+1), data)
	})
	if err != nil {
		return err
	}
	return s.Retire(ctx, copies)
}

func (s *Store) writeRecord(ctx context.Context, record []retirement) error {
	data, err := wire.CBOR.Marshal(record)
	if err != nil {
		return err
	}
	object := title.NewObject(data)
	err = s.put(ctx, s.recordPrefix()+object.Hash.String(), data)
	if err != nil {
		return fmt.Errorf("S3: %w", err)
	}
	s.generations.add(object.Hash, record)
	return nil
}
