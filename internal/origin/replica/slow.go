package replica

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/origin/peer"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/title"
)

const (
	// slowWait is how long this node's store has before the peers are asked too. With silentWait, it is under the second
	// for which the most hurried caller waits.
	slowWait = 500 * time.Millisecond
	// busyFor is how long a slow read that has ended well shows that the store is busy, and does not hang.
	busyFor = 2 * time.Second
	// leftWait lets a read that nobody waits for outlast the time after which a disk takes it for hung.
	leftWait = 30 * time.Second
)

type opener func(context.Context, title.Hash) (io.ReadSeekCloser, error)

// slowReads is what a shelf knows of its own store's slow reads.
type slowReads struct {
	// left has the hashes whose reads go on with nobody waiting.
	left sync.Map
	// lastEnded is when one last gave its object. Quick reads don't count, since memory gives those beside a disk that hangs.
	lastEnded atomic.Pointer[time.Time]
}

func (r *slowReads) busy() bool {
	ended := r.lastEnded.Load()
	return ended != nil && time.Since(*ended) < busyFor
}

// awaitHang reports whether the store came to look hung before ctx ended. A busy one's reads
// stay here: the peers are then as busy, and would each read the object too.
func (r *slowReads) awaitHang(ctx context.Context) bool {
	for pause.For(ctx, slowWait) {
		if !r.busy() {
			return true
		}
	}
	return false
}

func (r *slowReads) timed(ctx context.Context, hash title.Hash, open opener) (io.ReadSeekCloser, error) {
	began := time.Now()
	reader, err := open(ctx, hash)
	if err == nil && time.Since(began) > slowWait {
		r.lastEnded.Store(new(time.Now()))
	}
	return reader, err
}

// leave lets a read go on, since only its end shows that the copy is damaged.
func (r *slowReads) leave(hash title.Hash, read <-chan peer.Answer[io.ReadSeekCloser], cancel context.CancelFunc) {
	r.left.Store(hash, nil)
	giveUp := time.AfterFunc(leftWait, cancel)
	go func() {
		late := <-read
		giveUp.Stop()
		cancel()
		r.left.Delete(hash)
		if late.Err == nil {
			_ = late.Value.Close() // Nothing was written.
		}
	}()
}

// hedge gives what open does, unless the store seems to hang and a peer's copy comes first.
func (s *Shelf) hedge(ctx context.Context, hash title.Hash, open opener) (io.ReadSeekCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, stuck := s.slow.left.Load(hash)
	if stuck && !s.slow.busy() { // A few more reads of one sector that hangs would make the whole disk count as hung.
		first, cancel := context.WithTimeout(ctx, slowWait)
		objects, _ := s.fetch(first, []title.Hash{hash}, urgentBytes) // Failing that, this node's own read decides.
		cancel()
		if len(objects) > 0 {
			return blob.InMemory(objects[0].Data), nil
		}
	}
	own, cancelOwn := context.WithCancel(context.WithoutCancel(ctx))
	here := peer.Ask([]peer.Peer{s.group.Self}, func(peer.Peer) (io.ReadSeekCloser, error) { return s.slow.timed(own, hash, open) })
	elsewhere := make(chan []blob.Object, 1)
	go func() {
		if !s.slow.awaitHang(ctx) {
			return
		}
		objects, _ := s.fetch(ctx, []title.Hash{hash}, urgentBytes) // As above.
		if len(objects) > 0 {
			elsewhere <- objects
		}
	}()
	select {
	case result := <-here:
		cancelOwn()
		return result.Value, result.Err
	case objects := <-elsewhere:
		s.slow.leave(hash, here, cancelOwn)
		return blob.InMemory(objects[0].Data), nil
	case <-ctx.Done():
		s.slow.leave(hash, here, cancelOwn)
		return nil, ctx.Err()
	}
}
