package apapi

import (
	"context"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

// A Need says whether anybody waits for the next access point. Without one, a tablet looks for it seldom, since each
// look wakes its processor and its radio. The zero value is no need.
type Need struct {
	mu    sync.Mutex
	until time.Time
	// arisen is closed by the next Renew.
	arisen chan struct{}
	// moved is closed by the next Moved.
	moved chan struct{}
}

// Renew ends every Rest, and allows none for some time.
func (n *Need) Renew(lasts time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.until = time.Now().Add(max(lasts, time.Until(n.until)))
	if n.arisen != nil {
		close(n.arisen)
		n.arisen = nil
	}
}

// Moved says that the Wi-Fi has left its access point. Visit then stops sparing that one, since the next is owed no pause.
func (n *Need) Moved() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.moved != nil {
		close(n.moved)
		n.moved = nil
	}
}

// nextMove gives nil under a context that knows no Need.
func nextMove(ctx context.Context) <-chan struct{} {
	n, isKnown := ctx.Value(needKey{}).(*Need)
	if !isKnown {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.moved == nil {
		n.moved = make(chan struct{})
	}
	return n.moved
}

// next gives nil while there is a need.
func (n *Need) next() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Now().Before(n.until) {
		return nil
	}
	if n.arisen == nil {
		n.arisen = make(chan struct{})
	}
	return n.arisen
}

type needKey struct{}

// Within gives a context under which Attend and Rest follow the need. It passes through a tablet's Locator to its dialer.
// Under any other, there is always a need.
func (n *Need) Within(ctx context.Context) context.Context {
	return context.WithValue(ctx, needKey{}, n)
}

// Rest pauses for the short time if there is a need, and otherwise for the long one or until there is.
// It reports false if ctx has ended.
func Rest(ctx context.Context, short, long time.Duration) bool {
	var arisen <-chan struct{}
	need, isKnown := ctx.Value(needKey{}).(*Need)
	if isKnown {
		arisen = need.next()
	}
	wait := short
	if arisen != nil {
		wait = long
	}
	pause.Unless(ctx, wait, arisen)
	return ctx.Err() == nil
}
