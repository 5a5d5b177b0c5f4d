package fleet

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// mostWork is far beyond any plan, and ends the wait for a command that hangs in a way that no other rule sees.
const mostWork = time.Hour

// atWork keeps telling a request's client that the leader is at work, until it is stopped. So the client need not wait
// for a paused node for as long as a plan may take.
func (t *term) atWork(ctx context.Context) (stop func()) {
	ctx, stop = context.WithTimeout(ctx, mostWork)
	go func() {
		for pause.For(ctx, time.Second) {
			t.currentRoster() // A leader that hangs under its lock is not at work.
			if t.ctx.Err() == nil {
				wire.Progress(ctx)
			}
		}
	}()
	return stop
}
