package origin

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/keep/origin/upstream"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// detourAfter is a little longer than our own clients wait before they ask the next node themselves.
	detourAfter = 2500 * time.Millisecond
	// mostDetours keeps disks that are only busy from getting each read three times. Beside one that hangs, each is soon over.
	mostDetours = 1
)

// detours ask a peer for what this node's disk has yet to give.
type detours struct {
	room *semaphore.Weighted
	// overtaken counts the reads that still hold one of so many turns, though a peer has answered for them.
	overtaken atomic.Int64
	turns     int64
}

func newDetours(turns int) *detours {
	return &detours{room: semaphore.NewWeighted(mostDetours), turns: int64(turns)}
}

type opened struct {
	reader io.ReadSeekCloser
	err    error
}

// read opens an object for a client. Hashing this node's copy takes a turn, and waiting for a peer's does not.
// If a peer's comes first, this node's read keeps its turn and goes on, so that its verdict is not lost.
func (g *gates) read(ctx context.Context, shelf *replica.Shelf, hash title.Hash) (io.ReadSeekCloser, error) {
	borrowed, onlyServes := shelf.Store.(*upstream.Store)
	if onlyServes {
		return g.readBorrowed(ctx, shelf, borrowed, hash)
	}
	leave, err := g.reads.EnterToFinish(ctx)
	if err != nil {
		return g.detours.insteadOfShedding(ctx, shelf, hash, err)
	}
	reading, endRead := context.WithCancel(context.Background())
	here, elsewhere, answered := make(chan opened), make(chan io.ReadSeekCloser, 1), make(chan struct{})
	defer close(answered)
	go func() {
		reader, err := shelf.OpenToTheEnd(ctx, hash)
		leave()
		endRead()
		select {
		case here <- opened{reader, err}:
		case <-answered:
			if err == nil {
				_ = reader.Close() // Nothing was written.
			}
		}
	}()
	detouring, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(detourAfter, func() {
		inMemory, err := g.detours.open(detouring, shelf, hash)
		if err == nil {
			elsewhere <- inMemory
		}
	}).Stop()
	select {
	case reader := <-elsewhere:
		g.detours.overtaken.Add(1)
		context.AfterFunc(reading, func() { g.detours.overtaken.Add(-1) })
		return reader, nil
	case own := <-here:
		cancel()
		if own.err != nil {
			return shelf.OpenElsewhere(ctx, hash, own.err)
		}
		return own.reader, nil
	}
}

func (d *detours) open(ctx context.Context, shelf *replica.Shelf, hash title.Hash) (io.ReadSeekCloser, error) {
	err := d.room.Acquire(ctx, 1)
	if err != nil {
		return nil, err
	}
	defer d.room.Release(1)
	return shelf.OpenElsewhere(ctx, hash, blob.ErrNotFound)
}

// insteadOfShedding asks a peer for a read that got no turn, if the turns are stuck rather than in demand.
func (d *detours) insteadOfShedding(ctx context.Context, shelf *replica.Shelf, hash title.Hash, refusal error) (io.ReadSeekCloser, error) {
	if 2*d.overtaken.Load() < d.turns {
		return nil, refusal
	}
	ctx, cancel := context.WithTimeout(ctx, detourAfter)
	defer cancel()
	reader, err := d.open(ctx, shelf, hash)
	if err != nil {
		return nil, refusal
	}
	return reader, nil
}
