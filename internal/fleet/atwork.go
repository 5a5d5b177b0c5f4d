package fleet

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/origin"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/wire"
)

// mostWork is far beyond any plan, and ends the wait for a command that hangs in a way that no other rule sees.
const mostWork = time.Hour

// atWork keeps telling a request's client that the leader is at work, until it is stopped. So the client need not wait
// for a paused node for as long as a plan may take.
func (t *term) atWork(ctx context.Context) (stop func()) {
	return repeatFor(ctx, mostWork, func() {
		t.currentRoster() // A leader that hangs under its lock is not at work.
		if t.ctx.Err() == nil {
			wire.Progress(ctx)
		}
	})
}

// speakingFor tells the client that a leader of an earlier release is at work, since that says nothing, and would carry
// out each repeat. The request ends if the leader is replaced, as a paused one is.
func speakingFor(earlier http.Handler) http.Handler {
	return wire.WithProgress(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer repeatFor(r.Context(), originapi.EarlierWait, func() { wire.Progress(r.Context()) })()
		earlier.ServeHTTP(w, r)
	}))
}

// isEarlier reports whether the node at a URL is known to run an earlier release.
func (n *node) isEarlier(ctx context.Context, url string) bool {
	earlier, _ := origin.IsEarlier(ctx, n.host.PeerHTTP, url) // The request that follows fails likewise.
	return earlier
}

// repeatFor calls say each second, for so long or until it is stopped.
func repeatFor(ctx context.Context, most time.Duration, say func()) (stop func()) {
	ctx, stop = context.WithTimeout(ctx, most)
	go func() {
		for pause.For(ctx, time.Second) {
			say()
		}
	}()
	return stop
}
