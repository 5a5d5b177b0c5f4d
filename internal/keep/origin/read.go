package origin

import (
	"context"
	"io"
	"time"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// detourAfter is a little longer than our own clients wait before they ask the next node themselves.
	detourAfter = 2500 * time.Millisecond
	// mostDetours keeps disks that are only busy from getting each read three times. Beside one that hangs, each is soon over.
	mostDetours = 1
)

type opened struct {
	reader io.ReadSeekCloser
	err    error
}

// read opens an object for a client. Hashing this node's copy takes a turn, and waiting for a peer's does not.
// If a peer's comes first, this node's read keeps its turn and goes on, so that its verdict is not lost.
func (g *gates) read(ctx context.Context, shelf *replica.Shelf, hash title.Hash) (io.ReadSeekCloser, error) {
	leave, err := g.reads.EnterToFinish(ctx)
	if err != nil {
		return nil, err
	}
	here, elsewhere, answered := make(chan opened), make(chan io.ReadSeekCloser, 1), make(chan struct{})
	defer close(answered)
	go func() {
		reader, err := shelf.OpenToTheEnd(ctx, hash)
		leave()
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
	defer time.AfterFunc(detourAfter, func() { g.detour(detouring, shelf, hash, elsewhere) }).Stop()
	select {
	case reader := <-elsewhere:
		return reader, nil
	case own := <-here:
		cancel()
		if own.err != nil {
			return shelf.OpenElsewhere(ctx, hash, own.err)
		}
		return own.reader, nil
	}
}

func (g *gates) detour(ctx context.Context, shelf *replica.Shelf, hash title.Hash, found chan<- io.ReadSeekCloser) {
	if g.detours.Acquire(ctx, 1) != nil {
		return
	}
	defer g.detours.Release(1)
	inMemory, err := shelf.OpenElsewhere(ctx, hash, blob.ErrNotFound)
	if err == nil {
		found <- inMemory
	}
}
