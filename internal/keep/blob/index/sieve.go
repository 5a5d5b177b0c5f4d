package index

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"

	"velmora.example/roadside.git/internal/media/title"
)

const (
	// hintsPerWord gives a full filter a byte for each hint. It then lets 3% of new objects through.
	hintsPerWord = 8
	// leastRoom is how many hints are added before a filter is first made, or made again.
	leastRoom = 1 << 16
)

// bloomFilter sets four bits of one word for each stem, so that asking it misses the processor's cache once.
type bloomFilter []atomic.Uint64

func (f bloomFilter) bitsOf(stem []byte) (word *atomic.Uint64, mask uint64) {
	random := binary.BigEndian.Uint64(stem)
	place, _ := bits.Mul64(random, uint64(len(f)))
	return &f[place], 1<<(random&63) | 1<<(random>>6&63) | 1<<(random>>12&63) | 1<<(random>>18&63)
}

func (f bloomFilter) add(stem []byte) {
	if f != nil {
		word, mask := f.bitsOf(stem)
		word.Or(mask)
	}
}

// mayHave is always true of a nil filter.
func (f bloomFilter) mayHave(hash title.Hash) bool {
	if f == nil {
		return true
	}
	word, mask := f.bitsOf(hash[:])
	return word.Load()&mask == mask
}

// sieve rules out most new objects, for each of which Pebble would search its buffer and every level. Its filter
// has the hints of every Add that has returned. A filter can't forget, so a full one is made again from the index.
type sieve struct {
	mu sync.Mutex
	// next is set while it is being filled.
	current, next bloomFilter
	// hints is roughly how many the index has. added counts those since the last filter, which had room for so many.
	hints, added, room int
}

func (s *sieve) filter() bloomFilter {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current
}

func (s *sieve) size() (hints int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hints
}

// add takes hints that are committed, so that a filling which begins later reads them from the index.
func (s *sieve) add(hints []Hint) {
	s.mu.Lock()
	current, next := s.current, s.next
	s.mu.Unlock()
	for _, hint := range hints {
		current.add(hint.Hash[:])
		next.add(hint.Hash[:])
	}
}

// grow notes that the index has more hints, or fewer. If a new filter is due, the caller must fill it and call install.
func (s *sieve) grow(by int) (due bloomFilter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hints = max(s.hints+by, 0)
	s.added += max(by, 0)
	if s.next != nil || s.added <= s.room+leastRoom {
		return nil
	}
	s.added, s.room = 0, s.hints/2
	s.next = make(bloomFilter, (s.hints+s.room+leastRoom)/hintsPerWord)
	return s.next
}

func (s *sieve) install(hintsRead int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current, s.next = s.next, nil
	s.hints = hintsRead + s.added
}

// grow makes a new filter in the background, if one is due.
func (x *Index) grow(by int) {
	due := x.sieve.grow(by)
	if due == nil {
		return
	}
	x.filling.Go(func() {
		hints := 0
		err := x.filter(x.working, hintKind, func(key []byte) bool {
			due.add(key[1:])
			hints++
			return true
		})
		if err == nil { // Otherwise the index has failed, or is closed.
			x.sieve.install(hints)
		}
	})
}
