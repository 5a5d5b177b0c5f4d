package tablet

import (
	"maps"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/shelf"
	"velmora.example/roadside.git/tablet/internal/spool"
)

const (
	// roomEvery is the time between tries of a disk that was full.
	roomEvery = 3 * time.Second
	// mostTried bounds such a try, which is a write. With so much of its capacity unused, the tablet needs no more yet.
	mostTried = 32 << 20
)

// watchForRoom gives the loaders their capacity back when a disk that was full has room again.
func (eng *engine) watchForRoom() {
	for pause.For(eng.life, pause.Chore(roomEvery)) {
		eng.tryForRoom()
	}
}

// tryForRoom writes filler, since a quota doesn't show in the free space, and a chunk that found no room would have been fetched for nothing.
func (eng *engine) tryForRoom() {
	eng.mu.Lock()
	disk, lacked, unused := eng.held.shelf, int64(eng.held.lacked), max(eng.held.capacity-eng.held.stored, 0)
	eng.mu.Unlock()
	wanted := unused + leastChunks*lacked
	if lacked == 0 || unused > mostTried || shelf.LacksRoom(eng.cfg.Spool, wanted) {
		return
	}
	filler := make([]byte, wanted)
	hash := title.Sum(filler)
	if disk.Put(hash, filler) != nil {
		return
	}
	disk.Remove(hash)

	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.held.capacity, eng.held.lacked = eng.capacity(), 0
	for _, s := range slices.Clone(eng.loaders) {
		s.restart()
	}
}

// checkSpool finds the chunks that a power cut has spoilt, newest first, before a player needs them.
func (eng *engine) checkSpool() {
	for _, held := range slices.Backward(eng.unchecked) {
		if eng.life.Err() != nil {
			return
		}
		b, err := eng.held.shelf.Get(held.Chunk)
		eng.held.shelf.Reuse(b)
		eng.mu.Lock()
		if err != nil && !spool.IsHung(err) && eng.held.chunks[held.Hash] == held {
			eng.held.remove(held)
			eng.restartLoadersOn(held)
		}
		eng.mu.Unlock()
	}
}

// restartLoadersOn starts again the loaders that count on a chunk which is gone.
func (eng *engine) restartLoadersOn(gone *holding) {
	for _, s := range slices.Clone(eng.loaders) {
		if slices.Contains(slices.Collect(maps.Values(s.pinned)), gone) {
			s.restart()
		}
	}
}

// isOutOfRoom reports a disk that has room for no chunk. The caller doesn't hold the lock.
func (eng *engine) isOutOfRoom() bool {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	return eng.held.lacked > 0 && eng.held.capacity == 0
}
