package blob

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"velmora.example/roadside.git/internal/media/title"
)

// index is what a Disk knows of its packs. It has one copy of each object.
type index struct {
	// losses counts the times that a copy has turned out to be damaged.
	losses atomic.Int64

	mu      sync.RWMutex
	copies  map[title.Hash]location
	damaged map[title.Hash]bool
	packs   map[uint64]tally
	// unsure has the packs that may hold a good copy which is not indexed.
	unsure map[uint64]bool
}

// tally counts the indexed copies in one pack.
type tally struct{ copies, damaged int32 }

func newIndex() *index {
	return &index{copies: map[title.Hash]location{}, damaged: map[title.Hash]bool{}, packs: map[uint64]tally{}, unsure: map[uint64]bool{}}
}

// add indexes a pack, and returns the second copies that it made. The later copy is the one
// kept, since it may have been put to replace a damaged one.
func (x *index) add(entries []entry) (surplus []entry) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, e := range entries {
		other, exists := x.copies[e.hash]
		if exists && other.pack > e.pack {
			surplus = append(surplus, e)
			continue
		} else if exists {
			surplus = append(surplus, x.drop(e.hash))
		}
		x.enter(e)
	}
	return surplus
}

// prefer puts a second copy in the place of the indexed one, which it returns.
func (x *index) prefer(e entry) entry {
	x.mu.Lock()
	defer x.mu.Unlock()
	replaced := x.drop(e.hash)
	x.enter(e)
	return replaced
}

// remove returns the copies that it has taken out.
func (x *index) remove(hashes []title.Hash) (removed []entry) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, hash := range hashes {
		if _, exists := x.copies[hash]; exists {
			removed = append(removed, x.drop(hash))
		}
	}
	return removed
}

func (x *index) enter(e entry) {
	x.copies[e.hash] = e.location
	x.count(e.pack, tally{copies: 1})
}

func (x *index) drop(hash title.Hash) entry {
	e := entry{hash, x.copies[hash]}
	x.mark(e, false)
	delete(x.copies, hash)
	x.count(e.pack, tally{copies: -1})
	return e
}

func (x *index) mark(e entry, damaged bool) {
	switch {
	case damaged == x.damaged[e.hash]:
	case damaged:
		x.damaged[e.hash] = true
		x.count(e.pack, tally{damaged: 1})
		x.losses.Add(1)
	default:
		delete(x.damaged, e.hash)
		x.count(e.pack, tally{damaged: -1})
	}
}

func (x *index) count(pack uint64, change tally) {
	sum := x.packs[pack]
	sum.copies += change.copies
	sum.damaged += change.damaged
	x.packs[pack] = sum
	if sum.copies == 0 {
		delete(x.packs, pack)
	}
}

// setDamaged reports false if the copy was in fact deleted or replaced while it was being read.
func (x *index) setDamaged(e entry, damaged bool) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.copies[e.hash] != e.location {
		return false
	}
	x.mark(e, damaged)
	return true
}

func (x *index) find(hash title.Hash) (e entry, damaged, exists bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	at, exists := x.copies[hash]
	return entry{hash, at}, x.damaged[hash], exists
}

func (x *index) size(hash title.Hash) int64 {
	e, damaged, exists := x.find(hash)
	if !exists || damaged {
		return Absent
	}
	return int64(e.size)
}

func (x *index) hashes() []title.Hash {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return slices.AppendSeq(make([]title.Hash, 0, len(x.copies)), maps.Keys(x.copies))
}

// doubt keeps a pack's file for the next start, which may read more of it.
func (x *index) doubt(pack uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.unsure[pack] = true
}

func (x *index) doubtsAny() bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return len(x.unsure) > 0
}

// needs reports whether a pack may hold a copy that has not been given up.
func (x *index) needs(pack uint64) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.packs[pack].copies > 0 || x.unsure[pack]
}

// packsFrom gives the packs in use whose number is at least first.
func (x *index) packsFrom(first uint64) (packs []uint64) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for pack := range x.packs {
		if pack >= first {
			packs = append(packs, pack)
		}
	}
	return packs
}

// within reports whether a pack's table has every copy that counts as whole there.
func (x *index) within(pack uint64, table []entry) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	unlisted := x.packs[pack].copies - x.packs[pack].damaged
	for _, e := range table {
		if x.copies[e.hash] == e.location && !x.damaged[e.hash] {
			unlisted--
		}
	}
	return unlisted == 0
}

// markUnlisted takes for damaged the copies in some packs that are not among those listed. It reads the whole index.
func (x *index) markUnlisted(packs map[uint64]bool, listed map[entry]bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for hash, at := range x.copies {
		if e := (entry{hash, at}); packs[at.pack] && !listed[e] {
			x.mark(e, true)
		}
	}
}
