package agent

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// ownNodeWait is how long an access point that starts waits for its own node, before it asks them all.
	ownNodeWait = 150 * time.Millisecond
	// It counts as cut off if no node has shaken hands after handshakeWait, or has answered after firstNewsWait.
	handshakeWait = 2500 * time.Millisecond
	firstNewsWait = silence
	// askAgainAfter is for nodes that have no news to give yet, as when they start or shed load.
	askAgainAfter = 500 * time.Millisecond
)

// SeekFirstNews gets a Config the purges and revocations that came while its access point was off, unless the origin
// proves to be out of reach. Call it at the start, beside Run or FollowAccess.
func SeekFirstNews(ctx context.Context, config Config) {
	defer config.Passes.endSeeking()
	ctx, cancel := context.WithTimeout(ctx, firstNewsWait)
	defer cancel()
	isSought := func() bool { return config.Passes.seeking.Err() == nil }
	cutOff := time.AfterFunc(handshakeWait, cancel)
	defer cutOff.Stop()
	if !pause.For(ctx, ownNodeWait) || !isSought() {
		return
	}
	var wasReached atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		wasReached.Store(true)
		cutOff.Stop()
	}})
	a := New(config)
	a.askEveryNode(ctx) // It hears them all, since the first may have missed a purge.
	for wasReached.Load() && pause.For(ctx, askAgainAfter) && isSought() {
		a.askEveryNode(ctx)
	}
}

// AwaitFirstNews returns nil once that is in force, or SeekFirstNews has given it up. No pass may be judged before.
func (p *Passes) AwaitFirstNews(ctx context.Context) error {
	select {
	case <-p.seeking.Done():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
