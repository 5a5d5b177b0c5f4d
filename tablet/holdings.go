package tablet

import (
	"container/list"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/shelf"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// mostLoose bounds the memory that tiny chunks take to keep track of, at about 8 MB. It is 2 GB of sound.
const mostLoose = 1 << 15

// holdings accounts for the tablet's capacity. A chunk that a view counts on is pinned. The others
// stay, for a rewind or a resumed view, until their room is needed.
type holdings struct {
	// lock guards the holdings, and is given up for each write.
	lock     sync.Locker
	shelf    shelf.Shelf
	capacity int64
	// makeWay frees a full disk of something that matters less than these chunks, or reports false.
	makeWay func() bool
	// stored counts whole chunks, and reserved the pieces and the transfers under way.
	stored, reserved int64
	// manifests is what the saved views take of the chunks' room.
	manifests int64
	// lacked is the size of the chunk for which the disk had no room, while the capacity is lowered for that.
	lacked int32
	// reads counts those under way for players. Each pins its chunk.
	reads     int
	readEnded signal

	chunks map[title.Hash]*holding
	loose  list.List // of *holding, longest unpinned first
}

type holding struct {
	title.Chunk
	pins  int
	loose *list.Element
	// cameAs names the chunk that these bytes came as, and keptAs says whether wholly by radio.
	cameAs chunk.ID
	keptAs Source
	// stocked marks one of the tablet's own stock, which the holdings don't count.
	stocked bool
	// hungSince is when a read of it was first given up, unless one has ended since.
	hungSince time.Time
}

// moveTo puts the holdings on the shelf in a spool, and gives the chunks that were there, oldest first. They have yet to be checked.
func (h *holdings) moveTo(in *spool.Store) (found []*holding, err error) {
	onDisk, chunks, err := shelf.Open(in)
	if err != nil {
		return nil, err
	}
	h.shelf = onDisk
	for _, c := range chunks {
		found = append(found, h.count(c))
	}
	h.makeRoom(0)
	return found, nil
}

// add stores a verified chunk, unpinned, unless it is there already. It gives up the lock meanwhile, and calls must not overlap.
func (h *holdings) add(c title.Chunk, b []byte) (*holding, error) {
	if held := h.chunks[c.Hash]; held != nil {
		return held, nil
	}
	h.makeRoom(int64(c.Size))
	err := h.write(c, b)
	for spool.IsFull(err) && h.makeWay() {
		err = h.write(c, b)
	}
	for err != nil && h.loose.Len() > 0 { // the disk may be smaller than the capacity
		h.evict()
		err = h.write(c, b)
	}
	if err != nil {
		return nil, err
	}
	return h.count(c), nil
}

func (h *holdings) write(c title.Chunk, b []byte) error {
	shelf := h.shelf
	h.reserved += int64(c.Size)
	h.lock.Unlock()
	err := shelf.Put(c.Hash, b)
	h.lock.Lock()
	h.reserved -= int64(c.Size)
	return err
}

// count takes in a chunk that is on the shelf.
func (h *holdings) count(c title.Chunk) *holding {
	held := &holding{Chunk: c}
	held.loose = h.loose.PushBack(held)
	h.chunks[c.Hash] = held
	h.stored += int64(c.Size)
	return held
}

// shrink takes what is stored for all that the disk has room for.
func (h *holdings) shrink(lacked int32) { h.capacity, h.lacked = h.stored, max(lacked, 1) }

// reserve takes or, with a negative count, gives back room for bytes that are not yet a chunk.
func (h *holdings) reserve(bytes int64) {
	h.reserved += bytes
	h.makeRoom(0)
}

func (h *holdings) makeRoom(bytes int64) {
	for h.stored+h.reserved+bytes > h.capacity && h.loose.Len() > 0 || h.loose.Len() > mostLoose {
		h.evict()
	}
}

// findsRoom evicts loose chunks until a chunk fits, and reports whether it does.
func (h *holdings) findsRoom(c title.Chunk) bool {
	if h.chunks[c.Hash] != nil {
		return true
	}
	h.makeRoom(int64(c.Size))
	return h.stored+int64(c.Size) <= h.capacity
}

func (h *holdings) evict() { h.remove(h.oldestLoose()) }

// oldestLoose gives nil if all chunks are pinned.
func (h *holdings) oldestLoose() *holding {
	if h.loose.Len() == 0 {
		return nil
	}
	held, _ := h.loose.Front().Value.(*holding)
	return held
}

// remove deletes a chunk, pinned or not, unless it is gone already.
func (h *holdings) remove(held *holding) {
	if h.chunks[held.Hash] != held {
		return
	}
	if held.loose != nil {
		h.loose.Remove(held.loose)
		held.loose = nil
	}
	delete(h.chunks, held.Hash)
	h.stored -= int64(held.Size)
	h.shelf.Remove(held.Hash)
}

func (h *holdings) pin(held *holding) {
	if held.pins++; held.loose != nil {
		h.loose.Remove(held.loose)
		held.loose = nil
	}
}

func (h *holdings) unpin(held *holding) {
	if held.pins--; held.pins == 0 && h.chunks[held.Hash] == held {
		held.loose = h.loose.PushBack(held)
	}
}

func (h *holdings) clear() {
	for _, held := range h.chunks {
		h.remove(held)
	}
}
