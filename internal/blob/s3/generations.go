package s3

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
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
	mu   sync.Mutex
	read map[string]bool
	of   map[title.Hash]int
}

// retirement is one entry of a record.
type retirement struct {
	Hash title.Hash
	Next int
}

func (s *Store) generation(hash title.Hash) int {
	s.generations.mu.Lock()
	defer s.generations.mu.Unlock()
	return s.generations.of[hash]
}

func (s *Store) key(hash title.Hash) string {
	generation := s.generation(hash)
	if generation == 0 {
		return s.prefix + hash.String()
	}
	return s.prefix + hash.String() + "." + strconv.Itoa(generation)
}

// hashOf gives the object that a key of any generation is for.
func (s *Store) hashOf(key string) (title.Hash, error) {
	name, _, _ := strings.Cut(strings.TrimPrefix(key, s.prefix), ".")
	return title.ParseHash(name)
}

func (s *Store) generationOf(key string) int {
	_, suffix, _ := strings.Cut(strings.TrimPrefix(key, s.prefix), ".")
	generation, _ := strconv.Atoi(suffix) // Generation 0 has none.
	return generation
}

func (s *Store) recordPrefix() string { return strings.TrimSuffix(s.prefix, "/") + "-retired/" }

// refresh reads the records that other nodes have added.
func (s *Store) refresh(ctx context.Context) error {
	for key, err := range s.keys(ctx, s.recordPrefix()) {
		if err != nil {
			return err
		}
		s.generations.mu.Lock()
		known := s.generations.read[key]
		s.generations.mu.Unlock()
		_, stray := title.ParseHash(strings.TrimPrefix(key, s.recordPrefix()))
		if known || stray != nil {
			continue
		}
		err = s.readRecord(ctx, key)
		if err != nil {
			return fmt.Errorf("S3: the record %s: %w", key, err)
		}
	}
	return nil
}

func (s *Store) readRecord(ctx context.Context, key string) error {
	data, err := s.get(ctx, key)
	if err != nil {
		return err
	}
	// To go on without it, nodes would disagree about the keys of its objects.
	if key != s.recordPrefix()+title.Sum(data).String() {
		return errors.New("it is damaged: stop every node, delete it, start them, and publish again what they then miss")
	}
	var record []retirement
	err = wire.CBOR.Unmarshal(data, &record)
	if err != nil {
		return err
	}
	s.generations.mu.Lock()
	defer s.generations.mu.Unlock()
	for _, entry := range record {
		s.generations.of[entry.Hash] = max(s.generations.of[entry.Hash], entry.Next)
	}
	s.generations.read[key] = true
	return nil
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
	data, err := wire.CBOR.Marshal(record)
	if err != nil {
		return err
	}
	object := blob.NewObject(data)
	err = s.put(ctx, s.recordPrefix()+object.Hash.String(), data)
	if err != nil {
		return fmt.Errorf("S3: %w", err)
	}
	return nil
}
