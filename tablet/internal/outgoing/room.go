// Package outgoing bounds the memory of the chunks that are on their way to players. A player reads at its own pace, and
// may pause for hours in mid-chunk, so no answer is ever ended to make room. Its chunk moves to a file instead, and
// while none can, a request waits before its first byte. journal/outgoing-chunks.md has the other designs.
package outgoing

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Memory is the most that a tablet's answers hold, on all its ports.
	Memory = 256 << 20
	// small chunks, such as those of sound, take no room: a player that waited for one would not read its picture.
	small = 256 << 10
	// An owner with ownShare chunks, and half a room's bytes, gets more only from memory that nobody needs. ffmpeg has two of each track open.
	ownShare = 6
	// Answers that have sent a chunk may pass the capacity by one part in so many for their next, since a wait would cut them.
	begunShare = 4
	// retryAfter is the pause after a chunk could not be moved.
	retryAfter = time.Second
)

// A Room is the memory for chunks. A chunk that is larger than all of it has it alone.
type Room struct {
	capacity int64
	// folder is empty if there is no disk.
	folder  string
	warning rate.Sometimes

	mu sync.Mutex
	// inMemory has the parcels that take room, oldest first. used is their bytes, and onDisk those of the others.
	inMemory     []*Parcel
	used, onDisk int64
	owned        map[any]holding
	waiting      []*wait
	isMoving     bool
}

type holding struct{ chunks, bytes int64 }

type wait struct {
	parcel *Parcel
	size   int64
	ended  chan struct{}
}

// NewRoom moves chunks to nameless files in a folder, unless that is empty.
func NewRoom(capacity int64, folder string) *Room {
	return &Room{capacity: capacity, folder: folder, owned: map[any]holding{}, warning: rate.Sometimes{Interval: time.Minute}}
}

// Usage gives the bytes in memory and in files, and the number of requests that wait.
func (r *Room) Usage() (inMemory, onDisk int64, waiting int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.used, r.onDisk, len(r.waiting)
}

// TryRoom takes room for a chunk of that size, if that needs no wait.
func (p *Parcel) TryRoom(size int64) bool {
	r := p.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if size <= max(small, p.size) {
		return true
	}
	r.free(p)
	r.admit()
	goesOn := p.hasBegun && r.used+size <= r.capacity+r.capacity/begunShare
	if !goesOn && (r.next() != nil || !r.mayAsk(p, size) || !r.fits(size)) {
		return false
	}
	r.give(p, size)
	return true
}

// AwaitRoom takes room for a chunk of that size, in its turn.
func (p *Parcel) AwaitRoom(ctx context.Context, size int64) error {
	if p.TryRoom(size) {
		return nil
	}
	r, own := p.room, &wait{p, size, make(chan struct{})}
	r.change(func() { r.waiting = append(r.waiting, own) })
	select {
	case <-own.ended:
		return nil
	case <-ctx.Done():
		r.change(func() {
			r.waiting = slices.DeleteFunc(r.waiting, func(w *wait) bool { return w == own })
			r.free(p)
		})
		return ctx.Err()
	}
}

// LeaveRoom gives back what a parcel has taken.
func (p *Parcel) LeaveRoom() { p.room.change(func() { p.room.free(p) }) }

// change makes one under the lock, and then lets in those who can come.
func (r *Room) change(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
	r.admit()
}

func (r *Room) fits(size int64) bool { return r.used == 0 || r.used+size <= r.capacity }

func (r *Room) mayAsk(p *Parcel, size int64) bool {
	own := r.owned[p.owner]
	return own.chunks < ownShare || own.bytes+size <= r.capacity/2 || r.used+r.onDisk+size <= r.capacity
}

// next gives the request whose turn it is, or nil.
func (r *Room) next() *wait {
	at := slices.IndexFunc(r.waiting, func(w *wait) bool { return r.mayAsk(w.parcel, w.size) })
	if at < 0 {
		return nil
	}
	return r.waiting[at]
}

func (r *Room) admit() {
	for next := r.next(); next != nil; next = r.next() {
		if !r.fits(next.size) {
			r.moveOldest()
			return
		}
		r.waiting = slices.DeleteFunc(r.waiting, func(w *wait) bool { return w == next })
		r.give(next.parcel, next.size)
		close(next.ended)
	}
}

func (r *Room) give(p *Parcel, size int64) {
	p.size = size
	r.inMemory = append(r.inMemory, p)
	r.used += size
	r.own(p.owner, 1, size)
}

func (r *Room) free(p *Parcel) {
	if p.size == 0 {
		return
	}
	if !r.leaveMemory(p) {
		r.onDisk -= p.size
	}
	r.own(p.owner, -1, -p.size)
	p.size, p.content = 0, nil
}

func (r *Room) own(owner any, chunks, bytes int64) {
	had := r.owned[owner]
	r.owned[owner] = holding{had.chunks + chunks, had.bytes + bytes}
	if r.owned[owner].chunks == 0 {
		delete(r.owned, owner)
	}
}

func (r *Room) leaveMemory(p *Parcel) (wasThere bool) {
	at := slices.Index(r.inMemory, p)
	if at >= 0 {
		r.inMemory = slices.Delete(r.inMemory, at, at+1)
		r.used -= p.size
	}
	return at >= 0
}

// moveOldest moves one chunk at a time, so a disk that hangs ties up one thread.
func (r *Room) moveOldest() {
	at := slices.IndexFunc(r.inMemory, func(p *Parcel) bool { return p.content != nil })
	if at < 0 || r.isMoving || r.folder == "" {
		return
	}
	p := r.inMemory[at]
	c := p.content
	r.isMoving = true
	go func() {
		err := c.moveTo(r.folder)
		if err != nil {
			r.warning.Do(func() {
				slog.Warn("players wait for memory, since the spool can't take a chunk that is being sent", "error", err)
			})
			time.Sleep(retryAfter)
		}
		r.change(func() {
			r.isMoving = false
			if err == nil && p.content == c && r.leaveMemory(p) {
				r.onDisk += p.size
			}
		})
	}()
}
