package tablet

import (
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// roomEvery is the time between tries of a disk that was full.
	roomEvery = 3 * time.Second
	// mostTried bounds such a try, which is a write. With so much of its capacity unused, the tablet needs no more yet.
	mostTried = 32 << 20
)

// watchForRoom gives the streams their capacity back when a disk that was full has room again.
func (t *Tablet) watchForRoom() {
	for pause.For(t.life, pause.Chore(roomEvery)) {
		t.tryForRoom()
	}
}

// tryForRoom writes filler, since a quota doesn't show in the free space, and a chunk that found no room would have been fetched for nothing.
func (t *Tablet) tryForRoom() {
	t.mu.Lock()
	shelf, lacked, unused := t.held.shelf, int64(t.held.lacked), max(t.held.capacity-t.held.stored, 0)
	t.mu.Unlock()
	wanted := unused + leastChunks*lacked
	if lacked == 0 || unused > mostTried || lacksRoom(t.cfg.Spool, wanted) {
		return
	}
	filler := make([]byte, wanted)
	hash := title.Sum(filler)
	if shelf.put(hash, filler) != nil {
		return
	}
	shelf.remove(hash)

	t.mu.Lock()
	defer t.mu.Unlock()
	t.held.capacity, t.held.lacked = t.capacity(), 0
	for _, s := range slices.Clone(t.streams) {
		s.restart()
	}
}
