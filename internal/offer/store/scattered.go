package store

import (
	"runtime"
	"sync"
)

// scattered has the extents of the entries that lie in several, for as long as those entries exist. A pointer in each
// entry would make every collection of garbage read them all, which took a tenth of a router's time in a release.
var scattered = extentLists{lists: map[uint32][]extent{}}

type extentLists struct {
	mu    sync.Mutex
	lists map[uint32][]extent
	last  uint32
}

// add gives the list's number, which is never 0.
func (l *extentLists) add(owner *entry, extents []extent) uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.last == 0 || l.lists[l.last] != nil {
		l.last++
	}
	l.lists[l.last] = extents
	runtime.AddCleanup(owner, l.remove, l.last)
	return l.last
}

func (l *extentLists) of(owner *entry) []extent {
	defer runtime.KeepAlive(owner)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lists[owner.several]
}

func (l *extentLists) remove(number uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.lists, number)
}
