package blob

import (
	"maps"
	"slices"
	"sync"
)

// backlog has copies that are unwanted, and may still be on the disk.
type backlog struct {
	mu     sync.Mutex
	copies map[entry]bool
}

func (b *backlog) add(copies []entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.copies == nil {
		b.copies = map[entry]bool{}
	}
	for _, e := range copies {
		b.copies[e] = true
	}
}

func (b *backlog) remove(copies []entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range copies {
		delete(b.copies, e)
	}
	if len(b.copies) == 0 {
		b.copies = nil // A map keeps the memory of its largest purge.
	}
}

func (b *backlog) all() []entry {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Keys(b.copies))
}
